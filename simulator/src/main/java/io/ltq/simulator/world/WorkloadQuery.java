package io.ltq.simulator.world;

import io.ltq.api.QueryRequest;

/**
 * One query of the workload.
 *
 * @param viewer the user whose token accompanies the query
 * @param seed the IRI at which traversal starts
 */
public record WorkloadQuery(QueryShape shape, int viewer, String sparql, String seed) {
    /** Returns the request with default seeds, rule and budgets. */
    public QueryRequest toRequest() {
        return QueryRequest.newBuilder(sparql)
                .setParameters(shape.createParameters())
                .build();
    }
}
