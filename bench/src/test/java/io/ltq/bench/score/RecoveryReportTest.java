package io.ltq.bench.score;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.ltq.bench.record.CounterSeries;
import io.ltq.bench.record.TimeRange;
import io.ltq.bench.score.RunScore.Disposition;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** 100 arrivals a second for 90 s, with a fault at 30 s and a return at 60 s. */
class RecoveryReportTest {
    private static final TimeRange MEASURED_RANGE = new TimeRange(0, 90_000);

    @Test
    void reportsRecoveryTimeAndQueriesWithoutAnEnd() {
        String report = formatReport(millis -> {
            if (millis >= 29_950 && millis < 30_000) {
                return createQuery(millis, 1_000, Disposition.UNFINISHED);
            }
            boolean isRefused = (millis >= 30_000 && millis <= 37_000) || millis % 500 == 0;
            return createQuery(millis, 4_000, isRefused ? Disposition.BUSY : Disposition.PARTIAL);
        });

        assertThat(report)
                .contains("| Before the fault | 3000 | 60 | 5 | 97.8 | 93.0 | - |")
                .contains("| After the fault | 3000 | 746 | 0 | 75.1 | 0.0 | 7.5 |")
                .contains("| After the return | 3000 | 60 | 0 | 98.0 | 98.0 | no dip |");
    }

    @Test
    void countsBacklogAsNoRecoveryAndReportsSecondDip() {
        String report = formatReport(millis ->
                createQuery(millis, millis >= 30_000 && millis <= 63_000 ? 8_001 : 4_000, Disposition.COMPLETE));

        assertThat(report)
                .contains("| After the fault | 3000 | 0 | 0 | 0.0 | 0.0 | never |")
                .contains("| After the return | 3000 | 0 | 0 | 90.0 | 0.0 | 3.0 |")
                .contains("ended within 8.0 s");
    }

    @Test
    void rejectsReturnBeforeTheFault() {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> RecoveryReport.formatReport(List.of(), MEASURED_RANGE, 30_000, 20_000L))
                .withMessageContaining("--return-at");
    }

    private static String formatReport(IntFunction<QueryScore> queryByArrivalMillis) {
        List<QueryScore> queries = IntStream.range(0, 9_000)
                .map(index -> 10 * index)
                .mapToObj(queryByArrivalMillis)
                .toList();
        return RecoveryReport.formatReport(queries, MEASURED_RANGE, 30_000, 60_000L)
                .replaceAll(" +", " ");
    }

    private static QueryScore createQuery(int arrivalMillis, int durationMillis, Disposition disposition) {
        return new QueryScore(
                new TimeRange(arrivalMillis, arrivalMillis + durationMillis),
                0,
                disposition,
                false,
                false,
                0,
                new CounterSeries(List.of()),
                Map.of(),
                Coverage.EMPTY,
                null,
                Map.of(),
                0);
    }
}
