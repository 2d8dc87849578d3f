package io.ltq.bench.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.RegexEngine;
import org.apache.jena.sparql.expr.nodevalue.XSDFuncOp;

/** The string functions of SPARQL 1.1 that ARQ computes differently. */
final class XPathStrings {
    private static final Pattern REPLACEMENT_ESCAPE = Pattern.compile("\\\\([\\\\$])|\\$(\\d+)");

    private XPathStrings() {}

    static int compareStrings(NodeValue left, NodeValue right) {
        return Arrays.compare(
                left.getString().codePoints().toArray(),
                right.getString().codePoints().toArray());
    }

    static NodeValue takeSubstring(List<NodeValue> arguments) {
        NodeValue whole = XSDFuncOp.substring(arguments.get(0), NodeValue.nvONE);
        double start = Math.floor(arguments.get(1).getDouble() + 0.5);
        double end = arguments.size() > 2 ? start + Math.floor(arguments.get(2).getDouble() + 0.5) : Double.MAX_VALUE;
        int[] codePoints = whole.getString().codePoints().toArray();
        StringBuilder text = new StringBuilder();
        for (int position = 1; position <= codePoints.length; position++) {
            if (position >= start && position < end) {
                text.appendCodePoint(codePoints[position - 1]);
            }
        }
        return copyLanguage(whole, text.toString());
    }

    static NodeValue replaceMatches(List<NodeValue> arguments) {
        String flags = arguments.size() > 3 ? getSimpleString(arguments.get(3)) : "";
        boolean isLiteral = flags.contains("q");
        Pattern pattern = Pattern.compile(
                getSimpleString(arguments.get(1)), RegexEngine.makeMask(flags) | (isLiteral ? Pattern.LITERAL : 0));
        String template = getSimpleString(arguments.get(2));
        if (pattern.matcher("").find()
                || (!isLiteral
                        && REPLACEMENT_ESCAPE.matcher(template).replaceAll("").matches("(?s).*[\\\\$].*"))) {
            throw new ExprEvalException("the pattern matches the empty string, or the replacement is malformed");
        }
        return copyLanguage(
                arguments.get(0),
                pattern.matcher(arguments.get(0).getString())
                        .replaceAll(match ->
                                Matcher.quoteReplacement(isLiteral ? template : expandTemplate(template, match))));
    }

    static NodeValue encodeForUri(NodeValue value) {
        return NodeValue.makeString(URLEncoder.encode(value.getString(), UTF_8)
                .replace("+", "%20")
                .replace("*", "%2A")
                .replace("%7E", "~"));
    }

    static NodeValue matchLanguage(NodeValue tagValue, NodeValue rangeValue) {
        String tag = getSimpleString(tagValue).toLowerCase(Locale.ROOT);
        String range = getSimpleString(rangeValue).toLowerCase(Locale.ROOT);
        return NodeValue.booleanReturn(range.equals("*") ? !tag.isEmpty() : (tag + "-").startsWith(range + "-"));
    }

    static NodeValue createTaggedLiteral(NodeValue text, NodeValue tagValue) {
        String tag = getSimpleString(tagValue);
        if (!tag.matches("[a-zA-Z]+(-[a-zA-Z0-9]+)*")) {
            throw new ExprEvalException(tag + " is no language tag");
        }
        return NodeValue.makeNode(NodeFactory.createLiteralLang(getSimpleString(text), tag));
    }

    private static String expandTemplate(String template, MatchResult match) {
        return REPLACEMENT_ESCAPE
                .matcher(template)
                .replaceAll(escape -> Matcher.quoteReplacement(
                        escape.group(1) != null ? escape.group(1) : expandReference(escape.group(2), match)));
    }

    /** A number above both 9 and the group count ends with a literal digit. */
    private static String expandReference(String digits, MatchResult match) {
        if (Double.parseDouble(digits) > Math.max(9, match.groupCount())) {
            int lastIndex = digits.length() - 1;
            return expandReference(digits.substring(0, lastIndex), match) + digits.charAt(lastIndex);
        }
        int group = Integer.parseInt(digits);
        return group > match.groupCount() ? "" : Objects.requireNonNullElse(match.group(group), "");
    }

    private static String getSimpleString(NodeValue value) {
        if (!value.isString()) {
            throw new ExprEvalException("expected a string without a language tag, got " + value);
        }
        return value.getString();
    }

    private static NodeValue copyLanguage(NodeValue source, String text) {
        return NodeValue.makeNode(
                NodeFactory.createLiteralLang(text, source.asNode().getLiteralLanguage()));
    }
}
