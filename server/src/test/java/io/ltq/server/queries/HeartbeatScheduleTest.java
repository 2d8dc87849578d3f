package io.ltq.server.queries;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeartbeatScheduleTest {
    @ParameterizedTest
    @CsvSource({"0, 400", "1, 400", "99, 400", "100, 500", "-1, 300"})
    void sendsHeartbeatOfSilentStreamAtLastSharedTickWithinInterval(long startMillis, long expectedMillis) {
        HeartbeatSchedule schedule = new HeartbeatSchedule(MILLISECONDS.toNanos(startMillis));
        long expectedNanos = MILLISECONDS.toNanos(expectedMillis);

        assertThat(schedule.tryStartHeartbeat(expectedNanos - 1, false)).isFalse();
        assertThat(schedule.tryStartHeartbeat(expectedNanos, false)).isTrue();
        assertThat(schedule.getDelayNanos(expectedNanos)).isEqualTo(MILLISECONDS.toNanos(400));
    }

    @Test
    void addsHeartbeatToOtherEventsFromHalfTheInterval() {
        HeartbeatSchedule schedule = new HeartbeatSchedule(0);

        assertThat(schedule.tryStartHeartbeat(MILLISECONDS.toNanos(199), true)).isFalse();
        assertThat(schedule.tryStartHeartbeat(MILLISECONDS.toNanos(200), true)).isTrue();
        assertThat(schedule.tryStartHeartbeat(MILLISECONDS.toNanos(400), false)).isFalse();
        assertThat(schedule.tryStartHeartbeat(MILLISECONDS.toNanos(600), false)).isTrue();
    }
}
