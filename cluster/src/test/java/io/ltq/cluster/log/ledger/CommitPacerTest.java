package io.ltq.cluster.log.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CommitPacerTest {
    @Test
    void allowsBurstAfterIdlePeriodAndThenOneCommitPerInterval() {
        CommitPacer pacer = new CommitPacer(Duration.ofNanos(10), 0);

        for (long nowNanos : new long[] {0, 1000}) {
            assertThat(LongStream.generate(() -> pacer.reserveCommit(nowNanos)).limit(6))
                    .containsExactly(0L, 0L, 0L, 0L, 10L, 20L);
        }
    }
}
