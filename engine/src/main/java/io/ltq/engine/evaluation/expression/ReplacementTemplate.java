package io.ltq.engine.evaluation.expression;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.apache.jena.sparql.expr.ExprEvalException;

/** The replacement argument of REPLACE, in XPath's syntax. Immutable. */
final class ReplacementTemplate {
    /** Each text precedes the group of the same index, and the last text follows them all. */
    private final List<String> texts = new ArrayList<>();

    private final IntArrayList groups = new IntArrayList();

    /** Raises an expression error if {@code source} is malformed. A reference beyond {@code groupCount} is empty. */
    ReplacementTemplate(String source, boolean isLiteral, int groupCount) {
        StringBuilder text = new StringBuilder();
        for (int index = 0; index < source.length(); ) {
            char character = source.charAt(index++);
            char next = index < source.length() ? source.charAt(index) : ' ';
            if (isLiteral || (character != '\\' && character != '$')) {
                text.append(character);
            } else if (character == '\\' && (next == '\\' || next == '$')) {
                text.append(source.charAt(index++));
            } else if (character == '$' && isDigitAt(source, index)) {
                int group = source.charAt(index++) - '0';
                while (isDigitAt(source, index) && 10 * group + source.charAt(index) - '0' <= Math.max(9, groupCount)) {
                    group = 10 * group + source.charAt(index++) - '0';
                }
                if (group <= groupCount) {
                    texts.add(text.toString());
                    groups.add(group);
                    text.setLength(0);
                }
            } else {
                throw new ExprEvalException(
                        "unexpected " + character + " at index " + (index - 1) + " of the replacement");
            }
        }
        texts.add(text.toString());
    }

    /** {@code bounds} has the start and end in {@code text} of each group, or -1 if it took no part in the match. */
    void appendReplacement(StringBuilder result, String text, int[] bounds) {
        for (int index = 0; index < texts.size(); index++) {
            result.append(texts.get(index));
            if (index < groups.size() && bounds[2 * groups.getInt(index)] >= 0) {
                result.append(text, bounds[2 * groups.getInt(index)], bounds[2 * groups.getInt(index) + 1]);
            }
            ValueLimits.checkStringLength("REPLACE", result.length());
        }
    }

    private static boolean isDigitAt(String text, int index) {
        return index < text.length() && text.charAt(index) >= '0' && text.charAt(index) <= '9';
    }
}
