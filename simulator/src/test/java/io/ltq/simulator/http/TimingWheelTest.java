package io.ltq.simulator.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TimingWheelTest {
    @ParameterizedTest
    @CsvSource({"0, 1000", "20000, 20000", "20001, 21000", "9000500, 9001000"})
    void releasesOnceAtTheFirstTickNotBeforeTheDueTime(long dueMicros, long expectedReleaseMicros) {
        TimingWheel wheel = new TimingWheel(1_000, 0);
        List<Exchange> released = new ArrayList<>();
        wheel.scheduleExchange(new Exchange(null), dueMicros);
        wheel.scheduleExchange(new Exchange(null), dueMicros);

        wheel.releaseDueExchanges(expectedReleaseMicros - 1, released::add);
        assertThat(released).isEmpty();
        wheel.releaseDueExchanges(expectedReleaseMicros, released::add);
        assertThat(released).hasSize(2);
        wheel.releaseDueExchanges(60_000_000, released::add);
        assertThat(released).hasSize(2);
    }
}
