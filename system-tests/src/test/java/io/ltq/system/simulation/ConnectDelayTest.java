package io.ltq.system.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.membership.Simulation;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PodFetcher;
import io.ltq.fetch.SendAuthority;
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

/** One fetcher connects to a working HTTP/2 server while its packets are delayed. */
@EnabledIf(
        value = "io.ltq.fetch.Transports#isEpoll",
        disabledReason = "the simulated sockets report Linux's error numbers")
class ConnectDelayTest {

    private final Simulation simulation = new Simulation(1);
    private final Network network = new Network(simulation);
    private final Host nodeHost = network.addHost("127.0.1.1", Duration.ZERO);
    private final SimulatedProcess process = new SimulatedProcess(nodeHost);
    private final EventLoopGroup eventLoop = process.createThreads(1);

    @Test
    void connectsAlthoughThePrefaceIsUnacknowledgedBeyondTheRetransmissionBound() {
        CompletableFuture<FetchResult> result = requestDocument();
        simulation.runFor(ofMillis(30));
        delayPackets(ofMillis(2400));

        assertAnswered(result);
    }

    @Test
    void connectsAlthoughTheEventLoopHandlesTheHandshakeAfterTheFetchTimeout() {
        delayPackets(ofMillis(2800));
        CompletableFuture<FetchResult> result = requestDocument();
        simulation.runFor(ofMillis(2800));
        process.setSlowdownFactor(100);
        for (int index = 0; index < 300; index++) {
            eventLoop.execute(() -> {});
        }
        eventLoop.execute(() -> process.setSlowdownFactor(1));

        assertAnswered(result);
    }

    private void delayPackets(Duration delay) {
        network.delayPackets(path -> path.source().equals(nodeHost), delay, ofSeconds(3));
    }

    private CompletableFuture<FetchResult> requestDocument() {
        PodServer server = new PodServer(
                simulation,
                network.addHost("127.0.2.1", ofMillis(20)),
                (request, call) -> call.sendResponse(
                        PodServer.createResponse(HttpResponseStatus.NOT_FOUND, new byte[0]), Duration.ZERO),
                true);
        String origin = "http://" + server.host.getAddress();
        FetchPolicy policy = new FetchPolicy(List.of(), List.of(origin), List.of(), List.of(origin), true);
        PodFetcher fetcher = process.runMain(
                () -> new PodFetcher(FetchConfig.DEFAULT, () -> policy, SendAuthority.EXCLUSIVE, eventLoop, process));
        long nowNanos = process.getNanos();
        CompletableFuture<FetchResult> result = new CompletableFuture<>();
        FetchSession session = fetcher.openSession(
                new FetchContext(
                        "user", null, nowNanos, nowNanos + ofSeconds(10).toNanos(), 3000, 0),
                (requestId, fetchResult) -> result.complete(fetchResult));
        session.requestDocument(0, origin + "/document", FetchPriority.URGENT);
        session.flushRequests();
        return result;
    }

    private void assertAnswered(CompletableFuture<FetchResult> result) {
        simulation.runUntil(result::isDone);
        assertThat(result.join()).isInstanceOf(FetchResult.Absent.class);
    }
}
