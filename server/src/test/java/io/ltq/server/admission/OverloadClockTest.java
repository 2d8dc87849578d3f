package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverloadClockTest {
    @ParameterizedTest
    @CsvSource({"0, 0", "40, 0", "80, 500", "4000, 990"})
    void countsOnlyTheShareOfASecondThatQueuesCost(int delayMillis, int expectedLostMillis) {
        OverloadClock clock = new OverloadClock();

        clock.recordInterval(1, delayMillis / 1e3);

        assertThat(Duration.ofNanos(clock.getLostNanos())).hasMillis(expectedLostMillis);
    }
}
