package io.ltq.fetch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.fetch.PermitGrant;
import io.ltq.fetch.SendAuthority;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PermitLimiterTest {
    private static final PermitGrant GRANT = new PermitGrant(SendAuthority.POD_PERMIT_COUNT, 7);
    private static final long LATER_NANOS = 60 * SendAuthority.WINDOW_NANOS;

    private final PermitLimiter limiter = new PermitLimiter(SendAuthority.POD_PERMIT_COUNT);

    @BeforeEach
    void sendUnansweredRequests() {
        for (int index = 0; index < GRANT.maxInTransitCount(); index++) {
            sendUnansweredRequest();
        }
    }

    @Test
    void allowsNoProbeWhileServerHasReadNothing() {
        assertThat(limiter.getFreeCount(GRANT, LATER_NANOS)).isNotPositive();
    }

    @Test
    void allowsOneProbePerRequestThatServerHasRead() {
        limiter.recordUnansweredRead();
        sendUnansweredRequest();
        assertThat(limiter.getFreeCount(GRANT, LATER_NANOS)).isNotPositive();

        limiter.recordUnansweredRead();
        assertThat(limiter.getFreeCount(GRANT, LATER_NANOS)).isOne();
    }

    private void sendUnansweredRequest() {
        limiter.reservePermit();
        assertThat(limiter.tryUseReservation(GRANT, 0)).isTrue();
        limiter.recordUnanswered();
    }
}
