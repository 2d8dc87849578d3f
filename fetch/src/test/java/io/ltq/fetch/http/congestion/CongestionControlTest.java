package io.ltq.fetch.http.congestion;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class CongestionControlTest {
    private final ConnectPacer pacer = new ConnectPacer();
    private final CongestionDetector detector = new CongestionDetector();

    @Test
    void limitsAttemptsWhileConnectTimesExceedTheShortest() {
        pacer.recordConnectTime(MILLISECONDS.toNanos(150));
        assertThat(pacer.getAttemptLimit(64, 0)).as("to a distant origin").isEqualTo(64);

        pacer.recordConnectTime(MILLISECONDS.toNanos(400));
        assertThat(pacer.getAttemptLimit(64, 0)).isEqualTo(3);
        assertThat(pacer.getAttemptLimit(0, 0)).isOne();

        pacer.recordConnectTime(MILLISECONDS.toNanos(160));
        assertThat(pacer.getAttemptLimit(64, 0)).isEqualTo(64);
    }

    @Test
    void sharesAttemptsBetweenOriginsWithoutStarvingAny() {
        assertThat(pacer.getAttemptLimit(100, 15)).isEqualTo(16);
        assertThat(pacer.getAttemptLimit(0, 5000)).isEqualTo(10);
    }

    @Test
    void reportsNoWidespreadBacklogThatOneOriginCanCause() {
        Set<String> origins = Set.of("a", "b", "c");
        PoolBacklog first = new PoolBacklog(origins, Set.of("a"), 100, 100);
        PoolBacklog second = new PoolBacklog(origins, Set.of("b"), 100, 100);
        PoolBacklog hanging = new PoolBacklog(origins, Set.of(), 0, 100);

        assertThat(PoolBacklog.isWidespread(List.of(first, second))).isTrue();
        assertThat(PoolBacklog.isWidespread(List.of(first, first, first))).isFalse();
        assertThat(PoolBacklog.isWidespread(List.of(first, second, hanging))).isFalse();
    }

    @Test
    void reportsCongestionOnlyWhileAllResponsesAreLate() {
        long nowNanos = SECONDS.toNanos(2);
        detector.recordResponse(0, nowNanos);
        assertThat(detector.isCongested(nowNanos)).as("after one slow response").isFalse();

        for (int count = 0; count < 100; count++) {
            detector.recordResponse(0, nowNanos);
        }
        assertThat(detector.isCongested(nowNanos)).isTrue();
        assertThat(detector.isCongested(nowNanos + SECONDS.toNanos(3)))
                .as("after 3 s without a response")
                .isFalse();

        detector.recordResponse(nowNanos, nowNanos);
        assertThat(detector.isCongested(nowNanos)).isFalse();
    }
}
