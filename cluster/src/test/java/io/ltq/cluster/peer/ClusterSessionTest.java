package io.ltq.cluster.peer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.TimeSource;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClusterSessionTest implements TimeSource {
    private long nowSeconds;

    @Test
    void limitsOnlyNetworkDelay() {
        FetchContext context = new FetchContext("user", null, 0, SECONDS.toNanos(10), 3000, 60);
        ClusterSession session =
                new ClusterSession(0, context, (requestId, result) -> {}, null, null, new ScriptedFetcher(), this);

        for (nowSeconds = 1; nowSeconds < 100; nowSeconds++) {
            // Two connections are slow at the same time.
            session.recordNetworkDelay(SECONDS.toNanos(1));
            session.recordNetworkDelay(SECONDS.toNanos(1));
        }
        assertThat(Duration.ofNanos(session.getFaultDelayNanos())).hasSeconds(60);

        session.recordFaultDelay(SECONDS.toNanos(5));
        assertThat(Duration.ofNanos(session.getFaultDelayNanos())).hasSeconds(65);
    }

    @Override
    public long getNanos() {
        return SECONDS.toNanos(nowSeconds);
    }

    @Override
    public long getEpochMillis() {
        return SECONDS.toMillis(nowSeconds);
    }
}
