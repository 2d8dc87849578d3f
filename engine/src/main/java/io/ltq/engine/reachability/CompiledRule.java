package io.ltq.engine.reachability;

import static java.util.Objects.requireNonNull;

import io.ltq.api.Reachability;
import io.ltq.engine.evaluation.syntax.Placeholders;
import io.ltq.engine.reachability.demand.DemandRule;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The seeds and the rule in effect for a query, with defaults applied. Immutable.
 *
 * @param reachability the rule as the {@code accepted} event and the manifest report it, without its link queries
 * @param demand the guards of {@code links}; null unless the rule is {@code demand}
 * @param required the request's {@code required} path; without starts if it has none
 * @param patterns the query's distinct triple patterns
 */
public record CompiledRule(
        List<String> seeds,
        Reachability reachability,
        LinkRule links,
        @Nullable DemandRule demand,
        DocumentScope scope,
        PathAutomaton required,
        QueryPatterns patterns) {
    private static final int MAX_DESCRIBED_LINES = 100;

    /** Returns the rule as it is reported for an execution in which NOW() is {@code nowEpochMillis}. */
    public Reachability createReachability(long nowEpochMillis) {
        return new Reachability(
                reachability.rule(),
                reachability.path(),
                reachability.within(),
                demand == null ? null : demand.formatLinkQueries(nowEpochMillis));
    }

    /** Returns whether this rule follows chains, and has no term but placeholders, predicates and classes. */
    public boolean isShareable() {
        // The IRIs may decide whether guards are too large.
        return followsChains()
                && (demand == null || demand.linkPlan() != null)
                && patterns.listTerms(false).stream()
                        .allMatch(term -> term.isVariable() || Placeholders.isPlaceholder(term));
    }

    /** Returns this rule for the IRIs of one query. Requires {@link #isShareable}. */
    public CompiledRule bindPlaceholders(Placeholders placeholders) {
        return new CompiledRule(
                placeholders.bindTexts(seeds),
                reachability,
                ((PathAutomaton) links).bindPlaceholders(placeholders),
                demand == null ? null : demand.bindPlaceholders(placeholders),
                scope,
                required.bindPlaceholders(placeholders),
                new QueryPatterns(patterns, placeholders));
    }

    /** Returns whether {@link #links} is the automaton of the query's chains. */
    public boolean followsChains() {
        return reachability.rule() == Reachability.Rule.QUERY || reachability.rule() == Reachability.Rule.DEMAND;
    }

    public String describeRule() {
        StringBuilder text = new StringBuilder("Reachability: ")
                .append(requireNonNull(reachability.rule()).getWireName());
        if (reachability.within() != null) {
            text.append(" within ").append(reachability.within());
        }
        List<String> lines = demand == null ? links.describeLinks() : demand.description();
        lines.stream()
                .limit(MAX_DESCRIBED_LINES)
                .forEach(line -> text.append("\n  ").append(line));
        if (lines.size() > MAX_DESCRIBED_LINES) {
            text.append("\n  and ").append(lines.size() - MAX_DESCRIBED_LINES).append(" more");
        }
        required.describeLinks().forEach(line -> text.append("\nRequired: ").append(line));
        return text.toString();
    }

    /** Returns the indexes of the {@link #patterns} for which a term in {@code state} is read; none if that is unknown. */
    public BitSet getRemainingPatterns(int state) {
        return ((PathAutomaton) links).getRemainingPatterns(state);
    }
}
