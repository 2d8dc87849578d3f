package io.ltq.cluster.peer.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FlushIntervalTest {
    @ParameterizedTest
    @CsvSource({"20, 59, 1000, 0", "20, 5, 50000, 7", "20, 59, 50000, 17", "5, 5, 50000, 2", "0, 59, 50000, 0"})
    void delaysFlushToNextMultipleOfIntervalOnlyUnderLoad(
            int maxIntervalMs, int connectionCount, int messagesPerSecond, int expectedDelayMs) {
        FlushInterval interval = new FlushInterval(Duration.ofMillis(maxIntervalMs));
        interval.recordMessages(messagesPerSecond);
        interval.updateRate(connectionCount, SECONDS.toNanos(1));

        assertThat(interval.getDelayNanos(MILLISECONDS.toNanos(43))).isEqualTo(MILLISECONDS.toNanos(expectedDelayMs));
    }
}
