package io.ltq.cluster.peer;

import static io.ltq.cluster.peer.PeerTestCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.api.Access;
import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.Member;
import io.ltq.cluster.coordinator.TlsAssertions;
import io.ltq.cluster.peer.PeerTestCluster.Node;
import io.ltq.cluster.peer.ScriptedFetcher.Request;
import io.ltq.cluster.peer.transport.PeerLoad;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.Representation;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFetcherTest {
    private static final String URL = PeerTestCluster.ORIGIN + "/zoë/profile";
    private static final FetchResult ABSENT = new FetchResult.Absent(404);
    private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();
    private static final PodCredential CREDENTIAL = new PodCredential.Dpop("token", Map.of("kty", "EC"));

    private final PeerTestCluster cluster = new PeerTestCluster();
    private final ScriptedFetcher executorPods = new ScriptedFetcher();
    private final ScriptedFetcher ownerPods = new ScriptedFetcher();
    private final ScriptedFetcher successorPods = new ScriptedFetcher();
    private final Map<Integer, FetchResult> results = new ConcurrentHashMap<>();
    private final Queue<Integer> resultOrder = new ConcurrentLinkedQueue<>();
    private Node executor;
    private Node owner;
    private Node successor;
    private int nextRequestId;

    @AfterEach
    void closeCluster() {
        cluster.close();
        assertThat(resultOrder.size()).as("results, duplicates included").isEqualTo(results.size());
    }

    @Test
    void carriesContextAndEveryResultTypeOverTls(@TempDir Path directory) throws Exception {
        ClusterCertificates certificates = ClusterCertificates.generate(directory);
        startNodes(certificates);
        FetchSession session = openSession(60);

        for (FetchResult result : List.of(
                createDocument(100, 0),
                new Fetched(new byte[0], "application/ld+json", new byte[32], Access.ANONYMOUS, 1, 0, 0),
                new FetchResult.Redirected(URL),
                new FetchResult.Denied(403),
                ABSENT,
                new FetchResult.NotRdf("image/png"),
                new FetchResult.Missed(Reason.UNREACHABLE, 0, "connection refused"),
                new FetchResult.Missed(Reason.HTTP_ERROR, 503))) {
            int requestId = sendRequest(session);
            Request request = ownerPods.takeRequest();
            request.complete(result);

            assertThat(request.url()).isEqualTo(URL);
            assertThat(request.context())
                    .extracting("user", "credential", "fetchTimeoutMs", "maxAgeSeconds")
                    .containsExactly("user", CREDENTIAL, 3000, 60);
            assertThat(waitForResult(requestId))
                    .usingRecursiveComparison()
                    .withStrictTypeChecking()
                    .ignoringFields("sentAtNanos")
                    .isEqualTo(result);
        }
        assertThat(ownerPods.openSessionCount).hasValue(1);
        Map<Member, PeerLoad> loads = executor.fetcher.getPeerLoads();
        assertThat(loads).containsOnlyKeys(owner.getSelf(), successor.getSelf());
        assertThat(loads.get(owner.getSelf()).report()).containsExactly(101);
        assertThat(loads.get(successor.getSelf()).report()).containsExactly(102);
        TlsAssertions.assertRefusesClientWithoutCertificate(certificates, owner.fetcher.getPort());

        session.close();
        waitUntil(() -> ownerPods.openSessionCount.get() == 0);
    }

    @Test
    void translatedTimesNeverMakeResponseLookFresher() throws Exception {
        startNodes(null);
        long acceptedAtNanos = owner.getNanos();
        int requestId = sendRequest(openSession(60));
        Request request = ownerPods.takeRequest();
        Fetched document = createDocument(10, 0);
        request.complete(document);

        long sentAtNanos = ((Fetched) waitForResult(requestId)).sentAtNanos() + owner.clockOffsetNanos;

        assertThat(request.context().acceptedAtNanos()).isBetween(acceptedAtNanos, document.sentAtNanos());
        assertThat(sentAtNanos).isBetween(acceptedAtNanos, document.sentAtNanos());
    }

    @Test
    void requestsOfCrashedOwnerWaitAndGoToItsSuccessor() throws Exception {
        startNodes(null);
        FetchSession session = openSession(60);
        int sentId = sendRequest(session);
        ownerPods.takeRequest();

        owner.fetcher.close();
        int unsentId = sendRequest(session);
        waitUntil(() -> session.getFaultDelayNanos() > Duration.ofMillis(300).toNanos());
        assertThat(results).isEmpty();
        assertThat(executor.reportedMembers).contains(owner.getSelf());
        replaceOwner();

        assertThat(waitForResult(sentId)).isEqualTo(ABSENT);
        assertThat(waitForResult(unsentId)).isEqualTo(ABSENT);
    }

    @Test
    void pausedOwnerCausesFaultDelayAndItsLateResultIsDropped() throws Exception {
        startNodes(null);
        FetchSession session = openSession(60);
        int requestId = sendRequest(session);
        Request request = ownerPods.takeRequest();
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        try {
            owner.eventLoops.execute(resumed::join);
            waitUntil(() -> session.getFaultDelayNanos() > 0);
            replaceOwner();
            waitForResult(requestId);
            request.complete(new FetchResult.Denied(403));
        } finally {
            resumed.complete(null);
        }

        waitUntil(() -> ownerPods.openSessionCount.get() == 0);
        assertThat(results).containsEntry(requestId, ABSENT);
    }

    @Test
    void pausedOwnerDelaysOnlySessionsThatAskIt() throws Exception {
        startNodes(null);
        FetchSession earlier = openSession(60);
        FetchSession later = openSession(60);
        sendRequest(earlier);
        ownerPods.takeRequest();
        CompletableFuture<Void> resumed = new CompletableFuture<>();
        try {
            owner.eventLoops.execute(resumed::join);
            waitUntil(() -> earlier.getFaultDelayNanos() > 0);
            assertThat(later.getFaultDelayNanos()).isZero();

            sendRequest(later);

            waitUntil(() -> later.getFaultDelayNanos() > 0);
        } finally {
            resumed.complete(null);
        }
    }

    @Test
    void returnedRequestFollowsOwnershipBetweenRemoteAndLocal() throws Exception {
        startNodes(null);
        int requestId = sendRequest(openSession(60));
        Request remoteRequest = ownerPods.takeRequest();

        cluster.setOwners(shard -> executor.getSelf());
        remoteRequest.returnToExecutor();
        Request localRequest = executorPods.takeRequest();
        replaceOwner();
        localRequest.returnToExecutor();

        assertThat(waitForResult(requestId)).isEqualTo(ABSENT);
    }

    @Test
    void countsWaitOfReturnedRequestAsFaultDelay() throws Exception {
        Duration minDelay = Duration.ofMillis(500);
        startNodes(null);
        FetchSession session = openSession(60);
        int requestId = sendRequest(session);
        Request remoteRequest = ownerPods.takeRequest();

        Thread.sleep(minDelay.toMillis() + 100);
        cluster.setOwners(shard -> executor.getSelf());
        remoteRequest.returnToExecutor();
        Request localRequest = executorPods.takeRequest();
        Duration remoteDelay = Duration.ofNanos(session.getFaultDelayNanos());
        Thread.sleep(minDelay.toMillis() + 100);
        replaceOwner();
        localRequest.returnToExecutor();

        assertThat(waitForResult(requestId)).isEqualTo(ABSENT);
        assertThat(remoteDelay).isGreaterThanOrEqualTo(minDelay);
        assertThat(Duration.ofNanos(session.getFaultDelayNanos()))
                .isBetween(remoteDelay.plus(minDelay), Duration.ofMinutes(1));
    }

    @Test
    void countsNoWaitOfReturnedBackgroundRequestAsFaultDelay() throws Exception {
        Duration holdTime = Duration.ofSeconds(2);
        startNodes(null);
        FetchSession session = openSession(60);
        sendRequest(session, "", FetchPriority.BACKGROUND);
        Request remoteRequest = ownerPods.takeRequest();

        Thread.sleep(holdTime.toMillis());
        cluster.setOwners(shard -> executor.getSelf());
        remoteRequest.returnToExecutor();
        executorPods.takeRequest();

        assertThat(Duration.ofNanos(session.getFaultDelayNanos())).isLessThan(holdTime.dividedBy(2));
    }

    @Test
    void lateResultOfClosedSessionNeverReachesAnotherSession() throws Exception {
        startNodes(null);
        FetchSession closedSession = openSession(60);
        sendRequest(closedSession);
        Request lateRequest = ownerPods.takeRequest();
        closedSession.close();
        int requestId = sendRequest(openSession(60));
        Request request = ownerPods.takeRequest();
        assertThat(request.id()).as("slot in both sessions").isEqualTo(lateRequest.id());

        lateRequest.complete(createDocument(10, 0));
        request.complete(ABSENT);

        assertThat(waitForResult(requestId)).isEqualTo(ABSENT);
        assertThat(results).hasSize(1);
    }

    @Test
    void reportsFaultDelayOfOwner() throws Exception {
        startNodes(null);
        FetchSession session = openSession(60);
        sendRequest(session);

        ownerPods.setFaultDelay(10 * MINUTE_NANOS);

        waitUntil(() -> session.getFaultDelayNanos() >= 10 * MINUTE_NANOS);
        assertThat(session.getFaultDelayNanos()).isLessThan(11 * MINUTE_NANOS);
    }

    @Test
    void reportsLagOfOwnerAsFaultDelay() throws Exception {
        startNodes(null);
        FetchSession session = openSession(60);
        sendRequest(session);

        ownerPods.setLag(10 * MINUTE_NANOS);

        waitUntil(() -> session.getFaultDelayNanos() >= 10 * MINUTE_NANOS);
        assertThat(session.getFaultDelayNanos()).isLessThan(11 * MINUTE_NANOS);
    }

    @Test
    void reportsPoolDelayOfOwner() throws Exception {
        startNodes(null);
        FetchSession session = openSession(60);
        sendRequest(session);
        ownerPods.setFaultDelay(MINUTE_NANOS);
        waitUntil(() -> session.getFaultDelayNanos() >= MINUTE_NANOS);
        assertThat(session.hasPoolDelay()).isFalse();

        ownerPods.poolDelayed = true;
        ownerPods.setFaultDelay(2 * MINUTE_NANOS);

        waitUntil(session::hasPoolDelay);
    }

    @Test
    void passesRenewedCredentialToOwnerBeforeAndAfterTheFirstRequest() throws Exception {
        startNodes(null);
        FetchSession session = openSession(60);
        PodCredential second = new PodCredential.Bearer("second");
        PodCredential third = new PodCredential.Bearer("third", Instant.ofEpochMilli(3));

        session.updateCredential(second);
        sendRequest(session);
        assertThat(ownerPods.takeRequest().context().credential()).isEqualTo(second);
        session.updateCredential(third);

        waitUntil(() -> ownerPods.updatedCredentials.contains(third));

        PodCredential issued = new PodCredential.IssuedToken(
                new PodCredential.Dpop("t", Map.of("kty", "EC"), Instant.ofEpochMilli(7)), "ab");
        session.updateCredential(issued);

        waitUntil(() -> ownerPods.updatedCredentials.contains(issued));
    }

    @Test
    void passesExtendedDeadlineToOwner() throws Exception {
        startNodes(null);
        FetchSession session = openSession(60);
        sendRequest(session);
        ownerPods.takeRequest();

        session.updateDeadline(System.nanoTime() + 100 * MINUTE_NANOS);

        waitUntil(() -> !ownerPods.deadlineExtensions.isEmpty());
        assertThat(ownerPods.deadlineExtensions.remove()).isBetween(95 * MINUTE_NANOS, 101 * MINUTE_NANOS);
    }

    @Test
    void opensSessionWithDeadlineThatWasExtendedBeforeItsFirstRequest() throws Exception {
        startNodes(null);
        FetchSession session = openSession(60);

        session.updateDeadline(System.nanoTime() + 100 * MINUTE_NANOS);
        sendRequest(session);

        FetchContext context = ownerPods.takeRequest().context();
        assertThat(context.deadlineNanos() - context.acceptedAtNanos())
                .isBetween(95 * MINUTE_NANOS, 101 * MINUTE_NANOS);
    }

    @Test
    void cachesOnlyShareableDocumentsAndHonorsMaxAge() throws Exception {
        startNodes(null);
        ownerPods.requestHandler = request -> request.complete(createDocument(10, 0));
        fetchRepeatedly(3, 60);
        assertThat(executor.fetcher.getCount(PeerCounter.HOT_CACHE_HITS)).isZero();

        ownerPods.requestHandler = request -> request.complete(createDocument(10, MINUTE_NANOS));
        fetchRepeatedly(5, 60);
        assertThat(executor.fetcher.getCount(PeerCounter.HOT_CACHE_HITS)).isEqualTo(3);

        fetchRepeatedly(2, 0);
        assertThat(executor.fetcher.getCount(PeerCounter.HOT_CACHE_HITS)).isEqualTo(3);
    }

    @Test
    void passesRepresentationToOwnerAndKeepsIssuerResponsesApartFromHotDocuments() throws Exception {
        startNodes(null);
        ownerPods.requestHandler = request -> request.complete(
                createDocument(10 + request.context().representation().ordinal(), MINUTE_NANOS));

        for (Representation representation :
                List.of(Representation.ISSUER_METADATA, Representation.RDF, Representation.ISSUER_METADATA)) {
            for (int count = 0; count < 3; count++) {
                FetchSession session = openSession(createContext(60).withRepresentation(representation));
                assertThat(((Fetched) waitForResult(sendRequest(session))).body())
                        .hasSize(10 + representation.ordinal());
            }
        }
        assertThat(executor.fetcher.getCount(PeerCounter.HOT_CACHE_HITS)).isEqualTo(1);
    }

    @Test
    void givesEachSessionOnlyBlocksOfItsOwnPredicates() throws Exception {
        startNodes(null);
        Fetched document = createDocument(10, MINUTE_NANOS);
        ownerPods.requestHandler = request -> request.complete(document.withBody(
                createBlock(request.context().predicates()), request.context().predicates()));
        PredicateSet likes = PredicateSet.of(List.of("urn:like".getBytes(UTF_8)));
        PredicateSet posts = PredicateSet.of(List.of("urn:post".getBytes(UTF_8)));

        for (PredicateSet predicates : Arrays.asList(likes, posts, null)) {
            for (int count = 0; count < 3; count++) {
                Fetched actual = (Fetched) waitForResult(sendRequest(openSession(60, predicates)));
                assertThat(actual.projection()).isSameAs(predicates);
                assertThat(actual.body()).isEqualTo(createBlock(predicates));
            }
        }
        assertThat(executor.fetcher.getCount(PeerCounter.HOT_CACHE_HITS)).isEqualTo(3);
    }

    @Test
    void largeBodyIsTransferredOnceAndDoesNotBlockSmallResults() throws Exception {
        startNodes(null);
        Fetched hub = createDocument(15_000_001, 0);
        Fetched otherLarge = createDocument(BodyDownloader.CHUNK_BYTES * 2, 0);
        FetchSession session = openSession(60);
        List<FetchResult> responses = List.of(hub, hub, otherLarge, ABSENT);
        responses.forEach(response -> sendRequest(session));
        waitUntil(() -> ownerPods.requests.size() == responses.size());

        owner.eventLoops.execute(
                () -> responses.forEach(response -> ownerPods.requests.remove().complete(response)));
        waitUntil(() -> results.size() == responses.size());
        int laterId = sendRequest(session);
        ownerPods.takeRequest().complete(hub);

        assertThat(((Fetched) waitForResult(laterId)).body()).isSameAs(((Fetched) results.get(0)).body());
        assertThat(Arrays.mismatch(((Fetched) results.get(1)).body(), hub.body()))
                .isEqualTo(-1);
        assertThat(Arrays.mismatch(((Fetched) results.get(2)).body(), otherLarge.body()))
                .isEqualTo(-1);
        assertThat(resultOrder.peek()).isEqualTo(3);
        assertThat(owner.fetcher.getCount(PeerCounter.BYTES_SENT)).isLessThan(16_000_000);
    }

    @Test
    void boundsOpenRequestsAtOwnerAndAnswersAll() throws Exception {
        startNodes(null);
        FetchSession session = openSession(60);
        ownerPods.backlogCount = RequestWindow.OWNER_CAPACITY;
        int share = RequestWindow.OWNER_CAPACITY / 2;
        int requestCount = share + 20_000;
        for (int count = 0; count < requestCount; count++) {
            sendRequest(session);
        }
        await().atMost(TIMEOUT).during(Duration.ofMillis(300)).until(() -> ownerPods.requests.size() == share);

        Fetched document = createDocument(1000, 0);
        for (int count = 0; count < requestCount; count++) {
            ownerPods.takeRequest().complete(document);
        }

        waitUntil(() -> results.size() == requestCount);
    }

    @Test
    void fullOwnerReceivesQueuedRequestsByPriorityAndAge() throws Exception {
        startNodes(null);
        FetchSession older = openSession(60);
        FetchSession newer = openSession(60);
        FetchSession closed = openSession(60);
        List<Request> openRequests = fillWindow(older);
        sendRequest(older, "/4", FetchPriority.BACKGROUND);
        sendRequest(newer, "/3", FetchPriority.NORMAL);
        sendRequest(closed, "/0", FetchPriority.URGENT);
        sendRequest(older, "/2", FetchPriority.NORMAL);
        sendRequest(newer, "/1", FetchPriority.URGENT);
        closed.close();
        waitUntil(() -> newer.getFaultDelayNanos() > Duration.ofMillis(300).toNanos());
        waitUntil(() -> executor.fetcher.getQueuedRequestCount() == 4);
        assertThat(ownerPods.requests).isEmpty();

        for (int rank = 1; rank <= 3; rank++) {
            openRequests.get(rank).complete(ABSENT);
            assertThat(ownerPods.takeRequest().url()).isEqualTo(URL + "/" + rank);
        }
        assertThat(executor.fetcher.getQueuedRequestCount()).isEqualTo(1);
        ownerPods.backlogCount = openRequests.size();

        assertThat(ownerPods.takeRequest().url()).isEqualTo(URL + "/4");
    }

    @Test
    void queuedRequestsOfCrashedOwnerGoToItsSuccessor() throws Exception {
        startNodes(null);
        FetchSession session = openSession(60);
        fillWindow(session);
        sendRequest(session);
        waitUntil(() -> executor.fetcher.getQueuedRequestCount() == 1);

        owner.fetcher.close();
        replaceOwner();

        waitUntil(() -> results.size() == nextRequestId);
    }

    @Test
    void closesConnectionWithOtherProtocolVersion() throws Exception {
        startNodes(null);
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), owner.fetcher.getPort())) {
            socket.setSoTimeout((int) TIMEOUT.toMillis());
            DataOutputStream output = new DataOutputStream(socket.getOutputStream());
            output.writeInt(5);
            output.writeByte(0);
            output.writeInt(99);

            assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(200);
        }
        assertThat(owner.fetcher.getConnectionCount()).isEqualTo(2);
    }

    private void startNodes(ClusterCertificates certificates) throws IOException {
        PeerConfig config = new PeerConfig("127.0.0.1", 0, certificates, Long.MAX_VALUE);
        executor = cluster.startNode(config, executorPods, 1);
        owner = cluster.startNode(config, ownerPods, 1);
        successor = cluster.startNode(config, successorPods, 1);
        successorPods.requestHandler = request -> request.complete(ABSENT);
        cluster.connectNodes();
        cluster.setOwners(shard -> owner.getSelf());
    }

    private void replaceOwner() {
        cluster.setOwners(shard -> successor.getSelf());
        cluster.setMembers(List.of(executor, successor));
    }

    /** The first predicate stands in for a block. */
    private static byte[] createBlock(PredicateSet predicates) {
        return predicates == null ? new byte[0] : predicates.getPredicates().get(0);
    }

    private FetchSession openSession(int maxAgeSeconds) {
        return openSession(maxAgeSeconds, null);
    }

    private FetchSession openSession(int maxAgeSeconds, PredicateSet predicates) {
        return openSession(createContext(maxAgeSeconds).withPredicates(predicates));
    }

    private FetchContext createContext(int maxAgeSeconds) {
        long nowNanos = executor.getNanos();
        return new FetchContext("user", CREDENTIAL, nowNanos, nowNanos + MINUTE_NANOS, 3000, maxAgeSeconds);
    }

    private FetchSession openSession(FetchContext context) {
        return executor.fetcher.openSession(context, (requestId, result) -> {
            resultOrder.add(requestId);
            results.put(requestId, result);
        });
    }

    /** Makes the owner report that it is full, sends this executor's share of its capacity, and returns those requests. */
    private List<Request> fillWindow(FetchSession session) throws InterruptedException {
        ownerPods.backlogCount = RequestWindow.OWNER_CAPACITY;
        int share = RequestWindow.OWNER_CAPACITY / 2;
        for (int count = 0; count < share; count++) {
            sendRequest(session);
        }
        List<Request> requests = new ArrayList<>();
        while (requests.size() < share) {
            requests.add(ownerPods.takeRequest());
        }
        return requests;
    }

    private int sendRequest(FetchSession session) {
        return sendRequest(session, "", FetchPriority.NORMAL);
    }

    private int sendRequest(FetchSession session, String urlSuffix, FetchPriority priority) {
        session.requestDocument(nextRequestId, URL + urlSuffix, priority);
        session.flushRequests();
        return nextRequestId++;
    }

    private void fetchRepeatedly(int queryCount, int maxAgeSeconds) {
        for (int count = 0; count < queryCount; count++) {
            waitForResult(sendRequest(openSession(maxAgeSeconds)));
        }
    }

    private FetchResult waitForResult(int requestId) {
        waitUntil(() -> results.containsKey(requestId));
        return results.get(requestId);
    }

    private static void waitUntil(Callable<Boolean> condition) {
        await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(5)).until(condition);
    }

    /** The first bytes of the random body stand in for its hash. */
    private Fetched createDocument(int length, long sharedLifetimeNanos) {
        byte[] body = new byte[length];
        new Random(length).nextBytes(body);
        Access access = sharedLifetimeNanos > 0 ? Access.ANONYMOUS : Access.CREDENTIALED;
        return new Fetched(
                body, "text/turtle", Arrays.copyOf(body, 32), access, 42, owner.getNanos(), sharedLifetimeNanos);
    }
}
