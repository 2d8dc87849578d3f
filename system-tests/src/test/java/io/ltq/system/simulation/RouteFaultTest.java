package io.ltq.system.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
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
import io.ltq.fetch.SendAuthority;
import io.ltq.system.simulation.os.Host;
import io.ltq.system.simulation.os.Network;
import io.ltq.system.simulation.os.SimulatedProcess;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** One fetcher reads from a working server through a fault of its own route. {@link ClusterSimulationTest} found each case. */
@EnabledIf(
        value = "io.ltq.fetch.Transports#isEpoll",
        disabledReason = "the simulated sockets report Linux's error numbers")
class RouteFaultTest {
    private final Simulation simulation = new Simulation(1);
    private final Network network = new Network(simulation);
    private final Host nodeHost = network.addHost("127.0.1.1", Duration.ZERO);
    private final Host serverHost = network.addHost("127.0.2.1", ofMillis(20));
    private final String origin = "http://" + serverHost.getAddress();
    private final SimulatedProcess process = new SimulatedProcess(nodeHost);
    private EventLoopGroup eventLoop = process.createThreads(1);
    private final List<CompletableFuture<FetchResult>> results = new ArrayList<>();
    private final List<String> arrivedPaths = new ArrayList<>();
    private PodServer server;
    private boolean cutOff;
    private boolean hasFormerOwner;
    private PermitGrant grant = PermitGrant.ALL;

    @Test
    void connectsAlthoughThePrefaceIsUnacknowledgedBeyondTheRetransmissionBound() {
        requestDocument(startFetcher(true), "document");
        simulation.runFor(ofMillis(30));
        delayPackets(ofMillis(2400));

        assertAllAnswered();
    }

    @Test
    void connectsAlthoughTheEventLoopHandlesTheHandshakeAfterTheFetchTimeout() {
        delayPackets(ofMillis(2800));
        requestDocument(startFetcher(true), "document");
        simulation.runFor(ofMillis(2800));
        fillTaskQueue();

        assertAllAnswered();
    }

    @Test
    void connectsAlthoughTheEventLoopSendsTheSynLate() {
        delayPackets(ofMillis(2800));
        requestDocument(startFetcher(true), "document");
        fillTaskQueue();

        assertAllAnswered();
    }

    @Test
    void sendsNoRequestOnIdleConnectionThatWouldRetransmitBeyondTheArrivalBound() {
        PodFetcher fetcher = startFetcher(false);
        delayPackets(ofMillis(2100));
        requestDocument(fetcher, "first");
        simulation.runFor(ofSeconds(10));
        network.dropPackets(path -> true, ofSeconds(1));
        requestDocument(fetcher, "second");
        simulation.runFor(ofMillis(100));

        process.pauseFor(ofSeconds(20));
        simulation.runFor(ofSeconds(15));

        assertThat(arrivedPaths).containsExactly("/pod/first");
    }

    @Test
    void retransmitsNoRequestAfterItsPodWasHandedOver() {
        PodFetcher fetcher = startFetcher(false);
        requestDocument(fetcher, "first");
        simulation.runFor(ofMillis(400));
        network.dropPackets(path -> path.source().equals(nodeHost), ofSeconds(1));
        delayPackets(ofMillis(2800));
        requestDocument(fetcher, "second");
        simulation.runFor(ofMillis(100));

        grant = PermitGrant.NONE;
        fetcher.stopUnauthorizedSends();
        simulation.runFor(ofSeconds(10));

        assertThat(arrivedPaths).containsExactly("/pod/first");
    }

    @Test
    void countsWaitOfRequestThatIsWithdrawnAtLeaseLossAsFaultDelay() {
        PodFetcher fetcher = startFetcher(false);
        requestDocument(fetcher, "first");
        simulation.runFor(ofMillis(400));
        network.dropPackets(path -> true, ofSeconds(1));
        FetchSession session = requestDocument(fetcher, "second");
        simulation.runFor(ofMillis(500));

        grant = PermitGrant.NONE;
        fetcher.stopUnauthorizedSends();
        simulation.runFor(ofMillis(100));

        assertThat(Duration.ofNanos(session.getFaultDelayNanos())).isBetween(ofMillis(550), ofMillis(600));
    }

