package io.ltq.system.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Reason;
import io.ltq.cluster.membership.Simulation;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PermitGrant;
import io.ltq.fetch.PodFetcher;
import io.ltq.system.simulation.os.Host;
import io.ltq.system.simulation.os.Network;
import io.ltq.system.simulation.os.SimulatedProcess;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A server drops all requests during a stall, and then answers 404. One pod is asked for a document every second. See
 * journal/bugs/recovered-pod-stays-skipped.md.
 */
@EnabledIf(
        value = "io.ltq.fetch.Transports#isEpoll",
        disabledReason = "the simulated sockets report Linux's error numbers")
class RecoveredPodTest {
    private final Simulation simulation = new Simulation(1);
    private final Network network = new Network(simulation);
    private final SimulatedProcess process = new SimulatedProcess(network.addHost("127.0.1.1", Duration.ZERO));
    private final Host serverHost = network.addHost("127.0.2.1", ofMillis(20));
    private final String origin = "http://" + serverHost.getAddress();
    private int documentCount;
    private int arrivalCount;

    /** An expected failure, which asserts the wrong result of an open bug: the pod works, so the result should be {@code Absent}. */
    @ParameterizedTest
    @CsvSource({"30, 30, 9", "80, 30, 10"})
    void skipsRecoveredPodThatIsAloneAtItsOrigin(int stallSeconds, int recoveredSeconds, int expectedArrivalCount) {
        PodFetcher fetcher = runStall(stallSeconds, List.of());
        requestEverySecond(fetcher, recoveredSeconds);

        assertThat(fetchDocument(fetcher, "alice"))
                .as("if the pod is now read, expect that here and remove the entry in docs/known-issues.md")
                .isEqualTo(new FetchResult.Missed(Reason.POD_UNAVAILABLE, 0));
        assertThat(arrivalCount).isEqualTo(expectedArrivalCount);

        requestEverySecond(fetcher, 20);
        assertThat(fetchDocument(fetcher, "alice")).isInstanceOf(FetchResult.Absent.class);
    }

    @Test
    void readsRecoveredPodAtDirectOrigin() {
        PodFetcher fetcher = runStall(30, List.of(origin));
        requestEverySecond(fetcher, 5);

        assertThat(fetchDocument(fetcher, "alice")).isInstanceOf(FetchResult.Absent.class);
    }

    @Test
    void readsRecoveredPodAfterResponseOfAnotherPodAtItsOrigin() {
        PodFetcher fetcher = runStall(30, List.of());
        assertThat(fetchDocument(fetcher, "bob")).isInstanceOf(FetchResult.Absent.class);
        requestEverySecond(fetcher, 5);

        assertThat(fetchDocument(fetcher, "alice")).isInstanceOf(FetchResult.Absent.class);
    }

    /** Returns at the end of the stall. The fetcher has a node's permits: ten, of which seven may be in transit. */
    private PodFetcher runStall(int stallSeconds, List<String> directOrigins) {
        PodServer server = new PodServer(
                simulation,
                serverHost,
                (request, call) -> {
                    arrivalCount++;
                    call.sendResponse(
                            PodServer.createResponse(HttpResponseStatus.NOT_FOUND, new byte[0]), ofMillis(100));
                },
                true);
        server.hangRequests(ofSeconds(stallSeconds));
        FetchConfig config = new FetchConfig(0, 1000, 100, Duration.ZERO, Duration.ZERO, List.of(), directOrigins);
        FetchPolicy policy =
                new FetchPolicy(List.of(origin + "/*/"), List.of(origin), List.of(), List.of(origin), true);
        EventLoopGroup eventLoop = process.createThreads(1);
        PodFetcher fetcher = process.runMain(() ->
                new PodFetcher(config, () -> policy, (shard, nowNanos) -> PermitGrant.of(10, 7), eventLoop, process));

        for (int index = 0; index < 10; index++) {
            requestDocument(fetcher, "alice");
        }
        requestEverySecond(fetcher, stallSeconds);
        return fetcher;
    }

    private void requestEverySecond(PodFetcher fetcher, int durationSeconds) {
        for (int index = 0; index < durationSeconds; index++) {
            requestDocument(fetcher, "alice");
            simulation.runFor(ofSeconds(1));
        }
    }

    private FetchResult fetchDocument(PodFetcher fetcher, String podName) {
        CompletableFuture<FetchResult> result = requestDocument(fetcher, podName);
        simulation.runUntil(result::isDone);
        return result.join();
    }

    private CompletableFuture<FetchResult> requestDocument(PodFetcher fetcher, String podName) {
        long nowNanos = process.getNanos();
        CompletableFuture<FetchResult> result = new CompletableFuture<>();
        FetchSession session = fetcher.openSession(
                new FetchContext(
                        "user", null, nowNanos, nowNanos + ofSeconds(10).toNanos(), 3000, 0),
                (requestId, fetchResult) -> result.complete(fetchResult));
        session.requestDocument(0, origin + "/" + podName + "/" + documentCount++, FetchPriority.URGENT);
        session.flushRequests();
        return result;
    }
}
