package io.ltq.bench.score;

import static io.ltq.bench.ReferenceEngine.START_EPOCH_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.api.Reachability;
import io.ltq.bench.ReferenceEngine;
import io.ltq.bench.record.GeneratorRecord;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.record.RecordWriter;
import io.ltq.bench.record.RunRecord;
import io.ltq.bench.record.TimeRange;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldDescriptor;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two runs, an hour apart, of queries that arrive at seconds 0, 10 and 20. The fault comes at second 12. */
class PairedReportTest {
    private static final World WORLD = ReferenceEngine.createWorld();
    private static final QueryRecord QUERY = ReferenceEngine.recordQuery(WORLD, QueryShape.CELEBRITY);
    private static final long CONTROL_START = START_EPOCH_MILLIS - 3_600_000;
    private static final int REFUSED = -1;

    @TempDir
    Path directory;

    @Test
    void subtractsTimesOfSameQueryInControl() throws Exception {
        RunScorer control = writeRun(CONTROL_START, CONTROL_START, 9_000, 6_000, 5_000);
        RunScorer faulted = writeRun(START_EPOCH_MILLIS, START_EPOCH_MILLIS, 9_000, 7_500, REFUSED);

        assertThat(PairedReport.formatReport(faulted, control, START_EPOCH_MILLIS + 12_000)
                        .replaceAll(" +", " "))
                .contains("| Arrived 0-10 s after it | 1 | 0 / 1 | 1 / 0 | 0 / 0 |")
                .containsPattern("Ended before it \\| 1 \\|.*\\| 0.00 / 0.00 / 0.00 \\|\n")
                .containsPattern("Running at it \\| 1 \\|.*\\| 1.50 / 1.50 / 1.50 \\|\n");
    }

    @Test
    void refusesRunsWhosePodsFailedDifferently() throws Exception {
        RunScorer control = writeRun(CONTROL_START, 0, 5_000);
        RunScorer faulted = writeRun(START_EPOCH_MILLIS, 0, 5_000);

        assertThatThrownBy(() -> PairedReport.formatReport(faulted, control, START_EPOCH_MILLIS))
                .hasMessageContaining("--failure-origin");
    }

    @Test
    void failureOriginRepeatsFailingPods() {
        World earlier = new World(WORLD.getSettings().withFailureOrigin(CONTROL_START), WORLD.getLayout());
        World later = new World(WORLD.getSettings().withFailureOrigin(START_EPOCH_MILLIS + 7), WORLD.getLayout());

        assertThat(IntStream.range(0, 1_000).mapToObj(pod -> later.getHealth(pod, START_EPOCH_MILLIS + 30_007)))
                .isEqualTo(IntStream.range(0, 1_000)
                        .mapToObj(pod -> earlier.getHealth(pod, CONTROL_START + 30_000))
                        .toList());
    }

    private RunScorer writeRun(long startEpochMillis, long failureOriginEpochMillis, int... endMillis)
            throws Exception {
        Path runDirectory = directory.resolve(Long.toString(startEpochMillis));
        try (RecordWriter writer = new RecordWriter(runDirectory, 0)) {
            for (int index = 0; index < endMillis.length; index++) {
                writer.writeQueryRecord(createQuery(startEpochMillis + index * 10_000L, endMillis[index]));
            }
            writer.writeGeneratorRecord(new GeneratorRecord(
                    new WorldDescriptor(
                            WORLD.getSettings().withFailureOrigin(failureOriginEpochMillis), WORLD.getLayout()),
                    new TimeRange(startEpochMillis, startEpochMillis + 30_000),
                    0.1,
                    1,
                    0,
                    1,
                    Map.of(),
                    null,
                    null,
                    Reachability.Rule.QUERY,
                    List.of(),
                    writer.getQueryCount(),
                    null,
                    null));
        }
        return RunScorer.readRun(RunRecord.openDirectory(runDirectory), Integer.MAX_VALUE);
    }

    private static QueryRecord createQuery(long arrivalEpochMillis, int endMillis) {
        return ReferenceEngine.editRecord(QUERY, record -> {
            record.withObject("/submission").put("scheduledEpochMillis", arrivalEpochMillis);
            record.withObject("/events/" + (QUERY.events().size() - 1)).put("millis", endMillis);
            if (endMillis == REFUSED) {
                record.putArray("events");
                record.remove("manifest");
                record.putObject("failure")
                        .put("type", "error")
                        .put("code", "busy")
                        .put("detail", "overloaded");
            }
        });
    }
}