    @Test
    void repeatsRequestWhoseResponseAwaitsTheServersRetransmissionBackoff() {
        requestDocument(startFetcher(true), "document");
        simulation.runFor(ofMillis(150));
        cutOff = true;
        network.dropPackets(path -> true, ofSeconds(9));
        process.pauseFor(ofSeconds(9));
        simulation.runFor(ofMillis(9200));
        cutOff = false;

        assertAllAnswered();
    }

    /** The fetcher sends nothing until the last second of the outage, so TCP keeps the connection. */
    @Test
    void repeatsRequestThatFollowsALostResponseOnceThePathHasRecovered() {
        PodFetcher fetcher = startFetcher(true);
        requestDocument(fetcher, "first");
        simulation.runFor(ofMillis(150));
        network.dropPackets(path -> true, ofMillis(7800));
        process.pauseFor(ofMillis(6800));
        simulation.runFor(ofMillis(6900));
        requestDocument(fetcher, "second");

        assertAllAnswered();
    }

    @Test
    void countsOneRetryForConcurrentRequestsThatFailInOneDelay() {
        PodFetcher fetcher = startFetcher(false);
        int connectionCount = 5;
        for (int index = 0; index < connectionCount; index++) {
            requestDocument(fetcher, "other" + index);
        }
        simulation.runFor(ofSeconds(2));
        delayPackets(ofMillis(2700));
        for (int index = 0; index < connectionCount; index++) {
            requestDocument(fetcher, "document");
            simulation.runFor(ofMillis(400));
        }

        assertAllAnswered();
    }

    /** The server's host gets the request after 1.5 s or more, so less than the fetch timeout of the pause is left. */
    @Test
    void countsNoSilenceOfHttp2ServerWhileItsHostReceivesNothing() {
        PodFetcher fetcher = startFetcher(true);
        requestDocument(fetcher, "first");
        simulation.runFor(ofSeconds(1));
        network.dropPackets(path -> path.source().equals(nodeHost), ofMillis(1500));
        server.getProcess().pauseFor(ofSeconds(4));
        requestDocument(fetcher, "second");

        assertAllAnswered();
    }

    /** The hung requests use up the transit limit, so the last one waits until a probe has shown that the server reads. */
    @Test
    void skipsNoPodForRequestsThatHungBeforeAPauseOfTheFetcher() {
        grant = new PermitGrant(10, 7);
        PodFetcher fetcher = startFetcher(false);
        server.hangRequests(ofSeconds(1));
        for (int index = 0; index < grant.maxInTransitCount(); index++) {
            requestDocument(fetcher, "hung" + index);
        }
        simulation.runFor(ofMillis(500));
        process.pauseFor(ofSeconds(15));
        simulation.runFor(ofSeconds(16));
        results.clear();

        requestDocument(fetcher, "document");

        assertAllAnswered();
    }

    /** While another node owns the pod, this one sends no request whose response would release the hung ones' permits. */
    @Test
    void skipsNoPodForRequestsThatHungBeforeAnotherNodeOwnedIt() {
        grant = new PermitGrant(10, 7);
        PodFetcher fetcher = startFetcher(true);
        server.hangRequests(ofSeconds(1));
        for (int index = 0; index < 5; index++) {
            requestDocument(fetcher, "hung" + index);
        }
        simulation.runFor(ofMillis(500));
        grant = PermitGrant.NONE;
        simulation.runFor(ofSeconds(60));
        results.clear();

        // The other node has failed, and its requests in transit keep 7 permits until their arrival bound.
        grant = new PermitGrant(3, 7);
        requestDocument(fetcher, "document");
        simulation.runFor(ofSeconds(4));
        grant = new PermitGrant(9, 7);

        assertAllAnswered();
    }

    /** The server repeats the first response until 12.8 s, and sends nothing else before that is acknowledged. */
    @Test
    void repeatsHttp1RequestThatFollowsAnAcknowledgementLostInAnOutage() {
        PodFetcher fetcher = startFetcher(false);
        requestDocument(fetcher, "first");
        simulation.runFor(ofMillis(150));
        cutOff = true;
        network.dropPackets(path -> path.source().equals(nodeHost), ofSeconds(7));
        process.pauseFor(ofSeconds(7));
        simulation.runFor(ofMillis(7100));
        cutOff = false;

        requestDocument(fetcher, "second");

        assertAllAnswered();
    }

