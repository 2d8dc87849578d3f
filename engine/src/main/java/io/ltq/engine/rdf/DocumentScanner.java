package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import io.ltq.engine.rdf.jsonld.JsonLdParser;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs the parser for each body's content type, with one {@link TermSink}. Confined to one thread. */
final class DocumentScanner {
    private final TripleCollector collector;
    private final TurtleParser turtleParser;
    private @Nullable JsonLdParser jsonLdParser;

    // Nearly all documents have one Content-Type, so the last one's meaning is kept.
    private String contentType = "";
    private @Nullable RdfSyntax syntax;
    private DeclaredCharset charset = DeclaredCharset.ofContentType("");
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
            collector.startDocument(document.url().getBytes(UTF_8), document.body().length, budget, triples);
            boolean isRdf = switch (bodySyntax) {
                case TURTLE, N_TRIPLES, N_QUADS, TRIG, N3 -> {
                    byte[] body = charset.decodeUtf8Syntax(document.body(), collector);
                    parseTurtleRelative(body, 0, body.length, bodySyntax);
                    yield true;
                }
                case JSON_LD, ACTIVITY_STREAMS, JSON ->
                    getJsonLdParser()
                            .parseBody(
                                    charset.decodeUtf8Syntax(document.body(), collector),
                                    bodySyntax,
                                    contextUrls,
                                    contexts);
                case RDF_XML, XML -> {
                    if (budget.isForEventLoop()) {
                        throw new ParseAbortedException(ParseResult.OVER_BUDGET);
                    }
                    yield parseXml(document.body(), bodySyntax);
                }
            };
            return isRdf
                    ? ParseResult.PARSED
                    : new ParseResult.NotRdf(ResponseLinks.removeLinks(document.contentType()));
        } catch (ParseAbortedException e) {
            triples.size(initialSize);
            return e.getResult();
        }
    }

    private boolean parseXml(byte[] body, RdfSyntax bodySyntax) {
        if (!charset.appliesToXml(body)) {
            return new RdfXmlParser(collector, bodySyntax).parseBody(body, false);
        }
        // XML with another root is not RDF, whether or not the rest of it can be transcoded.
        if (bodySyntax == RdfSyntax.XML && new RdfXmlParser(collector, bodySyntax).hasOtherRoot(body)) {
            return false;
        }
        return new RdfXmlParser(collector, bodySyntax).parseBody(charset.transcodeBody(body, collector), true);
    }

    /**
     * Scans the body {@code bytes[start, end)} on an event loop, and returns whether it parses. Returns false at once unless
     * it is in UTF-8 and in Turtle or one of its relatives.
     */
    boolean tryScanRange(byte[] url, String bodyContentType, byte[] bytes, int start, int end, IntArrayList triples) {
        try {
            RdfSyntax bodySyntax = selectSyntax(bodyContentType);
            boolean isSupported = switch (bodySyntax) {
                case TURTLE, N_TRIPLES, N_QUADS, TRIG, N3 -> charset.isUtf8OrAbsent();
                default -> false;
            };
            if (isSupported) {
                collector.startDocument(url, end - start, ParseBudget.EVENT_LOOP, triples);
                parseTurtleRelative(bytes, start, end, bodySyntax);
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
            charset = DeclaredCharset.ofContentType(ResponseLinks.removeLinks(newContentType));
            contextUrls = ResponseLinks.listTargets(newContentType, ResponseLinks.CONTEXT);
            syntax = RdfSyntax.findByContentType(newContentType);
            contentType = newContentType;
        }
        if (syntax == null) {
            throw new ParseAbortedException(new ParseResult.NotRdf(contentType));
        }
        return syntax;
    }

    private void parseTurtleRelative(byte[] bytes, int start, int end, RdfSyntax bodySyntax) {
        switch (bodySyntax) {
            case N_TRIPLES, N_QUADS -> new NQuadsParser(collector).parseBody(bytes, start, end, bodySyntax);
            case N3 -> new Notation3Parser(collector).parseBody(bytes, start, end, bodySyntax);
            default -> turtleParser.parseBody(bytes, start, end, bodySyntax);
        }
    }
}
