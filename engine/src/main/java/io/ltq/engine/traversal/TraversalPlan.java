package io.ltq.engine.traversal;

import io.ltq.engine.reachability.CompiledRule;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.traversal.frontier.FairShareFrontier;
import io.ltq.engine.traversal.frontier.FifoFrontier;
import io.ltq.engine.traversal.frontier.Frontier;
import io.ltq.engine.traversal.graph.DocumentTable;

/** What one query traverses, on whose behalf, and its value of NOW(). */
public record TraversalPlan(
        CompiledRule rule,
        int maxDocuments,
        LinkPriority linkPriority,
        FetchContext fetchContext,
        long nowEpochMillis) {
    Frontier createFrontier(DocumentTable documents) {
        return linkPriority == LinkPriority.FIFO
                ? new FifoFrontier(maxDocuments)
                : new FairShareFrontier(documents, maxDocuments, linkPriority == LinkPriority.RESULT_YIELD);
    }
}
