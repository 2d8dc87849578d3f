package io.ltq.bench.score;

import static io.ltq.bench.ReferenceEngine.END_MILLIS;
import static io.ltq.bench.ReferenceEngine.START_EPOCH_MILLIS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.QueryEvent;
import io.ltq.api.Reachability;
import io.ltq.bench.ReferenceEngine;
import io.ltq.bench.record.Counter;
import io.ltq.bench.record.CounterSeries;
import io.ltq.bench.record.GeneratorRecord;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.record.RecordWriter;
import io.ltq.bench.record.RunRecord;
import io.ltq.bench.record.TimeRange;
import io.ltq.bench.tail.LateQuery;
import io.ltq.bench.tail.TailReport;
import io.ltq.bench.verify.RunVerifier;
import io.ltq.simulator.record.SimulatorReport;
import io.ltq.simulator.record.Stall;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scores a run of 10 s with two generators: one query that reads six documents, and one refused as busy. */
class RunScorerTest {
    private static final World WORLD = ReferenceEngine.createWorld();
    private static final QueryRecord ANSWERED = ReferenceEngine.recordQuery(WORLD, QueryShape.CELEBRITY);
    private static final QueryRecord REFUSED = new QueryRecord(
            ANSWERED.submission(),
            List.of(new QueryRecord.Attempt("http://engine.test", "/v1/queries", 2, 7, 429, false)),
            List.of(),
            new int[0],
            new QueryEvent.Failure(ErrorCode.BUSY, "overloaded"),
            null,
            null);

    private static final SimulatorReport.ProcessLoad SIMULATOR_LOAD = new SimulatorReport.ProcessLoad(
            10_000,
            0,
            0,
            1,
            2,
            900,
            0,
            List.of(new Stall(START_EPOCH_MILLIS - 1_000, 900), new Stall(START_EPOCH_MILLIS + 1_000, 250)));

    @TempDir
    private Path directory;

    private long loadMillis = 10_000;

    @BeforeEach
    void writeFirstGenerator() throws IOException {
        writeGenerator(
                0,
                ANSWERED,
                Map.of(
                        // The second node restarts, which resets its counter.
                        Counter.NODE_CPU_MICROS,
                        List.of(createSeries(1_000, 1_100, 1_200, 9_000), createSeries(500, 700, 80)),
                        Counter.COORDINATOR_CPU_MICROS,
                        List.of(createSeries(0, 60, 120)),
                        Counter.SIMULATOR_BUSIEST_LOOP_CPU_MICROS,
                        List.of(createSeries(0, 4, 4)),
                        Counter.POD_REQUESTS,
                        List.of(createSeries(0, 4, 4)),
                        Counter.POD_DOCUMENT_RESPONSES,
                        List.of(createSeries(0, 3, 3))));
    }

    @Test
    void rejectsRunWithEmptiedQueryFile() throws IOException {
        writeGenerator(1, REFUSED, Map.of());
        Files.write(directory.resolve("machine1/1.queries.ndjson.gz"), new byte[0]);

        assertThatThrownBy(() -> RunVerifier.verifyRun(RunRecord.openDirectory(directory)))
                .hasMessageContaining("recorded 2 queries, but their files hold 1");
    }

    @Test
    void reportsErasedPodRecordsAndUnrequestedCancellation() throws IOException, InterruptedException {
        Files.delete(directory.resolve("machine0/0.queries.ndjson.gz"));
        QueryEvent end = Json.decodeValue("""
                {"type":"end","status":"partial","counts":{"skipped":1},"reasons":{"cancelled":1}}""".getBytes(UTF_8), QueryEvent.class);
        List<QueryRecord.TimedEvent> events = List.of(ANSWERED.events().get(0), new QueryRecord.TimedEvent(9, end));
        loadMillis = 20_000;
        writeGenerator(
                0,
                new QueryRecord(ANSWERED.submission(), ANSWERED.attempts(), events, new int[0], null, null, null),
                Map.of());
        writeGenerator(1, REFUSED, Map.of());

        assertThat(RunVerifier.verifyRun(RunRecord.openDirectory(directory)).formatReport())
                .contains("not by its client", "covers 10000 of 20000 ms", "VIOLATED");
    }

    @Test
    void mergesGeneratorsIntoOneScore() throws Exception {
        writeGenerator(1, REFUSED, Map.of());
        RunScorer scorer = RunScorer.readRun(RunRecord.openDirectory(directory), Integer.MAX_VALUE);
        RunScore score = scorer.computeScore(null);

        assertThat(score.load().achievedRate()).isEqualTo(0.1);
        assertThat(score.load().busyReplyMillis().max()).isEqualTo(7);
        assertThat(score.cpu().microsPerDocument()).isCloseTo(100, within(1e-9));
        assertThat(score.pods().requestsPerQuery()).isCloseTo(4, within(1e-9));
        assertThat(score.pods().cacheHitShare()).isCloseTo(0.5, within(1e-9));
        assertThat(ScoreReport.formatReport(score))
                .containsPattern("FAIL busy replies, % +50.000")
                .containsPattern("ok +coverage, % +100.000")
                .contains("OUTSIDE BOUNDS");
        assertThat(scorer.formatTimeline())
                .startsWith("second,arrivals,busy,")
                .contains("\n0,2,1,")
                .hasLineCount(7);
    }

