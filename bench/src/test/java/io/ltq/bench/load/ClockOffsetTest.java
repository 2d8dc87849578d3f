package io.ltq.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;

class ClockOffsetTest {
    private final ClockOffset offset = new ClockOffset();

    @Test
    void ignoresDelayedExchanges() {
        for (long second = 0; second < 60; second++) {
            addExchange(second, 200, second % 5 == 4 ? 2 : 900);
        }
        assertBounds(198, 202);
    }

    @Test
    void coversEveryOffsetOfAClockThatIsStepped() {
        for (long second = 0; second < 60; second++) {
            addExchange(second, second == 30 ? -150 : 40, 0);
        }
        assertBounds(-150, 40);
    }

    private void addExchange(long second, long offsetMillis, long oneWayMillis) {
        long requestMillis = 1_000 * second;
        offset.addExchange(
                requestMillis, requestMillis + oneWayMillis + offsetMillis, requestMillis + 2 * oneWayMillis);
    }

    private void assertBounds(long expectedMinMillis, long expectedMaxMillis) {
        LongSummaryStatistics bounds = new LongSummaryStatistics();
        offset.addBoundsTo(bounds);
        assertThat(bounds.getMin()).isEqualTo(expectedMinMillis);
        assertThat(bounds.getMax()).isEqualTo(expectedMaxMillis);
    }
}
