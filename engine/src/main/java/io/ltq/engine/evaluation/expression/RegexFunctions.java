package io.ltq.engine.evaluation.expression;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.evaluation.state.StepBudget;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sparql.expr.nodevalue.NodeValueOps;
import org.jspecify.annotations.Nullable;

/** One call site of REGEX or REPLACE. Matching is charged to the step budget, which stops a runaway match. */
final class RegexFunctions {
    private record CompiledPattern(String source, String flags, Pattern pattern) {}

    /** Evaluations of one plan on several threads may overwrite each other's entry, which only costs a compilation. */
    private volatile @Nullable CompiledPattern lastPattern;

    /** Implements REGEX(text, pattern [, flags]). */
    NodeValue matchText(List<NodeValue> arguments, ExpressionContext context) {
        Node text = NodeValueOps.checkAndGetStringLiteral("REGEX", arguments.get(0));
        String source = FunctionLibrary.getSimpleString(arguments.get(1));
        String flags = getFlags(arguments, 2);
        Matcher matcher = createMatcher(
                text, flags.contains("q") ? source : stripLeadingWildcard(source), flags, context.getBudget());
        return NodeValue.booleanReturn(findNextMatch(matcher));
    }

    /** Implements REPLACE(text, pattern, replacement [, flags]). Like Jena, it replaces no empty match but the first. */
    NodeValue replaceText(List<NodeValue> arguments, ExpressionContext context) {
        Node text = NodeValueOps.checkAndGetStringLiteral("REPLACE", arguments.get(0));
        String replacement = arguments.get(2).getString();
        long groupReferenceCount =
                replacement.chars().filter(character -> character == '$').count();
        String source = FunctionLibrary.getSimpleString(arguments.get(1));
        Matcher matcher = createMatcher(text, source, getFlags(arguments, 3), context.getBudget());
        StringBuilder result = new StringBuilder();
        for (boolean isFirst = true; findNextMatch(matcher); isFirst = false) {
            if (isFirst || matcher.end() > matcher.start()) {
                context.getBudget().chargeCharacters(replacement.length());
                ValueLimits.checkStringLength(
                        "REPLACE", result.length() + groupReferenceCount * getLongestGroupLength(matcher));
                matcher.appendReplacement(result, replacement);
            }
        }
        ValueLimits.checkStringLength("REPLACE", matcher.appendTail(result).length());
        return NodeValue.makeNode(NodeFactory.createLiteralLang(result.toString(), text.getLiteralLanguage()));
    }

    /** A leading {@code .*} does not change whether a pattern occurs, but makes the search quadratic. */
    private static String stripLeadingWildcard(String source) {
        return source.startsWith(".*") && !source.startsWith(".*?") && !source.startsWith(".*+")
                ? source.substring(2)
                : source;
    }

    private Matcher createMatcher(Node text, String source, String flags, StepBudget budget) {
        CompiledPattern compiled = lastPattern;
        if (compiled == null
                || !compiled.source().equals(source)
                || !compiled.flags().equals(flags)) {
            compiled = new CompiledPattern(source, flags, MeteredRegex.compilePattern(source, flags));
            budget.chargeSteps(source.length());
            lastPattern = compiled;
        }
        return MeteredRegex.createMatcher(compiled.pattern(), text.getLiteralLexicalForm(), budget);
    }

    private static boolean findNextMatch(Matcher matcher) {
        try {
            return matcher.find();
        } catch (StackOverflowError e) {
            // java.util.regex recurses once per repetition of a group, and has no depth limit of its own.
            throw new LtqException(
                    ErrorCode.MEMORY_LIMIT_EXCEEDED,
                    "a regular expression repeats a group too often; repeat a character class instead,"
                            + " such as [ab]* for (a|b)*");
        }
    }

    private static int getLongestGroupLength(Matcher matcher) {
        int length = 0;
        for (int group = 0; group <= matcher.groupCount(); group++) {
            length = Math.max(length, matcher.end(group) - matcher.start(group));
        }
        return length;
    }

    private static String getFlags(List<NodeValue> arguments, int index) {
        return index < arguments.size() ? FunctionLibrary.getSimpleString(arguments.get(index)) : "";
    }
}
