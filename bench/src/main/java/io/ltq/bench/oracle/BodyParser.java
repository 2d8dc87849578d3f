package io.ltq.bench.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.apicatalog.jsonld.JsonLdError;
import com.apicatalog.jsonld.JsonLdErrorCode;
import com.apicatalog.jsonld.JsonLdOptions;
import com.apicatalog.jsonld.document.JsonDocument;
import java.io.ByteArrayInputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.GraphMemFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.irix.IRIxResolver;
import org.apache.jena.query.ARQ;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.RDFParserBuilder;
import org.apache.jena.riot.RiotException;
import org.apache.jena.riot.lang.LangJSONLD11;
import org.apache.jena.riot.lang.LangTriG;
import org.apache.jena.riot.system.ErrorHandler;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.apache.jena.riot.system.FactoryRDFStd;
import org.apache.jena.riot.system.ParserProfileStd;
import org.apache.jena.riot.system.PrefixMapFactory;
import org.apache.jena.riot.system.StreamRDF;
import org.apache.jena.riot.system.StreamRDFBase;
import org.apache.jena.riot.tokens.TokenizerText;
import org.apache.jena.sparql.core.Quad;
import org.jspecify.annotations.Nullable;

/** Parses response bodies of the media types that the engine documents as readable, with Jena. Not thread-safe. */
final class BodyParser {
    private static final ErrorHandler ERRORS = ErrorHandlerFactory.errorHandlerExceptionOnError();
    private static final String ACTIVITY_STREAMS_TYPE = "application/activity+json";
    private static final String ACTIVITY_STREAMS_CONTEXT = "https://www.w3.org/ns/activitystreams";

    private static final Pattern ACTIVITY_STREAMS_REFERENCE =
            Pattern.compile("[\\[,:]\\s*\"https?://www\\.w3\\.org/ns/activitystreams(?:\\.jsonld)?#?\"");

    private final Function<String, byte @Nullable []> jsonLdContexts;
    private final Map<String, String> resolvedAbsoluteIris = new HashMap<>();

    BodyParser(Function<String, byte @Nullable []> jsonLdContexts) {
        this.jsonLdContexts = jsonLdContexts;
    }

    /** Returns the triples of all graphs of {@code body}, or throws {@link RiotException}. */
    Graph parseBody(String url, String contentType, byte[] body, @Nullable String contextUrl) {
        Graph graph = GraphMemFactory.createDefaultGraphSameTerm();
        StreamRDF sink = new StreamRDFBase() {
            @Override
            public void triple(Triple triple) {
                graph.add(triple);
            }

            @Override
            public void quad(Quad quad) {
                graph.add(quad.asTriple());
            }
        };
        List<String> typeParts = List.of(
                contentType.toLowerCase(Locale.ROOT).replaceAll("[\\s\"']", "").split("[;,]", -1));
        String mediaType = typeParts.get(0);
        String charset = typeParts.stream()
                .filter(part -> part.matches("charset=.+"))
                .map(part -> part.substring("charset=".length()))
                .findFirst()
                .orElse("utf-8");
        boolean hasByteOrderMark = body.length > 0 && (body[0] & 0xFF) >= 0xEF;
        boolean xmlUsesCharset = !hasByteOrderMark && typeParts.stream().anyMatch(part -> part.matches("charset=.+"));
        switch (mediaType.endsWith("+json") ? "application/json" : mediaType) {
            // Some servers label TriG as Turtle, of which it is a superset.
            case "text/turtle",
                    "application/turtle",
                    "application/x-turtle",
                    "application/trig",
                    "application/x-trig" -> parseTrig(url, decodeText(charset, body), sink);
            case "text/n3", "text/rdf+n3", "application/n3" ->
                runParser(RDFParser.fromString(decodeText(charset, body), Lang.TURTLE), url, sink);
            case "application/n-triples" ->
                runParser(RDFParser.fromString(decodeText(charset, body), Lang.NT), url, sink);
            case "application/n-quads", "application/nquads", "text/x-nquads" ->
                runParser(RDFParser.fromString(decodeText(charset, body), Lang.NQ), url, sink);
            case "application/json" -> parseJsonLd(url, mediaType, contextUrl, decodeText(charset, body), sink);
            case "application/rdf+xml", "application/xml", "text/xml" ->
                runParser(
                        xmlUsesCharset
                                ? RDFParser.fromString(decodeAs(charset, body), Lang.RDFXML)
                                : RDFParser.source(new ByteArrayInputStream(body))
                                        .lang(Lang.RDFXML),
                        url,
                        sink);
            default -> throw new RiotException("contentType " + contentType + " is not an RDF format");
        }
        return graph;
    }

