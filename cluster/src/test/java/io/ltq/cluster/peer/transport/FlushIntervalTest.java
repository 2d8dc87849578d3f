package io.ltq.cluster.peer.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlushIntervalTest {
    @ParameterizedTest
    @CsvSource({"2, 4, 7", "59, 4, 17", "59, 2, 17", "90, 4, 27", "900, 4, 37", "119, 8, 17", "239, 16, 17"})
    void delaysFlushToThePhaseOfAnIntervalThatGrowsWithThePeersPerCore(
            int peerCount, int coreCount, int expectedDelayMs) {
        assertThat(FlushInterval.getDelayNanos(peerCount, coreCount, MILLISECONDS.toNanos(67)))
                .isEqualTo(MILLISECONDS.toNanos(expectedDelayMs));
    }
}
