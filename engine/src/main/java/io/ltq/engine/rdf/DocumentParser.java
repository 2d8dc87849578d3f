package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.nio.charset.Charset;
import java.util.Locale;
import org.apache.jena.atlas.web.ContentType;
import org.jspecify.annotations.Nullable;

/** Parses bodies into the term ids of one dictionary. Reused for all of a query's documents, on the query's thread. */
public final class DocumentParser {
    private final TermBatch terms;
    private final TripleCollector collector;
    private final TurtleParser turtleParser;

    // Nearly all documents of a query have one Content-Type, so the last one's meaning is kept.
    private String contentType = "";
    private @Nullable RdfSyntax syntax;
    private Charset charset = UTF_8;

    public DocumentParser(TermDictionary dictionary, PredicateFilter filter) {
        terms = new TermBatch(dictionary);
        collector = new TripleCollector(dictionary, filter, terms);
        turtleParser = new TurtleParser(collector);
    }

    /**
     * Appends subject, predicate and object of each triple that passes the filter to {@code triples}, repeated triples
     * included. The triples of all graphs in a document count as that document's. Unless the result is
     * {@link ParseResult.Parsed}, {@code triples} is left as it was.
     */
    public ParseResult parseDocument(SourceDocument document, JsonLdContexts contexts, IntArrayList triples) {
        int initialSize = triples.size();
        ParseResult result = scanDocument(document, contexts, triples);
        terms.resolvePlaceholders(triples, initialSize);
        return result;
    }

    /** Replaces the placeholders that the preceding calls of {@link #scanDocument} appended to {@code triples}. */
    public void resolveTerms(IntArrayList triples) {
        terms.resolvePlaceholders(triples, 0);
    }

    /**
     * Works like {@link #parseDocument}, but appends placeholders for ids until {@link #resolveTerms}, which is faster
     * for several documents at once. All scans until then must append to the same list.
     */
    public ParseResult scanDocument(SourceDocument document, JsonLdContexts contexts, IntArrayList triples) {
        int initialSize = triples.size();
        try {
            RdfSyntax documentSyntax = selectSyntax(document.contentType());
            // XML declares its encoding itself.
            byte[] body = charset.equals(UTF_8) || documentSyntax == RdfSyntax.RDF_XML
                    ? document.body()
                    : new String(document.body(), charset).getBytes(UTF_8);
            collector.startDocument(document, triples);
            if (documentSyntax == RdfSyntax.TURTLE || documentSyntax == RdfSyntax.N_TRIPLES) {
                turtleParser.parseBody(document.url(), body);
            } else {
                new JenaParser(collector, contexts).parseBody(document.url(), documentSyntax, body);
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