    @Test
    void scoresQueriesRunningAtFaultSeparately() throws Exception {
        writeGenerator(1, REFUSED, Map.of());
        RunScore score = RunScorer.readRun(RunRecord.openDirectory(directory), Integer.MAX_VALUE)
                .computeScore(START_EPOCH_MILLIS + 100);

        assertThat(score.getRatio(Milestone.END).count()).isZero();
        assertThat(score.fault().runningCount()).isEqualTo(1);
    }

    @Test
    void listsSlowestQueriesWithTheirFloors() throws Exception {
        writeGenerator(1, REFUSED, Map.of());
        int floorMillis =
                FloorModel.computeFloor(WORLD, ANSWERED.submission()).millis().get(Milestone.END);

        String report = RunScorer.readRun(RunRecord.openDirectory(directory), Integer.MAX_VALUE)
                .formatSlowestQueries(5);

        assertThat(report.lines().filter(line -> line.contains("celebrity")))
                .hasSize(3)
                .allMatch(line -> line.contains(" " + END_MILLIS + "/" + floorMillis + " "));
    }

    @Test
    void voidsRunWhoseGeneratorPausedAmongMeasuredQueries() throws Exception {
        writeGenerator(1, REFUSED, Map.of(), new Stall(START_EPOCH_MILLIS + 3_000, 251));

        RunScore score = RunScorer.readRun(RunRecord.openDirectory(directory), Integer.MAX_VALUE)
                .computeScore(null);

        assertThat(score.pauses())
                .containsExactly(
                        new RunScore.Pause("generator 1", 3_000, 251),
                        new RunScore.Pause("simulator http://pods.test:9000", 1_000, 250));
        assertThat(ScoreReport.formatReport(score)).contains("251 ms from second 3.0: generator 1", "VOID");
    }

    @Test
    void namesMachinesAndPodsOfLateQueries() throws Exception {
        writeGenerator(1, REFUSED, Map.of());
        List<LateQuery.Step> path = List.of(
                new LateQuery.Step("profile", "profile", 5, "pods-a", "10.0.0.1", 600, 20, 700, 10, 8),
                new LateQuery.Step("post", "post", 6, "pods-b", "10.0.0.2", 0, 40, 800, 0, 0));
        LateQuery.writeFile(
                directory, 0, List.of(new LateQuery("q1", "node-3", Milestone.END, 280, 400, 850, 1_000, path)));
        RunRecord run = RunRecord.openDirectory(directory);

        String report = TailReport.formatReport(
                RunScorer.readRun(run, Integer.MAX_VALUE).getMeasuredQueries(),
                LateQuery.readFiles(directory),
                run.getMeasuredRange());

        assertThat(report)
                .contains(
                        "Late by end: 1 of 1 queries",
                        "http://engine.test: 1 of 1",
                        "mean 720 ms: 450 for the pod limit, 150 for permits held until the response, 120 for all else",
                        "1 if permits counted from arrival, 0 without any collision",
                        "u5 100%",
                        "node-3 100%",
                        "10.0.0.2 80%, 10.0.0.1 20%",
                        "pods-b 80%");
    }

    @Test
    void rejectsRunWithMissingGenerator() {
        assertThatThrownBy(() -> RunRecord.openDirectory(directory))
                .hasMessageContaining("expected the records of 2 generators");
    }

    private void writeGenerator(
            int index, QueryRecord query, Map<Counter, List<CounterSeries>> counters, Stall... stalls)
            throws IOException {
        try (RecordWriter writer = new RecordWriter(directory.resolve("machine" + index), index)) {
            writer.writeQueryRecord(query);
            writer.writeGeneratorRecord(new GeneratorRecord(
                    WORLD.getDescriptor(),
                    new TimeRange(START_EPOCH_MILLIS, START_EPOCH_MILLIS + 10_000),
                    0.2,
                    1,
                    index,
                    2,
                    counters,
                    new SimulatorReport(4, Map.of(), Map.of(), 4, 0, List.of(), Map.of(), List.of(SIMULATOR_LOAD)),
                    null,
                    Reachability.Rule.QUERY,
                    List.of(stalls),
                    writer.getQueryCount(),
                    loadMillis,
                    null));
        }
    }

    /** Returns samples 5 s apart. */
    private static CounterSeries createSeries(long... values) {
        return new CounterSeries(IntStream.range(0, values.length)
                .mapToObj(index -> new CounterSeries.Sample(START_EPOCH_MILLIS + index * 5_000L, values[index]))
                .toList());
    }
}
