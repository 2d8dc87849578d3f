package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.fetch.BacklogExtent;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StartingQueriesTest {
    private final StartingQueries queries = new StartingQueries(2);

    @Test
    void controllerRefusesBeyondTheLimitUntilAPermitIsReleased() {
        Machine machine = Machine.ofProcess().withCoreCount(2);
        LoadSources sources = new LoadSources(
                List.of(machine.sampler()),
                Map.of(),
                Map::of,
                () -> 0,
                () -> 0,
                () -> BacklogExtent.NONE,
                () -> 0,
                () -> 0);
        try (AdmissionController admission = new AdmissionController(sources, 1, machine)) {
            // Without samples, the load of the test's machine causes no refusal.
            machine.sampler().shutdownNow();
            List<AdmissionController.Permit> permits = IntStream.range(0, 32)
                    .mapToObj(index -> admission.admitQuery(createSubmission(index)))
                    .toList();

            assertThatThrownBy(() -> admission.admitQuery(createSubmission(32)))
                    .isInstanceOfSatisfying(
                            LtqException.class,
                            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.BUSY));
            assertThat(admission.getRefusalCount(Refusal.COLD_START)).isOne();
            permits.get(0).releaseUnused();
            assertThat(admission.admitQuery(createSubmission(32)).getUser()).isEqualTo("user-32");
        }
    }

    @ParameterizedTest
    @CsvSource({"10,537", "1000,52"})
    void raisesLimitMoreAfterFastStarts(int startMillis, int expectedLimit) {
        IntStream.range(0, 1_010).forEach(index -> queries.recordAcceptance(Duration.ofMillis(startMillis)));

        assertThat(addQueriesUntilRefusal(index -> "user-" + index)).isEqualTo(expectedLimit);
    }

    @Test
    void admitsOtherUsersWhileOneFillsTheLimit() {
        assertThat(addQueriesUntilRefusal(index -> "greedy")).isEqualTo(32);
        assertThat(addQueriesUntilRefusal(index -> "user-" + index)).isEqualTo(31);
    }

    private int addQueriesUntilRefusal(IntFunction<String> users) {
        int count = 0;
        while (queries.hasRoom(users.apply(count))) {
            queries.addQuery(users.apply(count++));
        }
        return count;
    }

    private static Submission createSubmission(int index) {
        return new Submission("user-" + index, index, 100, 1_000);
    }
}
