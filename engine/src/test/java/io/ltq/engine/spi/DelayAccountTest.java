package io.ltq.engine.spi;

import static io.ltq.api.QueryDelay.Cause.CLUSTER;
import static io.ltq.api.QueryDelay.Cause.OVERLOAD;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryDelay;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DelayAccountTest {
    private long nowSeconds;
    private final DelayAccount account = new DelayAccount(new TimeSource() {
        @Override
        public long getNanos() {
            return SECONDS.toNanos(nowSeconds);
        }

        @Override
        public long getEpochMillis() {
            return 0;
        }
    });

    @Test
    void countsSimultaneousCausesOnceAndSuccessiveOnesInFull() {
        recordTotal(2, CLUSTER, 2);
        recordTotal(2, OVERLOAD, 1);
        assertThat(account.summarizeDelay().totalMs()).isEqualTo(2_000);

        recordTotal(9, OVERLOAD, 4);

        assertThat(account.summarizeDelay())
                .isEqualTo(new QueryDelay(5_000, Map.of(CLUSTER, 2_000L, OVERLOAD, 4_000L)));
    }

    @Test
    void omitsCauseOfLessThanOneMillisecond() {
        account.recordTotal(this, OVERLOAD, 999_999);

        assertThat(account.summarizeDelay()).isEqualTo(new QueryDelay(0, Map.of()));
    }

    @Test
    void countsADelayInFullThatItsSourceLearnsOfLate() {
        recordTotal(5, CLUSTER, 1);
        recordTotal(5, CLUSTER, 4);

        assertThat(account.getTotalNanos()).isEqualTo(SECONDS.toNanos(4));
    }

    @Test
    void endsTheExtensionAtItsLimit() {
        recordTotal(1_000, OVERLOAD, 1_000);

        assertThat(account.getTotalNanos()).isEqualTo(QueryDelay.MAX_TOTAL.toNanos());
    }

    private void recordTotal(long atSeconds, QueryDelay.Cause cause, long totalSeconds) {
        nowSeconds = atSeconds;
        account.recordTotal(this, cause, SECONDS.toNanos(totalSeconds));
    }
}
