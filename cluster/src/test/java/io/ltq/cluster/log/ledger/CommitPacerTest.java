package io.ltq.cluster.log.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CommitPacerTest {
    @Test
    void allowsBurstAfterIdlePeriodAndThenOneCommitPerInterval() {
        CommitPacer pacer = new CommitPacer(Duration.ofNanos(10), 4, 0);

        for (long nowNanos : new long[] {0, 1000}) {
            for (long expectedDelayNanos : new long[] {0, 0, 0, 0, 10, 10}) {
                assertThat(pacer.getDelayNanos(nowNanos)).isEqualTo(expectedDelayNanos);
                pacer.recordCommit(nowNanos);
            }
            assertThat(pacer.getDelayNanos(nowNanos + 10)).isZero();
        }
    }
}
