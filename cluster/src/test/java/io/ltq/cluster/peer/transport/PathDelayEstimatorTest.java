package io.ltq.cluster.peer.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PathDelayEstimatorTest {
    private final PathDelayEstimator estimator = new PathDelayEstimator();
    private long nowNanos;

    @ParameterizedTest
    @ValueSource(longs = {0, -5_000_000_000L, Long.MAX_VALUE})
    void reportsOnlyTheExcessOverTheIdleTransitTimeAndAdaptsToALongerRoute(long clockOffsetNanos) {
        assertThat(measureDelayMillis(10, 40, clockOffsetNanos)).isZero();
        assertThat(measureDelayMillis(1, 70, clockOffsetNanos)).isBetween(28L, 30L);
        assertThat(measureDelayMillis(1, 40, clockOffsetNanos)).isZero();
        assertThat(measureDelayMillis(40, 70, clockOffsetNanos)).isZero();
    }

    private long measureDelayMillis(int durationSeconds, int transitMillis, long clockOffsetNanos) {
        for (int batch = 0; batch < 50 * durationSeconds; batch++) {
            nowNanos += MILLISECONDS.toNanos(20);
            estimator.recordBatch(nowNanos + clockOffsetNanos - MILLISECONDS.toNanos(transitMillis), nowNanos);
        }
        return NANOSECONDS.toMillis(estimator.getDelayNanos());
    }
}
