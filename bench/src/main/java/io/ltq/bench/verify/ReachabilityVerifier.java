package io.ltq.bench.verify;

import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Reachability;
import io.ltq.bench.oracle.DemandedUrls;
import io.ltq.bench.oracle.DocumentGraphs;
import io.ltq.bench.oracle.TraversalScope;
import java.util.HashSet;
import java.util.Set;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryException;

/** Compares the URLs of a manifest with those that its rule yields over the documents that it lists as read. */
record ReachabilityVerifier(Query query, Manifest manifest, DocumentGraphs documents, ViolationCollector collector) {
    /** {@code mayHaveBeenTakenOver} allows speculative entries also under link queries without a threshold. */
    void verifyUrls(boolean mayHaveBeenTakenOver) {
        TraversalScope scope =
                new TraversalScope(query, manifest.seeds(), manifest.reachability(), manifest.required());
        checkRequiredEntries(scope);
        Set<String> reachableUrls = scope.computeReachableUrls(documents);
        if (manifest.reachability().rule() != Reachability.Rule.DEMAND) {
            checkEntries(reachableUrls, reachableUrls);
            return;
        }
        try {
            DemandedUrls demand = new DemandedUrls(scope);
            Set<String> demandedUrls = demand.computeUrls(documents);
            checkEntries(reachableUrls, demandedUrls);
            boolean hasSpeculativeEntry = manifest.documents().stream().anyMatch(ReachabilityVerifier::isSpeculative);
            if (!demand.hasTopKStage() && !(mayHaveBeenTakenOver && hasSpeculativeEntry)) {
                checkLeastFixpoint(demand.computeLeastFixpoint(documents));
            }
        } catch (QueryException exception) {
            addViolation("the link queries cannot be evaluated: " + exception.getMessage());
        }
    }

    static boolean isSpeculative(ManifestEntry entry) {
        return Boolean.TRUE.equals(entry.speculative());
    }

    /** Under every rule but {@code demand}, each reachable URL is demanded. */
    private void checkEntries(Set<String> reachableUrls, Set<String> demandedUrls) {
        Set<String> listedUrls = new HashSet<>();
        for (ManifestEntry entry : manifest.documents()) {
            String url = entry.url();
            if (!listedUrls.add(url)) {
                addViolation(url + " is listed twice");
            } else if (!reachableUrls.contains(url)) {
                addViolation(url + " is listed but not reachable");
            } else if (entry.discoveredFrom() != null && !reachableUrls.contains(entry.discoveredFrom())) {
                addViolation("discoveredFrom is not reachable in " + entry);
            } else if (isSpeculative(entry) == demandedUrls.contains(url)) {
                addViolation(url
                        + (isSpeculative(entry)
                                ? " is demanded but speculative"
                                : " is neither demanded nor speculative"));
            }
        }
        demandedUrls.stream()
                .filter(url -> !listedUrls.contains(url))
                .forEach(url -> addViolation(url + " is reachable but not listed"));
    }

    private void checkRequiredEntries(TraversalScope scope) {
        scope.selectUnavailableEntries(manifest.documents(), documents)
                .forEach(entry -> collector.addViolation(
                        Check.LABEL, "the query has an answer although it lacks the required " + entry));
        Set<String> requiredUrls = scope.computeRequiredUrls(documents);
        manifest.documents().stream()
                .filter(entry -> ReuseVerifier.isReused(entry) && requiredUrls.contains(entry.url()))
                .forEach(entry -> collector.addViolation(Check.REUSE, "a required document was reused in " + entry));
    }

    private void checkLeastFixpoint(Set<String> fixpointUrls) {
        manifest.documents().stream()
                .filter(entry -> !fixpointUrls.contains(entry.url()))
                .forEach(entry -> addViolation(
                        entry.url() + " is outside the least fixpoint of link queries that have no threshold"));
    }

    private void addViolation(String detail) {
        collector.addViolation(Check.REACHABILITY, detail);
    }
}
