package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectOriginTest extends LoopbackFixture {
    private volatile long slowedAtNanos = Long.MAX_VALUE;

    /** Nine responses arrive while the clock runs 50 times too slowly, so only a confirmation frees their permits. */
    @ParameterizedTest
    @CsvSource({"HTTP_2,true,20", "HTTP_2,false,11", "HTTP_1,true,11"})
    void countsFromResponseToLaterRequestOnlyAtDirectHttp2Origin(
            Protocol protocol, boolean isDirect, int expectedCallCount) {
        timeSource = new TimeSource() {
            @Override
            public long getNanos() {
                long nowNanos = System.nanoTime();
                return nowNanos < slowedAtNanos ? nowNanos : slowedAtNanos + (nowNanos - slowedAtNanos) / 50;
            }

            @Override
            public long getEpochMillis() {
                return System.currentTimeMillis();
            }
        };
        AtomicInteger callCount = new AtomicInteger();
        TestServer server = startServer(protocol, call -> {
            if (callCount.incrementAndGet() == expectedCallCount) {
                slowedAtNanos = System.nanoTime();
            }
        });
        setDirectOrigin(isDirect ? server.getOrigin() : "https://other.test");
        startQuery(createUrls(21, index -> server.getOrigin() + "/pod/" + index), null);
        await().until(() -> server.calls.size() == 10);
        server.calls.get(9).sendTurtle();
        await().until(() -> server.calls.size() == expectedCallCount);

        server.calls.subList(0, 9).stream().toList().forEach(Call::sendTurtle);

        await().during(Duration.ofMillis(300)).until(() -> server.calls.size() == expectedCallCount);
    }

    /** The server answers no request, so only confirmations let the eighth to tenth follow. */
    @ParameterizedTest
    @CsvSource({"HTTP_2,true,10", "HTTP_2,false,7", "HTTP_1,true,7"})
    void countsConfirmedRequestAsArrivedOnlyAtDirectHttp2Origin(
            Protocol protocol, boolean isDirect, int expectedCallCount) {
        authority = (shard, nowNanos) -> PermitGrant.of(10, 7);
        fetchTimeoutMs = 60_000;
        TestServer server = startServer(protocol, call -> {});
        setDirectOrigin(isDirect ? server.getOrigin() : "https://other.test");

        startQuery(createUrls(10, index -> server.getOrigin() + "/pod/" + index), null);

        await().during(Duration.ofMillis(300)).until(() -> server.calls.size() == expectedCallCount);
    }

    @Test
    void keepsLimit() {
        Random random = new Random(1);
        TestServer server = startServer(
                Protocol.HTTP_2,
                call -> call.context().executor().schedule(() -> call.sendTurtle(), random.nextInt(400), MILLISECONDS));
        setDirectOrigin(server.getOrigin());

        fetchDocuments(createUrls(30, index -> server.getOrigin() + "/pod/" + index), null);

        for (int index = 10; index < 30; index++) {
            assertThat(server.calls.get(index).arrivalNanos()
                            - server.calls.get(index - 10).arrivalNanos())
                    .isGreaterThan(MILLISECONDS.toNanos(1000));
        }
    }

    /** The clock stands still until a PING can have been answered, and stops again before an overdue one would free a permit. */
    @Test
    void confirmsRequestsOfQuietConnectionAtOnce() {
        AtomicLong nowMs = new AtomicLong();
        AtomicLong maxMs = new AtomicLong();
        timeSource = new TimeSource() {
            @Override
            public long getNanos() {
                return MILLISECONDS.toNanos(nowMs.updateAndGet(timeMs -> Math.min(timeMs + 5, maxMs.get())));
            }

            @Override
            public long getEpochMillis() {
                return 0;
            }
        };
        TestServer server = startServer(Protocol.HTTP_2, call -> {});
        setDirectOrigin(server.getOrigin());
        startQuery(createUrls(11, index -> server.getOrigin() + "/pod/" + index), null);
        await().during(Duration.ofMillis(300)).until(() -> server.calls.size() == 10);

        maxMs.set(1000);
        await().until(() -> nowMs.get() == maxMs.get());
        assertThat(server.calls).hasSize(10);
        maxMs.set(1190);

        await().until(() -> server.calls.size() == 11);
    }

    private void setDirectOrigin(String origin) {
        config = new FetchConfig(0, 1000, 100, Duration.ZERO, Duration.ZERO, List.of(), List.of(origin));
    }
}
