package io.ltq.engine.reachability.demand;

import static java.util.Objects.requireNonNull;

import io.ltq.engine.evaluation.QueryPlan;
import io.ltq.engine.evaluation.syntax.Placeholders;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;

/**
 * The guards of the {@code demand} rule, as the contract publishes them and as the engine evaluates them. Immutable.
 *
 * @param linkQueries self-contained SELECT queries that project {@code ?link}; they may still call NOW()
 * @param linkPlan the union of the other link queries than {@code backwardGuards}, without their threshold, or null if the rule holds back no link. A row
 *     is the link, the sort key that the threshold restricts, if any, the document that lists that key, if any,
 *     and the number of its guard, if that has certain links
 * @param backwardGuards null if there is none
 * @param topK null unless a link query has a threshold
 * @param certainLinks by seed, and by the number of a guard for the links of that guard
 * @param description the guards in the query's own variables and prefixes
 */
public record DemandRule(
        List<String> linkQueries,
        @Nullable QueryPlan linkPlan,
        @Nullable BackwardGuards backwardGuards,
        @Nullable TopK topK,
        Map<Node, CertainLinks> certainLinks,
        List<String> description) {
    /**
     * The guards whose link is the subject of one of their own patterns. {@code linkPlan} has the same columns as the rule's, and
     * each of its links is the subject of a triple with one of {@code linkPredicates}.
     */
    public record BackwardGuards(QueryPlan linkPlan, Set<Node> linkPredicates) {}

    /**
     * How to compute the threshold: it is column {@code keyColumn} of row {@code rowCount}, the last, of {@code leaderPlan}.
     */
    public record TopK(QueryPlan leaderPlan, int keyColumn, boolean isDescending, int rowCount) {}

    /** Returns these guards for the IRIs of one query. Requires a link plan. */
    public DemandRule bindPlaceholders(Placeholders placeholders) {
        Map<Node, CertainLinks> boundLinks = new LinkedHashMap<>();
        certainLinks.forEach((key, links) -> boundLinks.put(placeholders.bindNode(key), links));
        return new DemandRule(
                placeholders.bindTexts(linkQueries),
                requireNonNull(linkPlan).bindPlaceholders(placeholders),
                backwardGuards == null
                        ? null
                        : new BackwardGuards(
                                backwardGuards.linkPlan().bindPlaceholders(placeholders),
                                backwardGuards.linkPredicates()),
                topK == null
                        ? null
                        : new TopK(
                                topK.leaderPlan().bindPlaceholders(placeholders),
                                topK.keyColumn(),
                                topK.isDescending(),
                                topK.rowCount()),
                boundLinks,
                placeholders.bindTexts(description));
    }

    /** Returns the link queries of an execution in which NOW() is {@code nowEpochMillis}. */
    public List<String> formatLinkQueries(long nowEpochMillis) {
        return linkQueries.stream()
                .map(text -> SparqlWriter.substituteNow(text, nowEpochMillis))
                .toList();
    }
}
