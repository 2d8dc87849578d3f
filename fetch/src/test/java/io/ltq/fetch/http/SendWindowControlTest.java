package io.ltq.fetch.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SendWindowControlTest {
    private final SendWindow window = new SendWindow();

    @ParameterizedTest
    @ValueSource(ints = {500, 5000, 40_000})
    void holdsWhatSlowServerReadsInTheTargetTime(int requestsPerSecond) {
        runRoundTrips(20, size -> 1000L * size / requestsPerSecond);

        assertThat(1000L * window.getSize() / requestsPerSecond).isBetween(95L, 105L);
    }

    @Test
    void doublesInEachRoundTripAfterPause() {
        window.recordLateRequest(1024);
        runRoundTrips(1, size -> 700);
        assertThat(window.getSize()).isEqualTo(512);

        runRoundTrips(4, size -> 20);
        assertThat(window.getSize()).isEqualTo(SendWindow.MAX_SIZE);
    }

    @Test
    void doesNotLimitDistantServer() {
        SendWindow distant = new SendWindow();
        distant.recordRoundTrip(MILLISECONDS.toNanos(2000));
        distant.recordConfirmation(MILLISECONDS.toNanos(4000));

        assertThat(distant.getSize()).isEqualTo(SendWindow.MAX_SIZE);
    }

    @Test
    void recoversFromDelayThatIsNoQueue() {
        runRoundTrips(20, size -> 300);
        assertThat(window.getSize()).isEqualTo(SendWindow.MIN_SIZE);
        window.setTcpRoundTripNanos(MILLISECONDS.toNanos(300));
        runRoundTrips(30, size -> 300);
        assertThat(window.getSize()).isEqualTo(SendWindow.MAX_SIZE);

        // Behind a TCP proxy, the kernel does not see the delay.
        window.setTcpRoundTripNanos(0);
        runRoundTrips(20, size -> 300);
        window.setBacklogNanos(MILLISECONDS.toNanos(4000));
        runRoundTrips(30, size -> 300);
        assertThat(window.getSize()).isEqualTo(SendWindow.MAX_SIZE);
    }

    private void runRoundTrips(int count, IntToLongFunction delayMsBySize) {
        window.recordRoundTrip(0);
        for (int round = 0; round < count; round++) {
            int size = window.getSize();
            for (int index = 0; index < size; index++) {
                window.recordConfirmation(MILLISECONDS.toNanos(delayMsBySize.applyAsLong(size)));
            }
        }
    }
}
