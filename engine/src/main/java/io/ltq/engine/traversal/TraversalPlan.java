package io.ltq.engine.traversal;

import io.ltq.engine.reachability.CompiledRule;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.traversal.frontier.FairShareFrontier;
import io.ltq.engine.traversal.frontier.FifoFrontier;
import io.ltq.engine.traversal.frontier.Frontier;
import io.ltq.engine.traversal.graph.DocumentTable;
import io.ltq.engine.traversal.refresh.QueryRefresh;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * What one query traverses, on whose behalf, and its value of NOW().
 *
 * @param startEpochMillis when this executor started the query
 * @param podKeys maps a URL to the URL prefix of its pod, in any letter case
 * @param refresh null unless the query reuses, retains or prefetches documents
 */
public record TraversalPlan(
        CompiledRule rule,
        int maxDocuments,
        LinkPriority linkPriority,
        FetchContext fetchContext,
        long nowEpochMillis,
        long startEpochMillis,
        int settleMs,
        UnaryOperator<String> podKeys,
        @Nullable QueryRefresh refresh) {
    Frontier createFrontier(DocumentTable documents) {
        return linkPriority == LinkPriority.FIFO
                ? new FifoFrontier(maxDocuments)
                : new FairShareFrontier(documents, maxDocuments, linkPriority == LinkPriority.RESULT_YIELD);
    }
}
