package io.ltq.engine.rdf;

import com.apicatalog.jsonld.JsonLdError;
import com.apicatalog.jsonld.JsonLdErrorCode;
import com.apicatalog.jsonld.JsonLdOptions;
import com.apicatalog.jsonld.document.Document;
import com.apicatalog.jsonld.document.JsonDocument;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.riot.RDFLanguages;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.lang.LangJSONLD11;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.apache.jena.riot.system.StreamRDFBase;
import org.apache.jena.sparql.core.Quad;
import org.jspecify.annotations.Nullable;

/** Parses one N-Quads, TriG, JSON-LD or RDF/XML body with Jena, which is given no way to fetch anything. */
final class JenaParser extends StreamRDFBase {
    /** Scoped contexts can make JSON-LD expansion take far longer than the size of the body suggests. */
    private static final Duration JSON_LD_TIMEOUT = Duration.ofSeconds(10);

    static {
        BoundedTypeMapper.installGlobally();
    }

    private final RdfSyntax syntax;
    private final TripleCollector collector;
    private final JsonLdContexts contexts;
    private final Map<Node, byte[]> blankNodeEncodings = new HashMap<>();

    /** Kept here because Jena replaces some exceptions of its callbacks with its own. */
    private @Nullable ParseResult abortResult;

    JenaParser(TripleCollector collector, JsonLdContexts contexts, RdfSyntax syntax) {
        this.syntax = syntax;
        this.collector = collector;
        this.contexts = contexts;
    }

    void parseBody(String url, byte[] body) {
        JsonLdOptions options = new JsonLdOptions((contextUrl, loaderOptions) -> loadContext(contextUrl));
        options.setTimeout(JSON_LD_TIMEOUT);
        boolean isJsonLd = syntax == RdfSyntax.JSON_LD;
        try {
            byte[] input = isJsonLd ? PercentEscaping.escapeJson(body) : body;
            RDFParser parser = RDFParser.source(
                            BOMInputStream.builder().setByteArray(input).get())
                    .forceLang(RDFLanguages.contentTypeToLang(syntax.getMediaType()))
                    .base(isJsonLd ? PercentEscaping.escapeText(url) : url)
                    .checking(false)
                    // Otherwise Jena accepts a last statement that is cut off before its dot.
                    .strict(syntax == RdfSyntax.TRIG)
                    .errorHandler(ErrorHandlerFactory.errorHandlerNoLogging)
                    .set(LangJSONLD11.JSONLD_OPTIONS, options)
                    .build();
            BoundedTypeMapper.runWithoutRegistration(() -> parser.parse(this));
        } catch (IOException | RuntimeException e) {
            throw new ParseAbortedException(
                    abortResult != null ? abortResult : new ParseResult.Malformed(String.valueOf(e.getMessage())));
        } catch (StackOverflowError e) {
            throw new ParseAbortedException(new ParseResult.TooLarge("the nesting depth exceeds the parser's stack"));
        }
    }

    @Override
    public void quad(Quad quad) {
        triple(quad.asTriple());
    }

    @Override
    public void triple(Triple triple) {
        try {
            byte[] encodedPredicate = encodeNode(triple.getPredicate());
            byte[] subject = encodeNode(triple.getSubject());
            byte[] object = encodeNode(triple.getObject());
            int predicate = collector.findPredicate(encodedPredicate, 0, encodedPredicate.length);
            if (predicate != TermDictionary.NONE) {
                collector.addTriple(
                        collector.internTerm(subject, 0, subject.length),
                        predicate,
                        collector.internTerm(object, 0, object.length));
            }
        } catch (ParseAbortedException e) {
            abortResult = e.getResult();
            throw e;
        }
    }

    private byte[] encodeNode(Node node) {
        byte[] encoded = node.isBlank()
                ? blankNodeEncodings.computeIfAbsent(node, unused -> encodeNextBlankNode())
                : TermEncoding.encodeNode(node);
        collector.countExpandedBytes(encoded.length);
        return syntax == RdfSyntax.JSON_LD && !node.isBlank() ? PercentEscaping.unescapeTerm(encoded) : encoded;
    }

    private byte[] encodeNextBlankNode() {
        TermBuffer buffer = new TermBuffer();
        buffer.appendAnonymousNode(collector.getBlankNodeScope(), blankNodeEncodings.size());
        return buffer.removeFrom(0);
    }

    private Document loadContext(URI contextUrl) throws JsonLdError {
        String url = PercentEscaping.unescapeText(contextUrl.toString()).split("#", 2)[0];
        byte[] body = contexts.findBody(url);
        if (body == null) {
            if ("http".equalsIgnoreCase(contextUrl.getScheme()) || "https".equalsIgnoreCase(contextUrl.getScheme())) {
                abortResult = new ParseResult.NeedsContext(url);
            }
            throw new JsonLdError(JsonLdErrorCode.LOADING_REMOTE_CONTEXT_FAILED, "cannot load the context " + url);
        }
        try {
            Document context = JsonDocument.of(new ByteArrayInputStream(PercentEscaping.escapeJson(body)));
            context.setDocumentUrl(contextUrl);
            return context;
        } catch (IOException e) {
            throw new JsonLdError(JsonLdErrorCode.LOADING_REMOTE_CONTEXT_FAILED, e);
        }
    }
}
