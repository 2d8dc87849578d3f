package io.ltq.fetch.schedule;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.FetchContext;
import org.junit.jupiter.api.Test;

class RequesterTest {
    /** A pod that sends its bodies slowly can keep a query's other transfers blocked indefinitely. */
    @Test
    void limitsPoolDelayToOneMinute() {
        FetchContext context = new FetchContext("user", null, 0, SECONDS.toNanos(30), 1000, 60);
        Requester requester = new Requester(context, null, (requestId, result) -> {}, null);

        for (int second = 1; second <= 600; second++) {
            requester.recordPoolDelay(SECONDS.toNanos(1), SECONDS.toNanos(second));
        }

        assertThat(requester.getFaultDelayNanos(SECONDS.toNanos(600))).isEqualTo(SECONDS.toNanos(60));
    }
}
