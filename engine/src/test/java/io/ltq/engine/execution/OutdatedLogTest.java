package io.ltq.engine.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.ltq.api.Completeness;
import io.ltq.api.ManifestEntry;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.record.QueryHeader;
import io.ltq.engine.record.RecordReader;
import io.ltq.engine.record.RecordWriter;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Resumes logs whose rows and pins were written under another request, as if an earlier release had read it so. */
class OutdatedLogTest {
    private static final String NAMES_QUERY = "SELECT ?name { <me> :follows ?f . ?f :name ?name }";

    private final Simulation simulation = new Simulation();
    private final SimulatedWeb web = simulation.getWeb();

    OutdatedLogTest() {
        web.putTurtle("me", "<me> :follows <fast>, <slow> .");
        web.putTurtle("fast", "<fast> :name 'Fast', 'Quick' .");
        web.putTurtle("slow", "<slow> :name 'Slow' .");
        web.setDelayMillis(path -> path.equals("slow") ? 9_500 : 10);
    }

    @ParameterizedTest
    @ValueSource(bytes = {1, 2, 3})
    void endsPartialBecausePinsMayLackLinks(byte version) {
        QueryRequest.Builder request = Simulation.createRequest(NAMES_QUERY);

        QueryHandle query = resumeOutdatedLog(version, request, request, false);

        assertThat(listNames(query)).containsExactlyInAnyOrder("Fast", "Quick", "Slow");
        assertThat(Simulation.getEnd(query).status()).isEqualTo(Completeness.PARTIAL);
        assertThat(Simulation.getEnd(query).hints()).singleElement().asString().contains("earlier release");
    }

    @Test
    void endsCompleteIfTheRuleFollowsNoLink() {
        QueryRequest.Builder request = createSeedRequest(NAMES_QUERY, "me", "fast", "slow");

        QueryHandle query = resumeOutdatedLog((byte) 2, request, request, false);

        assertThat(Simulation.getEnd(query).status()).isEqualTo(Completeness.COMPLETE);
    }

    @Test
    void keepsPinnedDocumentsThatTheRuleNoLongerReaches() {
        QueryHandle query = resumeOutdatedLog(
                (byte) 1, Simulation.createRequest(NAMES_QUERY), createSeedRequest(NAMES_QUERY, "me"), false);

        assertThat(listNames(query)).containsExactlyInAnyOrder("Fast", "Quick");
        assertThat(Simulation.summarizeManifest(query)).isEqualTo(Map.of("me", "read", "fast", "read"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT (UCASE(?n) AS ?name) { <me> :follows ?f . ?f :name ?n } ORDER BY ?name",
                "SELECT (UCASE(?n) AS ?name) { <me> :follows ?f . ?f :name ?n } LIMIT 3",
                NAMES_QUERY + " ORDER BY DESC(?name)"
            })
    void failsWithoutNewRowsIfLoggedRowsAreContradicted(String correctedQuery) {
        QueryHandle query = resumeOutdatedLog(
                (byte) 2,
                Simulation.createRequest(NAMES_QUERY + (correctedQuery.contains("ORDER") ? " ORDER BY ?name" : "")),
                Simulation.createRequest(correctedQuery),
                false);

        assertThat(listNames(query)).containsExactlyInAnyOrder("Fast", "Quick");
        assertThat(query.getTerminalEvent())
                .isInstanceOfSatisfying(
                        QueryEvent.Failure.class,
                        failure -> assertThat(failure.detail()).contains("earlier release"));
    }

    @Test
    void resumesQueryWhoseCredentialHadNoOwner() {
        QueryRequest.Builder request = Simulation.createRequest(NAMES_QUERY);

        QueryHandle query = resumeOutdatedLog((byte) 1, request, request, true);

        assertThat(query.getRowCount()).isEqualTo(3);
        assertThat(query.isOwnedBy("credential hash")).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"STRLEN(?name), true", "STRLEN(?name) + 1, false"})
    void matchesHiddenSortKeysByValue(String correctedKey, boolean isSameValue) {
        String paddedKey = "STRDT(CONCAT('0', STR(STRLEN(?name))), DATATYPE(1))";

        QueryHandle query = resumeOutdatedLog(
                (byte) 2,
                Simulation.createRequest(NAMES_QUERY + " ORDER BY (" + paddedKey + ")"),
                Simulation.createRequest(NAMES_QUERY + " ORDER BY (" + correctedKey + ")"),
                false);

        assertThat(query.getTerminalEvent())
                .isInstanceOf(isSameValue ? QueryEvent.End.class : QueryEvent.Failure.class);
        assertThat(query.getRowCount()).isEqualTo(isSameValue ? 3 : 2);
    }

    @Test
    void namesSupplierOfPinnedDocumentsThatTheRuleNoLongerReaches() {
        web.putTurtle("me", "<me> :follows <list#it>, <slow> .");
        web.putTurtle("list", "<list#it> :follows <fast> .");
        String text = "SELECT ?name { <me> :follows+ ?f . ?f :name ?name }";

        QueryHandle query =
                resumeOutdatedLog((byte) 2, Simulation.createRequest(text), createSeedRequest(text, "me"), false);

        assertThat(query.iterateManifest())
                .toIterable()
                .extracting(ManifestEntry::url, ManifestEntry::discoveredFrom)
                .containsExactly(
                        tuple(SimulatedWeb.ORIGIN + "me", null),
                        tuple(SimulatedWeb.ORIGIN + "list", SimulatedWeb.ORIGIN + "me"),
                        tuple(SimulatedWeb.ORIGIN + "fast", SimulatedWeb.ORIGIN + "list"));
    }

    private static QueryRequest.Builder createSeedRequest(String query, String... paths) {
        return Simulation.createRequest(query)
                .setSeeds(
                        List.of(paths).stream().map(SimulatedWeb.ORIGIN::concat).toList())
                .setReachability(Reachability.ofRule(Reachability.Rule.NONE));
    }

    private static List<String> listNames(QueryHandle query) {
        return IntStream.range(0, query.getRowCount())
                .mapToObj(offset -> query.getRow(offset).bindings().get("name").value())
                .toList();
    }

    private QueryHandle resumeOutdatedLog(
            byte version, QueryRequest.Builder executed, QueryRequest.Builder logged, boolean hasPodCredential) {
        SimulatedLog log = simulation.createLog();
        QueryHandle interrupted = simulation.startQuery(executed, log);
        simulation.getScheduler().advanceMillis(1_000);
        interrupted.abandonQuery();
        simulation.awaitResult(interrupted.getStopFuture());

        List<byte[]> records = new ArrayList<>(log.getRecords());
        QueryHeader header = RecordReader.readRecords(records).header();
        RecordWriter writer = new RecordWriter(new TermDictionary());
        writer.writeRequest(new QueryHeader(
                null, logged.build(), hasPodCredential, header.accepted(), header.acceptedAtMillis(), "", null));
        records.set(0, writer.takeRecord());
        records.forEach(record -> record[0] = version);

        Caller caller = new Caller(hasPodCredential ? "credential hash" : null, null);
        QueryHandle query =
                simulation.awaitResult(simulation.getEngine().resumeQuery(records, caller, log.createSuccessor()));
        simulation.awaitResult(query.getStopFuture());
        return query;
    }
}
