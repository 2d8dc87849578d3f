package io.ltq.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ResponseBudgetTest {
    private static final long MIB = 1 << 20;

    private final List<String> closedNames = new ArrayList<>();
    private long nowSeconds;
    private final ResponseBudget budget = new ResponseBudget(
            100 * MIB, () -> {}, () -> Duration.ofSeconds(nowSeconds).toNanos());

    @Test
    void countsSharedQueryOnce() {
        Object query = new Object();
        for (int index = 0; index < 20; index++) {
            assertThat(openConnection("slow", 0).tryChargeObject(query, 25 * MIB))
                    .isNotNull();
        }
        nowSeconds += 5;

        assertThat(openConnection("fast", 10 * MIB).tryChargeObject(new Object(), 50 * MIB))
                .isNotNull();
        assertThat(closedNames).isEmpty();
    }

    @Test
    void closesSlowReaderInsteadOfLargerFastOne() {
        openConnection("fast", 10 * MIB).tryChargeObject(new Object(), 50 * MIB);
        openConnection("slow", MIB / 16).tryChargeObject(new Object(), 30 * MIB);
        nowSeconds += 2;

        assertThat(openConnection("new", 0).tryChargeObject(new Object(), 40 * MIB))
                .isNotNull();
        assertThat(closedNames).containsExactly("slow");
    }

    @Test
    void refusesNewQueryWhileFastReadersFillTheBudget() {
        Runnable release = openConnection("fast", 10 * MIB).tryChargeObject(new Object(), 150 * MIB);
        nowSeconds += 2;
        ResponseBudget.Connection connection = openConnection("new", 0);

        assertThat(connection.tryChargeObject(new Object(), MIB)).isNull();
        assertThat(connection.tryChargeObject(new Object(), 1_000)).isNotNull();
        release.run();
        assertThat(connection.tryChargeObject(new Object(), 99 * MIB)).isNotNull();
        assertThat(closedNames).isEmpty();
    }

    @Test
    void closesConnectionWhoseUnsentBytesExceedTheBudget() {
        openConnection("fast", 10 * MIB).tryChargeObject(new Object(), 90 * MIB);

        openConnection("unsent", 0).chargeBytes(20 * MIB);

        assertThat(closedNames).containsExactly("unsent");
    }

    private ResponseBudget.Connection openConnection(String name, long bytesPerSecond) {
        return budget.openConnection(() -> nowSeconds * bytesPerSecond, () -> closedNames.add(name));
    }
}