    /** One late acknowledgement raises the server's retransmission timeout above the fetch timeout, unseen by the fetcher. */
    @Test
    void repeatsRequestOfSilentHttp2ConnectionWhileTheServerReactsOnAnother() {
        PodFetcher fetcher = startFetcher(true);
        requestDocument(fetcher, "first");
        simulation.runFor(ofMillis(150));
        network.delayPackets(path -> path.source().equals(nodeHost), ofSeconds(5), ofMillis(100));
        simulation.runFor(ofSeconds(6));

        requestDocument(fetcher, "second");
        simulation.runFor(ofMillis(100));
        network.dropPackets(path -> path.target().equals(nodeHost), ofMillis(100));

        assertAllAnswered();
    }

    @Test
    void countsLagOfTheEventLoopAsFaultDelayWhileItLasts() {
        FetchSession session = requestDocument(startFetcher(false), "document");
        process.setSlowdownFactor(400);
        for (int index = 0; index < 300; index++) {
            eventLoop.execute(() -> {});
        }

        simulation.runFor(ofSeconds(2));

        assertThat(results).noneMatch(CompletableFuture::isDone);
        assertThat(Duration.ofNanos(session.getFaultDelayNanos())).isBetween(ofMillis(1900), ofSeconds(2));
    }

    @Test
    void countsWaitForAFailedPathBeyondTheFetchTimeoutAsFaultDelay() {
        PodFetcher fetcher = startFetcher(false);
        requestDocument(fetcher, "first");
        simulation.runFor(ofMillis(400));
        network.dropPackets(path -> true, ofSeconds(4));

        assertExtendedBeyondFetchTimeout(requestDocument(fetcher, "second"));
    }

    @Test
    void countsHoldAtAServerThatResumesBeyondTheFetchTimeoutAsFaultDelay() {
        hasFormerOwner = true;
        PodFetcher fetcher = startFetcher(false);
        server.getProcess().pauseFor(ofSeconds(5));

        assertExtendedBeyondFetchTimeout(requestDocument(fetcher, "document"));
    }

    @Test
    void failsNoQueryByARefusalFromBeforeItsAcceptance() {
        PodFetcher fetcher = startFetcher(false);
        server.getProcess().kill();
        requestDocument(fetcher, "earlier");
        CompletableFuture<FetchResult> earlier = results.remove(0);
        simulation.runFor(ofMillis(30));
        server.restartProcess();

        requestDocument(fetcher, "later");

        assertAllAnswered();
        assertThat(earlier).isCompletedWithValue(new FetchResult.Missed(Reason.UNREACHABLE, 0, "Connection refused"));
    }

    /** The two pods are on different event loops. The server repeats the rest of the body only after the fetch timeout. */
    @Test
    void repeatsRequestWhoseBodyWasCutByALossThatOnlyAnotherEventLoopNoticed() {
        eventLoop = process.createThreads(2);
        PodFetcher fetcher = startFetcher(false);
        requestDocument(fetcher, "../other/first");
        simulation.runFor(ofMillis(400));
        requestDocument(fetcher, "large");
        CompletableFuture<FetchResult> large = results.remove(1);
        simulation.runUntil(() -> arrivedPaths.contains("/pod/large"));

        network.dropPackets(path -> path.source().equals(nodeHost), ofSeconds(2));
        requestDocument(fetcher, "../other/second");

        assertAllAnswered();
        simulation.runUntil(large::isDone);
        assertThat(large.join()).isInstanceOf(FetchResult.Fetched.class);
    }

    /**
     * An expected failure, which asserts the wrong result of an open bug: the server works, so the result should be
     * {@code Fetched}. No other connection shows the loss. See journal/bugs/timeouts-after-route-change.md.
     */
    @Test
    void timesOutBodyThatWasCutByALossThatNoConnectionNoticed() {
        requestDocument(startFetcher(false), "large");
        simulation.runUntil(() -> arrivedPaths.contains("/pod/large"));

        network.dropPackets(path -> path.source().equals(nodeHost), ofSeconds(2));

        simulation.runUntil(results.get(0)::isDone);
        assertThat(results.get(0))
                .as("if the body is now read, expect that here and remove the entry in docs/known-issues.md")
                .isCompletedWithValue(
                        new FetchResult.Missed(Reason.TIMEOUT, 0, "No complete body within fetchTimeoutMs=3000"));
    }

