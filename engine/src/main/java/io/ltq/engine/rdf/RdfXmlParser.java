package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.util.Map;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.lang.LabelToNode;
import org.apache.jena.riot.system.ErrorHandler;
import org.apache.jena.riot.system.MapWithScope;
import org.apache.jena.riot.system.StreamRDFBase;
import org.jspecify.annotations.Nullable;

/** Parses one RDF/XML body with Jena, and fetches nothing. Confined to one thread. */
final class RdfXmlParser extends StreamRDFBase implements ErrorHandler {
    static {
        BoundedTypeMapper.installGlobally();
    }

    private final TripleCollector collector;
    private final TermBuffer terms = new TermBuffer();

    /** Kept here because Jena replaces some exceptions of its callbacks with its own. */
    private @Nullable ParseAbortedException abortCause;

    RdfXmlParser(TripleCollector collector) {
        this.collector = collector;
    }

    /** Returns false if {@code syntax} is that of any XML and the body is not RDF. */
    boolean parseBody(String url, byte[] body, RdfSyntax syntax) {
        if (!new XmlInspector(collector, syntax == RdfSyntax.XML).inspectBody(body)) {
            return false;
        }
        BlankNodeLabels labels = new BlankNodeLabels();
        try {
            BoundedTypeMapper.runWithoutRegistration(() -> RDFParser.source(new ByteArrayInputStream(body))
                    .forceLang(Lang.RDFXML)
                    .base(url)
                    .checking(false)
                    .labelToNode(new LabelToNode(labels, labels))
                    .errorHandler(this)
                    .parse(this));
            return true;
        } catch (RuntimeException e) {
            throw abortCause != null ? abortCause : ParseAbortedException.ofSyntaxError(String.valueOf(e.getMessage()));
        }
    }

    @Override
    public void triple(Triple triple) {
        runAbortable(() -> {
            byte[] subject = encodeNode(triple.getSubject());
            byte[] encodedPredicate = encodeNode(triple.getPredicate());
            byte[] object = encodeNode(triple.getObject());
            int predicate = collector.findPredicate(encodedPredicate, 0, encodedPredicate.length);
            if (predicate != TermDictionary.NONE) {
                collector.addTriple(
                        collector.internTerm(subject, 0, subject.length),
                        predicate,
                        collector.internTerm(object, 0, object.length));
            }
        });
    }

    /** Warnings quote the document, so they are not logged. */
    @Override
    public void warning(String message, long line, long column) {}

    @Override
    public void error(String message, long line, long column) {
        runAbortable(() -> {
            throw ParseAbortedException.ofSyntaxError(
                    line > 0 ? "line " + line + ", column " + column + ": " + message : message);
        });
    }

    @Override
    public void fatal(String message, long line, long column) {
        error(message, line, column);
    }

    private void runAbortable(Runnable callback) {
        try {
            callback.run();
        } catch (ParseAbortedException e) {
            abortCause = abortCause == null ? e : abortCause;
            throw e;
        }
    }

    private byte[] encodeNode(Node node) {
        byte[] encoded;
        if (node.isBlank()) {
            byte[] label = node.getBlankNodeLabel().getBytes(UTF_8);
            terms.appendLabelledNode(collector.getBlankNodeScope(), label, 0, label.length);
            encoded = terms.removeFrom(0);
        } else {
            encoded = TermEncoding.encodeNode(node);
        }
        collector.chargeWork(encoded.length);
        return encoded;
    }

    /** Derives blank nodes from their labels. Jena's default keeps a table of all of them. */
    private static final class BlankNodeLabels
            implements MapWithScope.ScopePolicy<String, Node, Node>, MapWithScope.Allocator<String, Node, Node> {
        private int unlabelledCount;

        @Override
        public Node alloc(Node scope, String label) {
            return NodeFactory.createBlankNode("_" + label);
        }

        @Override
        public Node create() {
            return NodeFactory.createBlankNode(Integer.toString(unlabelledCount++));
        }

        @Override
        public @Nullable Map<String, Node> getScope(Node scope) {
            return null;
        }

        @Override
        public void clear() {}

        @Override
        public void reset() {}
    }
}
