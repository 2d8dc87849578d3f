package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.Charset;
import java.util.Locale;
import org.apache.jena.atlas.web.ContentType;
import org.jspecify.annotations.Nullable;

/** Runs the parser for each body's content type, with one {@link TermSink}. Confined to one thread. */
final class DocumentScanner {
    private final TripleCollector collector;
    private final TurtleParser turtleParser;

    // Nearly all documents have one Content-Type, so the last one's meaning is kept.
    private String contentType = "";
    private @Nullable RdfSyntax syntax;
    private Charset charset = UTF_8;

    DocumentScanner(TermSink terms) {
        collector = new TripleCollector(terms);
        turtleParser = new TurtleParser(collector);
    }

    /** Must be called when the sink begins to number predicates differently. */
    void clearPredicateCache() {
        turtleParser.clearPredicateCache();
    }

    /** Returns whether bodies of {@code documentContentType} go to {@link TurtleParser} instead of a slower parser. */
    boolean usesTurtleParser(String documentContentType) {
        try {
            return isTurtleSubset(selectSyntax(documentContentType));
        } catch (ParseAbortedException e) {
            return false;
        }
    }

    /** Appends the sink's numbers for each kept triple to {@code triples}, or nothing unless the whole body parses. */
    ParseResult scanDocument(SourceDocument document, JsonLdContexts contexts, IntArrayList triples) {
        int initialSize = triples.size();
        try {
            RdfSyntax documentSyntax = selectSyntax(document.contentType());
            // XML declares its encoding itself.
            byte[] body = charset.equals(UTF_8) || documentSyntax == RdfSyntax.RDF_XML
                    ? document.body()
                    : new String(document.body(), charset).getBytes(UTF_8);
            collector.startDocument(document, triples);
            if (isTurtleSubset(documentSyntax)) {
                turtleParser.parseBody(document.url(), body);
            } else {
                new JenaParser(collector, contexts, documentSyntax).parseBody(document.url(), body);
            }
            return ParseResult.PARSED;
        } catch (ParseAbortedException e) {
            triples.size(initialSize);
            return e.getResult();
        }
    }

    private RdfSyntax selectSyntax(String newContentType) {
        if (!newContentType.equals(contentType)) {
            charset = parseCharset(newContentType);
            syntax = RdfSyntax.findByContentType(newContentType);
            contentType = newContentType;
        }
        if (syntax == null) {
            throw new ParseAbortedException(new ParseResult.Malformed("not an RDF media type: " + contentType));
        }
        return syntax;
    }

    private static boolean isTurtleSubset(RdfSyntax syntax) {
        return syntax == RdfSyntax.TURTLE || syntax == RdfSyntax.N_TRIPLES;
    }

    private static Charset parseCharset(String contentType) {
        try {
            String name = ContentType.create(
                            contentType.toLowerCase(Locale.ROOT).replace("\"", ""))
                    .getCharset();
            return name == null ? UTF_8 : Charset.forName(name);
        } catch (RuntimeException e) {
            throw new ParseAbortedException(
                    new ParseResult.Malformed("unsupported charset in " + contentType + ": " + e.getMessage()));
        }
    }
}
