package io.ltq.bench.oracle;

import io.ltq.api.Reachability;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.jena.query.Query;
import org.jspecify.annotations.Nullable;

/**
 * Everything that determines which URLs a query reaches, apart from the documents.
 *
 * @param query with its parameters substituted
 * @param required the property path whose documents are reachable under any rule
 */
public record TraversalScope(
        Query query,
        List<String> seeds,
        Reachability reachability,
        @Nullable String required) {
    /** Under {@code demand}, returns what {@code query} reaches; {@link DemandedUrls} narrows that. */
    public Set<String> computeReachableUrls(DocumentGraphs documents) {
        return ReachabilityClosure.computeClosure(this, documents).getReachedUrls();
    }

    public Set<String> computeRequiredUrls(DocumentGraphs documents) {
        if (required == null) {
            return Set.of();
        }
        Reachability path = new Reachability(Reachability.Rule.PATH, required, reachability.within());
        boolean usesExtendedProfiles = switch (Objects.requireNonNull(reachability.rule())) {
            case QUERY, DEMAND, SOLID, ALL -> true;
            case PATH, MATCH, NONE -> false;
        };
        return ReachabilityClosure.computeClosure(
                        new TraversalScope(query, seeds, path, null), documents, usesExtendedProfiles)
                .getReachedUrls();
    }
}
