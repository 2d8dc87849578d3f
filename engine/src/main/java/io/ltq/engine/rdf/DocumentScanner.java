package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import io.ltq.engine.rdf.jsonld.JsonLdParser;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Runs the parser for each body's content type, with one {@link TermSink}. Confined to one thread. */
final class DocumentScanner {
    /** Two bytes as a character, two in a string and up to three in UTF-8. */
    private static final long TRANSCODING_BYTES_PER_BYTE = 7;

    /** Jena's {@code ContentType} finds a charset only if it is the sole parameter. */
    private static final Pattern CHARSET_PARAMETER =
            Pattern.compile(";\\s*charset=[\"']?([^\\s;,\"']+)", Pattern.CASE_INSENSITIVE);

    private final TripleCollector collector;
    private final TurtleParser turtleParser;
    private @Nullable JsonLdParser jsonLdParser;

    // Nearly all documents have one Content-Type, so the last one's meaning is kept.
    private String contentType = "";
    private @Nullable RdfSyntax syntax;
    private Charset charset = UTF_8;
    private List<String> contextUrls = List.of();

    DocumentScanner(TermSink terms) {
        collector = new TripleCollector(terms);
        turtleParser = new TurtleParser(collector);
    }

    /** Must be called when the sink begins to number predicates differently. */
    void clearPredicateCache() {
        turtleParser.clearPredicateCache();
    }

    /** Returns the URL of the last document in UTF-8. */
    byte[] getEncodedUrl() {
        return collector.getEncodedUrl();
    }

    /** Appends the sink's numbers for each kept triple to {@code triples}, or nothing unless the whole body parses. */
    ParseResult scanDocument(
            SourceDocument document, JsonLdContexts contexts, ParseBudget budget, IntArrayList triples) {
        int initialSize = triples.size();
        try {
            RdfSyntax bodySyntax = selectSyntax(document.contentType());
            collector.startDocument(document.url(), document.body().length, budget, triples);
            boolean isRdf = switch (bodySyntax) {
                case TURTLE, N_TRIPLES, N_QUADS, TRIG, N3 -> {
                    byte[] body = transcodeBody(document);
                    turtleParser.parseBody(body, 0, body.length, bodySyntax);
                    yield true;
                }
                case JSON_LD, ACTIVITY_STREAMS, JSON ->
                    getJsonLdParser().parseBody(transcodeBody(document), bodySyntax, contextUrls, contexts);
                case RDF_XML, XML -> {
                    if (budget.isForEventLoop()) {
                        throw new ParseAbortedException(ParseResult.OVER_BUDGET);
                    }
                    // XML declares its encoding itself.
                    yield new RdfXmlParser(collector).parseBody(document.url(), document.body(), bodySyntax);
                }
            };
            return isRdf ? ParseResult.PARSED : new ParseResult.NotRdf(document.contentType());
        } catch (ParseAbortedException e) {
            triples.size(initialSize);
            return e.getResult();
        }
    }

    /**
     * Scans the body {@code bytes[start, end)} on an event loop, and returns whether it parses. Returns false at once unless
     * it is in UTF-8 and in a syntax of the {@link TurtleParser}.
     */
    boolean tryScanRange(String url, String bodyContentType, byte[] bytes, int start, int end, IntArrayList triples) {
        try {
            RdfSyntax bodySyntax = selectSyntax(bodyContentType);
            boolean isSupported = switch (bodySyntax) {
                case TURTLE, N_TRIPLES, N_QUADS, TRIG, N3 -> charset.equals(UTF_8);
                default -> false;
            };
            if (isSupported) {
                collector.startDocument(url, end - start, ParseBudget.EVENT_LOOP, triples);
                turtleParser.parseBody(bytes, start, end, bodySyntax);
            }
            return isSupported;
        } catch (ParseAbortedException e) {
            return false;
        }
    }

    private JsonLdParser getJsonLdParser() {
        if (jsonLdParser == null) {
            jsonLdParser = new JsonLdParser(collector);
        }
        return jsonLdParser;
    }

    private RdfSyntax selectSyntax(String newContentType) {
        if (!newContentType.equals(contentType)) {
            charset = parseCharset(ContextLinks.removeUrls(newContentType));
            contextUrls = ContextLinks.listUrls(newContentType);
            syntax = RdfSyntax.findByContentType(newContentType);
            contentType = newContentType;
        }
        if (syntax == null) {
            throw new ParseAbortedException(new ParseResult.NotRdf(contentType));
        }
        return syntax;
    }

    private byte[] transcodeBody(SourceDocument document) {
        if (charset.equals(UTF_8)) {
            return document.body();
        }
        collector.reserveMemory(TRANSCODING_BYTES_PER_BYTE * document.body().length);
        ByteBuffer input = ByteBuffer.wrap(document.body());
        try {
            return charset.newDecoder().decode(input).toString().getBytes(UTF_8);
        } catch (CharacterCodingException e) {
            TextInput validText = new TextInput();
            validText.resetTo(new String(document.body(), 0, input.position(), charset).getBytes(UTF_8));
            validText.setPosition(validText.getArray().length);
            throw validText.createError("invalid " + charset.name() + ", which Content-Type declares");
        }
    }

    private static Charset parseCharset(String contentType) {
        Matcher parameter = CHARSET_PARAMETER.matcher(contentType);
        try {
            return parameter.find() ? Charset.forName(parameter.group(1)) : UTF_8;
        } catch (IllegalArgumentException e) {
            throw ParseAbortedException.ofSyntaxError("unsupported charset in the Content-Type " + contentType);
        }
    }
}
