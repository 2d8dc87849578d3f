package io.ltq.engine.evaluation.syntax;

import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.core.TriplePath;

/**
 * The IRIs and strings for which the placeholders of a {@link QueryShape} stand in one query. A placeholder is a term of
 * the same kind. Immutable.
 *
 * @param values by the index of their placeholder
 */
public record Placeholders(List<String> values) {
    public static final Placeholders NONE = new Placeholders(List.of());

    static final int MAX_COUNT = 256;

    /** Random per process and never published, so no query or document contains it. It is valid as a seed. */
    private static final String PREFIX =
            "https://" + HexFormat.of().toHexDigits(new SecureRandom().nextLong()) + ".invalid/";

    private static final int INDEX_DIGIT_COUNT = 2;

    /** Thrown by a compiler that needs the value of a placeholder. */
    public static final class UnboundException extends RuntimeException {
        private static final long serialVersionUID = 1L;

        public UnboundException() {
            super("a placeholder is valid only in a triple pattern or in VALUES", null, false, false);
        }
    }

    static String formatPlaceholder(int index) {
        return PREFIX + HexFormat.of().toHexDigits((byte) index);
    }

    public static boolean isPlaceholder(Node node) {
        return node.isURI()
                ? node.getURI().startsWith(PREFIX)
                : node.isLiteral() && node.getLiteralLexicalForm().startsWith(PREFIX);
    }

    public Node bindNode(Node node) {
        if (!isPlaceholder(node)) {
            return node;
        }
        return node.isURI()
                ? NodeFactory.createURI(bindText(node.getURI()))
                : NodeFactory.createLiteralString(bindText(node.getLiteralLexicalForm()));
    }

    public TriplePath bindPattern(TriplePath pattern) {
        Node subject = bindNode(pattern.getSubject());
        Node object = bindNode(pattern.getObject());
        return pattern.isTriple()
                ? new TriplePath(Triple.create(subject, pattern.getPredicate(), object))
                : new TriplePath(subject, pattern.getPath(), object);
    }

    /** Returns {@code text} with each placeholder replaced by its value. */
    public String bindText(String text) {
        int start = text.indexOf(PREFIX);
        if (start < 0) {
            return text;
        }
        StringBuilder bound = new StringBuilder(text.length());
        int end = 0;
        for (; start >= 0; start = text.indexOf(PREFIX, end)) {
            bound.append(text, end, start);
            end = start + PREFIX.length() + INDEX_DIGIT_COUNT;
            bound.append(values.get(HexFormat.fromHexDigits(text, end - INDEX_DIGIT_COUNT, end)));
        }
        return bound.append(text, end, text.length()).toString();
    }

    public List<String> bindTexts(List<String> texts) {
        return texts.stream().map(this::bindText).toList();
    }
}
