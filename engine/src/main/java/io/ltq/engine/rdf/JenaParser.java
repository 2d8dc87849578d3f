package io.ltq.engine.rdf;

import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import io.ltq.engine.rdf.jsonld.JsonLdReader;
import java.util.HashMap;
import java.util.Map;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.riot.RDFLanguages;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.system.ErrorHandlerFactory;
import org.apache.jena.riot.system.StreamRDFBase;
import org.apache.jena.sparql.core.Quad;
import org.jspecify.annotations.Nullable;

/** Parses one N-Quads, TriG, JSON-LD or RDF/XML body into Jena triples, and fetches nothing. */
final class JenaParser extends StreamRDFBase {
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
        try {
            BoundedTypeMapper.runWithoutRegistration(
                    syntax == RdfSyntax.JSON_LD ? () -> parseJsonLd(url, body) : () -> parseWithRiot(url, body));
        } catch (RuntimeException e) {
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
        return encoded;
    }

    private byte[] encodeNextBlankNode() {
        TermBuffer buffer = new TermBuffer();
        buffer.appendAnonymousNode(collector.getBlankNodeScope(), blankNodeEncodings.size());
        return buffer.removeFrom(0);
    }

    private void parseJsonLd(String url, byte[] body) {
        JsonLdReader reader = new JsonLdReader(contexts);
        try {
            reader.readTriples(url, body, this::triple);
        } finally {
            if (reader.getMissingContextUrl() != null) {
                abortResult = new ParseResult.NeedsContext(reader.getMissingContextUrl());
            }
        }
    }

    private void parseWithRiot(String url, byte[] body) {
        RDFParser.source(Uncheck.get(BOMInputStream.builder().setByteArray(body)))
                .forceLang(RDFLanguages.contentTypeToLang(syntax.getMediaType()))
                .base(url)
                .checking(false)
                // Otherwise Jena accepts a last statement that is cut off before its dot.
                .strict(syntax == RdfSyntax.TRIG)
                .errorHandler(ErrorHandlerFactory.errorHandlerNoLogging)
                .parse(this);
    }
}
