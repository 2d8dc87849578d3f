package io.ltq.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchSession;
import io.ltq.server.admission.OverloadCompensator;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class OverloadCompensatorTest {
    @Test
    void reportsOverloadSinceTheSessionOpenedHoweverLongItLasts() {
        AtomicLong overloadNanos = new AtomicLong(500);
        FetchContext context = new FetchContext("alice", null, 0, 100, 1, 0);
        try (FetchSession session = new OverloadCompensator(new FakePods(), overloadNanos::get)
                .openSession(context, (requestId, result) -> {})) {
            overloadNanos.addAndGet(30);
            assertThat(session.getFaultDelayNanos()).isEqualTo(30);
            overloadNanos.addAndGet(1_000);
            assertThat(session.getFaultDelayNanos()).isEqualTo(1_030);
        }
    }
}