    /** Avoids the large buffers of {@link RDFParser}, and resolves each absolute IRI once for all documents. */
    private void parseTrig(String url, String text, StreamRDF sink) {
        ParserProfileStd profile =
                new ParserProfileStd(
                        new FactoryRDFStd(),
                        ERRORS,
                        IRIxResolver.create().base(url).allowRelative(false).build(),
                        PrefixMapFactory.create(),
                        ARQ.getContext(),
                        /* checking= */ false,
                        /* strictMode= */ false) {
                    @Override
                    public String resolveIRI(String iri, long line, long column) {
                        return iri.startsWith("http://") || iri.startsWith("https://")
                                ? resolvedAbsoluteIris.computeIfAbsent(iri, key -> super.resolveIRI(key, line, column))
                                : super.resolveIRI(iri, line, column);
                    }
                };
        new LangTriG(
                        TokenizerText.create()
                                .fromString(text)
                                .errorHandler(ERRORS)
                                .build(),
                        profile,
                        sink)
                .parse();
    }

    private void parseJsonLd(String url, String mediaType, @Nullable String contextUrl, String text, StreamRDF sink) {
        JsonLdOptions options = new JsonLdOptions((iri, loaderOptions) -> loadContext(iri.toString()));
        boolean isOtherJson = !mediaType.equals("application/ld+json");
        boolean hasContext = text.contains("\"@context\"");
        if (isOtherJson && contextUrl != null) {
            options.setExpandContext(contextUrl);
        } else if (mediaType.equals(ACTIVITY_STREAMS_TYPE)
                && !ACTIVITY_STREAMS_REFERENCE.matcher(text).find()) {
            options.setExpandContext(ACTIVITY_STREAMS_CONTEXT);
        } else if (isOtherJson && !hasContext && !text.contains("\"@id\"")) {
            throw new RiotException("the " + mediaType + " body has neither @context nor @id");
        }
        runParser(
                RDFParser.fromString(text, Lang.JSONLD).resolveURIs(false).set(LangJSONLD11.JSONLD_OPTIONS, options),
                url,
                sink);
    }

    private JsonDocument loadContext(String url) throws JsonLdError {
        byte[] body = jsonLdContexts.apply(url);
        if (body == null) {
            throw new JsonLdError(JsonLdErrorCode.LOADING_REMOTE_CONTEXT_FAILED, "unknown context " + url);
        }
        return JsonDocument.of(new ByteArrayInputStream(body));
    }

    private static void runParser(RDFParserBuilder parser, String url, StreamRDF sink) {
        parser.base(url).checking(false).errorHandler(ERRORS).parse(sink);
    }

    /** The charset counts only for a body that is not UTF-8. A zero byte at its start shows UTF-16. */
    private static String decodeText(String charset, byte[] body) {
        String utf8Text = new String(body, UTF_8);
        boolean isUtf8 = Arrays.equals(utf8Text.getBytes(UTF_8), body) && utf8Text.lastIndexOf(0, 1) < 0;
        return decodeAs(isUtf8 ? "utf-8" : charset, body);
    }

    private static String decodeAs(String charset, byte[] body) {
        try {
            String text = Charset.forName(charset)
                    .newDecoder()
                    .decode(ByteBuffer.wrap(body))
                    .toString();
            return text.startsWith("\uFEFF") ? text.substring(1) : text;
        } catch (CharacterCodingException | IllegalArgumentException exception) {
            throw new RiotException("the body is not text in the charset " + charset, exception);
        }
    }
}
