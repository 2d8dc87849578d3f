package io.ltq.bench.oracle;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;

/** The operands of GROUP_CONCAT in one group. SPARQL allows them in any order. */
public record Concatenation(List<String> parts, String separator) {
    /** A prefix of the text, and the indexes of the parts that form it. */
    private record Prefix(int length, BitSet usedParts) {}

    public Concatenation {
        parts = parts.stream().sorted().toList();
    }

    /** Returns the literal that stands for all orders of the parts. */
    Node toCanonicalTerm() {
        return NodeFactory.createLiteralString(String.join(separator, parts));
    }

    /** Returns whether some order of the parts yields {@code text}. It backtracks, as a part may contain the separator. */
    boolean matchesText(String text) {
        if (text.length() != String.join(separator, parts).length()) {
            return false;
        }
        String terminatedText = text + separator;
        Set<Prefix> visitedPrefixes = new HashSet<>();
        Deque<Prefix> stack = new ArrayDeque<>(List.of(new Prefix(0, new BitSet())));
        while (!stack.isEmpty()) {
            Prefix prefix = stack.pop();
            if (prefix.usedParts().cardinality() == parts.size()) {
                return true;
            }
            if (visitedPrefixes.add(prefix)) {
                pushExtensions(prefix, terminatedText, stack);
            }
        }
        return false;
    }

    private void pushExtensions(Prefix prefix, String terminatedText, Deque<Prefix> stack) {
        Set<String> triedParts = new HashSet<>();
        for (int index = 0; index < parts.size(); index++) {
            String part = parts.get(index);
            int partEnd = prefix.length() + part.length();
            if (!prefix.usedParts().get(index)
                    && terminatedText.startsWith(part, prefix.length())
                    && terminatedText.startsWith(separator, partEnd)
                    && triedParts.add(part)) {
                BitSet usedParts = (BitSet) prefix.usedParts().clone();
                usedParts.set(index);
                stack.push(new Prefix(partEnd + separator.length(), usedParts));
            }
        }
    }
}
