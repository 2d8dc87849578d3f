package io.ltq.cluster.peer.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlushIntervalTest {
    @ParameterizedTest
    @CsvSource({"2, 7", "59, 17", "90, 27", "900, 37"})
    void delaysFlushToThePhaseOfAnIntervalThatGrowsWithThePeers(int peerCount, int expectedDelayMs) {
        assertThat(FlushInterval.getDelayNanos(peerCount, MILLISECONDS.toNanos(67)))
                .isEqualTo(MILLISECONDS.toNanos(expectedDelayMs));
    }
}
