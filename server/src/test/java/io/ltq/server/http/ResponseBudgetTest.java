package io.ltq.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.memory.MemoryAccount;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ResponseBudgetTest {
    private static final long MIB = 1 << 20;

    private final List<String> closedNames = new ArrayList<>();
    private long nowSeconds;
    private final ResponseBudget budget = new ResponseBudget(
            MemoryAccount.ofWorkingMemory("unsent", 0, 100 * MIB),
            MemoryAccount.ofWorkingMemory("rows", 0, 100 * MIB),
            () -> {},
            () -> Duration.ofSeconds(nowSeconds).toNanos());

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

    @Test
    void boundsDecodedRowsBeforeAnyReaderIsKnownToBeSlow() {
        AtomicInteger discardCount = new AtomicInteger();
        Object query = new Object();
        for (int index = 0; index < 1_000; index++) {
            ResponseBudget.Connection connection = openConnection("stalled", 0);
            connection.tryChargeObject(query, 10 * MIB);
            connection.chargeDecodedObjects(Map.of(new Object(), 10 * MIB), discardCount::incrementAndGet);
        }

        assertThat(closedNames).hasSize(1_000 - 10);
        assertThat(discardCount).hasValue(1_000 - 10);
    }

    @Test
    void measuresReaderOnlyFromFirstByte() {
        ResponseBudget.Connection connection = openConnection("waiting", 0);
        connection.tryChargeObject(new Object(), 90 * MIB);
        connection.setSamplingPaused(true);
        nowSeconds += 5;

        assertThat(openConnection("new", 0).tryChargeObject(new Object(), 20 * MIB))
                .isNull();
        connection.setSamplingPaused(false);
        assertThat(openConnection("new", 0).tryChargeObject(new Object(), 20 * MIB))
                .isNull();
        assertThat(closedNames).isEmpty();

        nowSeconds += 2;
        assertThat(openConnection("new", 0).tryChargeObject(new Object(), 20 * MIB))
                .isNotNull();
        assertThat(closedNames).containsExactly("waiting");
    }

    @Test
    void countsSharedDecodedTermOnce() {
        Object term = new Object();
        for (int index = 0; index < 1_000; index++) {
            openConnection("slow", 0).chargeDecodedObjects(Map.of(term, 60 * MIB), () -> {});
            nowSeconds++;
        }

        assertThat(closedNames).isEmpty();
    }

    @Test
    void closesSlowestReaderOfDecodedRows() {
        openConnection("fast", 10 * MIB).chargeDecodedObjects(Map.of(new Object(), 50 * MIB), () -> {});
        openConnection("slow", MIB / 16).chargeDecodedObjects(Map.of(new Object(), 30 * MIB), () -> {});
        nowSeconds += 2;

        openConnection("new", 0).chargeDecodedObjects(Map.of(new Object(), 40 * MIB), () -> {});

        assertThat(closedNames).containsExactly("slow");
    }

    @Test
    void releasesDecodedRowOnceItIsSent() {
        openConnection("first", 0)
                .chargeDecodedObjects(Map.of(new Object(), 60 * MIB), () -> {})
                .run();

        openConnection("second", 0).chargeDecodedObjects(Map.of(new Object(), 60 * MIB), () -> {});
        openConnection("third", 0).chargeDecodedObjects(Map.of(new Object(), 30 * MIB), () -> {});

        assertThat(closedNames).isEmpty();
    }

    @Test
    void servesLoneDecodedRowBeyondLimit() {
        openConnection("alone", 0).chargeDecodedObjects(Map.of(new Object(), 150 * MIB), () -> {});

        assertThat(closedNames).isEmpty();
    }

    @Test
    void servesLoneLargeResultBesideDecodedRows() {
        openConnection("earlier row", 0).chargeDecodedObjects(Map.of(new Object(), MIB), () -> {});
        assertThat(openConnection("download", MIB / 16).tryChargeObject(new Object(), 150 * MIB))
                .isNotNull();
        nowSeconds += 2;

        openConnection("later row", 0).chargeDecodedObjects(Map.of(new Object(), MIB), () -> {});

        assertThat(closedNames).isEmpty();
    }

    private ResponseBudget.Connection openConnection(String name, long bytesPerSecond) {
        return budget.openConnection(() -> nowSeconds * bytesPerSecond, () -> closedNames.add(name));
    }
}
