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
import io.ltq.system.simulation.os.Network;
import io.ltq.system.simulation.os.SimulatedProcess;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** One fetcher and an HTTP/2 server that reads more slowly than it is asked. See journal/slow-servers.md. */
@EnabledIf(
        value = "io.ltq.fetch.Transports#isEpoll",
        disabledReason = "the simulated sockets report Linux's error numbers")
class SlowServerTest {
    private static final Duration SERVICE_TIME = ofMillis(1);
    private static final Duration STEP = ofMillis(100);

    private final Simulation simulation = new Simulation(0);
    private final Network network = new Network(simulation);
    private final String address = SimulatedCluster.listServerAddresses(1).get(0);
    private final String origin = "http://" + address;
    private final PodServer server = new PodServer(
            simulation, network.addHost(address, Duration.ZERO), (request, call) -> serveCall(call), true);
    private final SimulatedProcess process = new SimulatedProcess(network.addHost("127.0.1.1", Duration.ZERO));
    private final EventLoop queryThread = process.createThread();
    private final FetchPolicy policy =
            new FetchPolicy(List.of(origin + "/*/"), List.of(origin), List.of(), List.of(origin), true);
    private final PodFetcher fetcher = process.runMain(() -> new PodFetcher(
            FetchConfig.DEFAULT, () -> policy, SendAuthority.EXCLUSIVE, process.createThreads(1), process));

    private final List<Duration> foregroundTimes = new ArrayList<>();
    private final List<Duration> backgroundTimes = new ArrayList<>();
    private int podCount;

    @Test
    void foregroundRequestsPassBacklogWhileServerStaysBusy() {
        offerLoad(10, 50);
        offerLoad(50, 160);
        assertThat(foregroundTimes).hasSizeGreaterThan(50).allMatch(time -> time.compareTo(ofMillis(600)) < 0);

        // The 8,050 requests of the last 5 s are 8.05 s of service time.
        simulation.runFor(ofMillis(3600));
        assertThat(backgroundTimes).hasSize(10 * 50 + 50 * 160).anyMatch(time -> time.compareTo(ofSeconds(2)) > 0);
    }

    @Test
    void serverCatchesUpAfterPauseAtItsFullRate() {
        offerLoad(20, 70);
        server.getProcess().pauseFor(ofMillis(700));
        // The backlog of 500 takes 1.7 s at the spare rate.
        offerLoad(7 + 17 + 4, 70);
        backgroundTimes.clear();
        offerLoad(10, 70);

        assertThat(backgroundTimes).hasSizeGreaterThan(600).allMatch(time -> time.compareTo(ofMillis(200)) < 0);
    }

    private void serveCall(PodServer.Call call) {
        long busyNanos = Math.max(0, server.getProcess().getPausedUntilNanos() - simulation.getNanos());
        server.getProcess().pauseFor(SERVICE_TIME.plusNanos(busyNanos));
        call.context().writeAndFlush(PodServer.createResponse(HttpResponseStatus.NOT_FOUND, new byte[0]));
    }

    /** Starts one query in each step, with one foreground request and {@code backgroundCount} others, all to new pods. */
    private void offerLoad(int stepCount, int backgroundCount) {
        for (int step = 0; step < stepCount; step++) {
            queryThread.execute(() -> startQuery(backgroundCount));
            simulation.runFor(STEP);
        }
    }

    private void startQuery(int backgroundCount) {
        long startNanos = process.getNanos();
        FetchContext context = new FetchContext(
                "user", null, startNanos, startNanos + ofSeconds(10).toNanos(), 3000, 60);
        FetchSession session = fetcher.openSession(context, (requestId, result) -> {
            if (result instanceof FetchResult.Absent) {
                (requestId == 0 ? foregroundTimes : backgroundTimes)
                        .add(Duration.ofNanos(process.getNanos() - startNanos));
            }
        });
        for (int requestId = 0; requestId <= backgroundCount; requestId++) {
            session.requestDocument(
                    requestId,
                    origin + "/pod" + podCount++ + "/doc",
                    requestId == 0 ? FetchPriority.NORMAL : FetchPriority.BACKGROUND);
        }
        session.flushRequests();
    }
}
