package io.ltq.engine.evaluation.expression;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.evaluation.state.StepBudget;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.NodeValue;
import org.jspecify.annotations.Nullable;

/** One call site of REGEX or REPLACE. Matching is charged to the step budget, which stops a runaway match. */
final class RegexFunctions {
    private record CompiledPattern(String source, String flags, Pattern pattern) {}

    /** Evaluations of one plan on several threads may overwrite each other's entry, which only costs a compilation. */
    private volatile @Nullable CompiledPattern lastPattern;

    /** Implements REGEX(text, pattern [, flags]). */
    NodeValue matchText(List<NodeValue> arguments, ExpressionContext context) {
        String text = arguments.get(0).getString();
        String source = StringFunctions.getSimpleString(arguments.get(1));
        String flags = getFlags(arguments, 2);
        Matcher matcher = createMatcher(
                text, flags.contains("q") ? source : stripLeadingWildcard(source), flags, context.getBudget());
        return NodeValue.booleanReturn(findNextMatch(matcher));
    }

    /** Implements REPLACE(text, pattern, replacement [, flags]). */
    NodeValue replaceText(List<NodeValue> arguments, ExpressionContext context) {
        String text = arguments.get(0).getString();
        String source = StringFunctions.getSimpleString(arguments.get(1));
        String flags = getFlags(arguments, 3);
        StepBudget budget = context.getBudget();
        Matcher emptyMatcher = createMatcher("", source, flags, budget);
        if (findNextMatch(emptyMatcher)) {
            throw new ExprEvalException("the pattern of REPLACE matches the empty string");
        }
        ReplacementTemplate template = new ReplacementTemplate(
                StringFunctions.getSimpleString(arguments.get(2)), flags.contains("q"), emptyMatcher.groupCount());
        Matcher matcher = createMatcher(text, source, flags, budget);
        StringBuilder result = new StringBuilder();
        int copiedIndex = 0;
        while (findNextMatch(matcher)) {
            budget.chargeCharacters(arguments.get(2).getString().length());
            template.appendReplacement(result.append(text, copiedIndex, matcher.start()), matcher::group);
            copiedIndex = matcher.end();
        }
        ValueLimits.checkStringLength(
                "REPLACE", result.append(text, copiedIndex, text.length()).length());
        return StringFunctions.replaceLexicalForm(arguments.get(0), result.toString());
    }

    /** A leading {@code .*} does not change whether a pattern occurs, but makes the search quadratic. */
    private static String stripLeadingWildcard(String source) {
        return source.startsWith(".*") && !source.startsWith(".*?") && !source.startsWith(".*+")
                ? source.substring(2)
                : source;
    }

    private Matcher createMatcher(String text, String source, String flags, StepBudget budget) {
        CompiledPattern compiled = lastPattern;
        if (compiled == null
                || !compiled.source().equals(source)
                || !compiled.flags().equals(flags)) {
            compiled = new CompiledPattern(source, flags, MeteredRegex.compilePattern(source, flags));
            budget.chargeSteps(source.length());
            lastPattern = compiled;
        }
        return MeteredRegex.createMatcher(compiled.pattern(), text, budget);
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

    private static String getFlags(List<NodeValue> arguments, int index) {
        return index < arguments.size() ? StringFunctions.getSimpleString(arguments.get(index)) : "";
    }
}
