package io.ltq.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.bench.verify.AnswerVerifier;
import io.ltq.bench.verify.DocumentSource;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.rdf.ResponseLinks;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks an ended query with the checker of {@code ltq verify}, which shares no code with the engine. */
final class AnswerAssertions {
    private AnswerAssertions() {}

    static void assertVerified(QueryHandle query, SimulatedWeb web) {
        QueryEvent.End end = Simulation.getEnd(query);
        List<ManifestEntry> entries = new ArrayList<>();
        query.iterateManifest().forEachRemaining(entries::add);
        Manifest manifest = query.createManifest(end, entries);
        List<QueryEvent> events = new ArrayList<>(Simulation.listRows(query));
        events.add(end);
        DocumentSource servedBodies = entry -> Stream.of(web.getServedVersion(entry))
                .map(response -> new DocumentSource.Body(
                        response.contentType().lines().findFirst().orElseThrow(),
                        response.body(),
                        null,
                        ResponseLinks.findNextPage(response.contentType())));

        assertThat(AnswerVerifier.verifyAnswer(manifest, events, servedBodies)).isEmpty();
        assertThat(end.counts()).containsOnlyKeys(Outcome.values());
        assertThat(entries.size() - end.counts().get(Outcome.SKIPPED))
                .isLessThanOrEqualTo(query.getRequest().maxDocuments());
        assertThat(entries)
                .filteredOn(entry -> entry.speculative() != null && entry.reason() != null)
                .hasSize(end.speculativeCount());
        assertOnlySeedsLackDiscoveredFrom(manifest);
        assertFinalOrderEqualsRanks(query);
    }

    private static void assertOnlySeedsLackDiscoveredFrom(Manifest manifest) {
        Set<String> seedUrls =
                manifest.seeds().stream().map(seed -> seed.split("#", 2)[0]).collect(Collectors.toSet());
        assertThat(manifest.documents())
                .allMatch(entry -> seedUrls.contains(entry.url()) == (entry.discoveredFrom() == null));
    }

    private static void assertFinalOrderEqualsRanks(QueryHandle query) {
        List<Integer> offsets = new ArrayList<>();
        Simulation.listRows(query).forEach(row -> offsets.add(row.rank(), row.offset()));
        assertThat(query.getOffsetsInFinalOrder())
                .isEqualTo(offsets.stream().mapToInt(Integer::intValue).toArray());
    }
}
