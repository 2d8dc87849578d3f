package io.ltq.bench.oracle;

import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.bench.oracle.ReachabilityClosure.ProfileScope;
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
        return required == null ? Set.of() : walkRequiredPath(documents).getReachedUrls();
    }

    /** Returns the entries of required documents that must end the query with an error. */
    public List<ManifestEntry> selectUnavailableEntries(List<ManifestEntry> entries, DocumentGraphs documents) {
        if (required == null) {
            return List.of();
        }
        ReachabilityClosure walk = walkRequiredPath(documents);
        return entries.stream()
                .filter(entry -> walk.getReachedUrls().contains(entry.url()))
                .filter(entry -> isUnavailable(entry, walk))
                .toList();
    }

    private static boolean isUnavailable(ManifestEntry entry, ReachabilityClosure walk) {
        if (entry.outcome() == Outcome.NOT_RDF
                || entry.outcome() == Outcome.DENIED
                || entry.reason() == Reason.BLOCKED_ADDRESS
                || entry.reason() == Reason.CREDENTIAL_WITHHELD) {
            return walk.isTermDocument(entry.url()) || walk.isExtendedProfile(entry.url());
        }
        return entry.reason() != null;
    }

    private ReachabilityClosure walkRequiredPath(DocumentGraphs documents) {
        Reachability path = new Reachability(Reachability.Rule.PATH, required, reachability.within());
        ProfileScope profileScope = switch (Objects.requireNonNull(reachability.rule())) {
            case SOLID, ALL -> ProfileScope.TRANSITIVE;
            case QUERY, DEMAND -> ProfileScope.EXTENDED;
            case PATH, MATCH, NONE -> ProfileScope.NONE;
        };
        return ReachabilityClosure.computeClosure(
                new TraversalScope(query, seeds, path, null), documents, profileScope);
    }
}