    /** The silence begins with the attempt for the second request. TCP repeats no SYN between the loss's end and the third's timeout. */
    @Test
    void connectsAfterALossThatIsShorterThanTheFetchTimeout() {
        PodFetcher fetcher = startFetcher(false);
        requestDocument(fetcher, "first");
        simulation.runFor(ofMillis(150));
        network.dropPackets(path -> path.source().equals(nodeHost), ofMillis(2900));
        requestDocument(fetcher, "second");
        simulation.runFor(ofMillis(335));

        requestDocument(fetcher, "third");

        assertAllAnswered();
    }

    @Test
    void countsWaitForAResponseAsFaultDelayWhileTheNodeIsCutOff() {
        FetchSession session = requestDocument(startFetcher(false), "document");
        simulation.runFor(ofMillis(100));
        network.dropPackets(path -> true, ofSeconds(9));
        cutOff = true;
        grant = PermitGrant.NONE;

        simulation.runFor(ofSeconds(7));

        assertThat(Duration.ofNanos(session.getFaultDelayNanos())).isBetween(ofSeconds(6), ofMillis(7100));
    }

    /** Asserts that the request that {@code session} has just made costs its query one fetch timeout. */
    private void assertExtendedBeyondFetchTimeout(FetchSession session) {
        long startNanos = simulation.getNanos();
        assertAllAnswered();
        assertThat(Duration.ofNanos(simulation.getNanos() - startNanos - session.getFaultDelayNanos()))
                .isBetween(ofSeconds(3), ofMillis(3300));
    }

    private void fillTaskQueue() {
        process.setSlowdownFactor(100);
        for (int index = 0; index < 300; index++) {
            eventLoop.execute(() -> {});
        }
        eventLoop.execute(() -> process.setSlowdownFactor(1));
    }

    private void delayPackets(Duration delay) {
        network.delayPackets(path -> path.source().equals(nodeHost), delay, ofSeconds(3));
    }

    private PodFetcher startFetcher(boolean http2) {
        server = new PodServer(
                simulation,
                serverHost,
                (request, call) -> {
                    arrivedPaths.add(request.uri());
                    call.sendResponse(createResponse(request.uri()), ofMillis(100));
                },
                http2);
        FetchPolicy policy = new FetchPolicy(
                List.of(origin + "/*/"), List.of(origin), List.of(), http2 ? List.of(origin) : List.of(), true);
        SendAuthority authority = new SendAuthority() {
            @Override
            public PermitGrant getPermitGrant(int shard, long nowNanos) {
                return grant;
            }

            @Override
            public boolean mayBeCutOff() {
                return cutOff;
            }

            @Override
            public boolean hasFormerOwners(long nowNanos) {
                return hasFormerOwner;
            }

            @Override
            public int countFormerRequests(int shard, long sinceNanos) {
                return hasFormerOwner ? 1 : 0;
            }
        };
        return process.runMain(() -> new PodFetcher(FetchConfig.DEFAULT, () -> policy, authority, eventLoop, process));
    }

    /** The large body exceeds TCP's initial window. */
    private static FullHttpResponse createResponse(String path) {
        if (!path.endsWith("/large")) {
            return PodServer.createResponse(HttpResponseStatus.NOT_FOUND, new byte[0]);
        }
        FullHttpResponse response = PodServer.createResponse(
                HttpResponseStatus.OK, " ".repeat(20_000).getBytes(UTF_8));
        response.headers().set("content-type", "text/turtle");
        return response;
    }

    private FetchSession requestDocument(PodFetcher fetcher, String name) {
        long nowNanos = process.getNanos();
        CompletableFuture<FetchResult> result = new CompletableFuture<>();
        results.add(result);
        FetchSession session = fetcher.openSession(
                new FetchContext(
                        "user", null, nowNanos, nowNanos + ofSeconds(10).toNanos(), 3000, 0),
                (requestId, fetchResult) -> result.complete(fetchResult));
        session.requestDocument(0, origin + "/pod/" + name, FetchPriority.URGENT);
        session.flushRequests();
        return session;
    }

    private void assertAllAnswered() {
        simulation.runUntil(() -> results.stream().allMatch(CompletableFuture::isDone));
        assertThat(results).extracting(CompletableFuture::join).hasOnlyElementsOfType(FetchResult.Absent.class);
    }
}
