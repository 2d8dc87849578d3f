package io.ltq.cluster.peer.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlushIntervalTest {
    @ParameterizedTest
    @CsvSource({"2, 7", "45, 2", "90, 17", "900, 7"})
    void delaysFlushToNextMultipleOfIntervalThatGrowsWithThePeers(int peerCount, int expectedDelayMs) {
        assertThat(FlushInterval.getDelayNanos(peerCount, MILLISECONDS.toNanos(43)))
                .isEqualTo(MILLISECONDS.toNanos(expectedDelayMs));
    }
}
