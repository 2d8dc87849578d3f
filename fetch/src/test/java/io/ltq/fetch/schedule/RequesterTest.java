package io.ltq.fetch.schedule;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.BatchedListener;
import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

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

    @ParameterizedTest
    @MethodSource("listFaultDelays")
    void notifiesListenerOfFirstFaultDelayOnly(Consumer<Requester> delayAction) {
        CountingListener listener = new CountingListener();
        Requester requester =
                new Requester(new FetchContext("user", null, 0, SECONDS.toNanos(30), 1000, 60), null, listener, null);
        assertThat(listener.notificationCount).isZero();

        delayAction.accept(requester);
        assertThat(listener.notificationCount).isOne();

        requester.recordFaultDelay(1, SECONDS.toNanos(20));
        requester.countFaultDelayed(1, SECONDS.toNanos(21));
        assertThat(listener.notificationCount).isOne();
    }

    static List<Named<Consumer<Requester>>> listFaultDelays() {
        return List.of(
                Named.of("wait for authority", requester -> requester.countFaultDelayed(1, SECONDS.toNanos(2))),
                Named.of("wait in a pool", requester -> requester.recordPoolDelay(1, SECONDS.toNanos(2))),
                Named.of("lag of a loop", requester -> requester.recordLoopLag(1, SECONDS.toNanos(2))));
    }

    private static final class CountingListener implements BatchedListener {
        int notificationCount;

        @Override
        public @Nullable EventExecutor getEventLoop() {
            return null;
        }

        @Override
        public int loadState(int requestId) {
            return 0;
        }

        @Override
        public void onResult(int requestId, FetchResult result) {}

        @Override
        public void onFirstFaultDelay() {
            notificationCount++;
        }
    }
}
