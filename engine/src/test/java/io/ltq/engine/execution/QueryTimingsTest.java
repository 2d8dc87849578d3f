package io.ltq.engine.execution;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.engine.spi.TimeSource;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class QueryTimingsTest implements TimeSource {
    private long nowNanos;

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public long getEpochMillis() {
        return 0;
    }

    @Test
    void pauseOfProcessDoesNotExpireEvaluationDeadline() {
        QueryTimings timings = new QueryTimings(this);
        EvaluationDeadline deadline = new EvaluationDeadline(timings, 10_000);
        deadline.startTimer(TimeUnit.SECONDS.toNanos(10));

        evaluateFor(timings, 60_000);
        deadline.checkDeadline(false, 0, 0);
        assertThatCode(() -> deadline.checkDeadline(false, 1L << 30, 0)).doesNotThrowAnyException();

        for (int sliceCount = 0; sliceCount < 10_000; sliceCount++) {
            evaluateFor(timings, 1);
        }
        deadline.checkDeadline(false, 1L << 30, 0);
        assertThatThrownBy(() -> deadline.checkDeadline(false, 1L << 31, 0)).hasMessageContaining("timeoutMs=10000");
    }

    private void evaluateFor(QueryTimings timings, int millis) {
        nowNanos += TimeUnit.MILLISECONDS.toNanos(millis);
        timings.finishActivity(QueryTimings.Activity.EVALUATION);
    }
}
