package io.ltq.engine.evaluation.expression;

import io.ltq.engine.evaluation.state.StepBudget;
import java.util.List;
import org.apache.jena.sparql.expr.ExprEvalException;
import org.apache.jena.sparql.expr.NodeValue;
import org.jspecify.annotations.Nullable;

/** One call site of REGEX or REPLACE. Matching is charged to the step budget, which stops a runaway match. */
final class RegexFunctions {
    private record CompiledPattern(String source, String flags, MeteredRegex regex) {}

    /** Evaluations of one plan on several threads may overwrite each other's entry, which only costs a compilation. */
    private volatile @Nullable CompiledPattern lastPattern;

    /** Implements REGEX(text, pattern [, flags]). */
    NodeValue matchText(List<NodeValue> arguments, ExpressionContext context) {
        String text = arguments.get(0).getString();
        String source = StringFunctions.getSimpleString(arguments.get(1));
        String flags = getFlags(arguments, 2);
        MeteredRegex regex = compileRegex(
                flags.contains("q") ? source : stripLeadingWildcard(source),
                flags,
                /* capturesGroups= */ false,
                context.getBudget());
        return NodeValue.booleanReturn(
                regex.startSearch(text, context.getBudget()).findNextMatch() != null);
    }

    /** Implements REPLACE(text, pattern, replacement [, flags]). */
    NodeValue replaceText(List<NodeValue> arguments, ExpressionContext context) {
        String text = arguments.get(0).getString();
        String source = StringFunctions.getSimpleString(arguments.get(1));
        String flags = getFlags(arguments, 3);
        StepBudget budget = context.getBudget();
        MeteredRegex regex = compileRegex(source, flags, /* capturesGroups= */ true, budget);
        if (regex.startSearch("", budget).findNextMatch() != null) {
            throw new ExprEvalException("the pattern of REPLACE matches the empty string");
        }
        MeteredRegex.Search search = regex.startSearch(text, budget);
        String replacement = StringFunctions.getSimpleString(arguments.get(2));
        ReplacementTemplate template =
                new ReplacementTemplate(replacement, flags.contains("q"), search.getGroupCount());
        StringBuilder result = new StringBuilder();
        int copiedIndex = 0;
        for (int[] bounds = search.findNextMatch(); bounds != null; bounds = search.findNextMatch()) {
            budget.chargeCharacters(replacement.length());
            template.appendReplacement(result.append(text, copiedIndex, bounds[0]), text, bounds);
            copiedIndex = bounds[1];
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

    private MeteredRegex compileRegex(String source, String flags, boolean capturesGroups, StepBudget budget) {
        CompiledPattern compiled = lastPattern;
        if (compiled == null
                || !compiled.source().equals(source)
                || !compiled.flags().equals(flags)) {
            compiled = new CompiledPattern(source, flags, new MeteredRegex(source, flags, capturesGroups));
            budget.chargeSteps(source.length());
            lastPattern = compiled;
        }
        return compiled.regex();
    }

    private static String getFlags(List<NodeValue> arguments, int index) {
        return index < arguments.size() ? StringFunctions.getSimpleString(arguments.get(index)) : "";
    }
}
