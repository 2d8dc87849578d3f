package io.ltq.cluster.peer;

import static io.ltq.cluster.peer.PeerTestCluster.ORIGIN;
import static io.ltq.cluster.peer.PeerTestCluster.TIMEOUT;
import static io.ltq.fetch.FetchTimes.QUERY_LIFETIME_NANOS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.api.Access;
import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.cluster.peer.PeerTestCluster.Node;
import io.ltq.cluster.peer.replay.ReplayingFetcher;
import io.ltq.cluster.peer.replay.RetainedSession;
import io.ltq.cluster.peer.transport.PeerCounters;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.ltq.engine.spi.FetchSession;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An executor is lost, and another node asks the owner for the same documents. */
class ResultReplayTest {
    private static final PredicateSet PREDICATES = PredicateSet.of(List.of("urn:like".getBytes(UTF_8)));
    private static final FetchResult FETCHED_AGAIN = new FetchResult.Absent(410);

    private final PeerTestCluster cluster = new PeerTestCluster();
    private final ScriptedFetcher ownerPods = new ScriptedFetcher();
    private Node executor;
    private Node owner;
    private Node successor;

    @BeforeEach
    void startNodes() throws IOException {
        PeerConfig config = new PeerConfig("127.0.0.1", 0, null, Long.MAX_VALUE);
        executor = cluster.startNode(config, new ScriptedFetcher(), 1);
        owner = cluster.startNode(config, ownerPods, 1);
        successor = cluster.startNode(config, new ScriptedFetcher(), 1);
        cluster.connectNodes();
        cluster.setOwners(shard -> owner.getSelf());
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
    }

    @Test
    void replaysResultsToRemoteAndLocalSuccessor() {
        List<FetchResult> expected = List.of(
                createDocument("text/turtle", 10).withBody(new byte[] {1, 2}, PREDICATES),
                createDocument("text/turtle", BodyDownloader.CHUNK_BYTES),
                createDocument("application/ld+json", 30),
                new FetchResult.Redirected(ORIGIN + "/pod/target"),
                new FetchResult.Missed(Reason.TIMEOUT, 0));
        fetchAndLoseExecutor(createContext(executor, "user", "token").withQueryId("query"), expected);

        for (Node node : List.of(successor, owner)) {
            assertThat(fetchDocuments(node, createContext(node, "user", "token").withQueryId("query"), expected.size()))
                    .usingRecursiveComparison()
                    .ignoringFields("sentAtNanos")
                    .isEqualTo(expected);
        }
        assertThat(owner.fetcher.getCount(PeerCounter.RESULTS_REPLAYED)).isEqualTo(2L * expected.size());
    }

    @Test
    void replayedDocumentNeverLooksFresher() {
        Fetched document = createDocument("text/turtle", 10);
        fetchAndLoseExecutor(createContext(executor, "user", "token").withQueryId("query"), List.of(document));

        FetchContext context = createContext(successor, "user", "token").withQueryId("query");
        Fetched replayed = (Fetched) fetchDocuments(successor, context, 1).get(0);

        assertThat(replayed.sentAtNanos() - successor.clockOffsetNanos)
                .isLessThanOrEqualTo(document.sentAtNanos() - owner.clockOffsetNanos);
    }

    @Test
    void replaysNothingToAnotherQueryUserCredentialOrPredicateSet() {
        fetchAndLoseExecutor(
                createContext(executor, "user", "token").withQueryId("query"),
                List.of(createDocument("text/turtle", 10)));

        assertThat(List.of(
                        createContext(successor, "user", "token").withQueryId("other"),
                        createContext(successor, "other", "token").withQueryId("query"),
                        createContext(successor, "user", "other").withQueryId("query"),
                        createContext(successor, "user", null).withQueryId("query"),
                        createContext(successor, "user", "token")
                                .withQueryId("query")
                                .withPredicates(null)))
                .allSatisfy(context ->
                        assertThat(fetchDocuments(successor, context, 1)).containsExactly(FETCHED_AGAIN));
    }

    @Test
    void replaysNothingBetweenSessionsWithoutQueryId() {
        fetchAndLoseExecutor(createContext(executor, "user", "token"), List.of(createDocument("text/turtle", 10)));

        assertThat(fetchDocuments(successor, createContext(successor, "user", "token"), 1))
                .containsExactly(FETCHED_AGAIN);
    }

    @Test
    void fetchesLargeAndShedDocumentsAgain() {
        List<FetchResult> results = List.of(
                createDocument("text/turtle", 10),
                new FetchResult.Missed(Reason.POD_RATE_LIMIT, 0),
                createDocument("application/ld+json", BodyDownloader.CHUNK_BYTES + 1),
                createDocument("application/ld+json", 10));
        fetchAndLoseExecutor(createContext(executor, "user", "token").withQueryId("query"), results);

        List<FetchResult> actual = fetchDocuments(
                successor, createContext(successor, "user", "token").withQueryId("query"), results.size());

        assertThat(actual.subList(1, 3)).containsOnly(FETCHED_AGAIN);
        assertThat(((Fetched) actual.get(3)).contentType()).isEqualTo("application/ld+json");
    }

    @Test
    void replaysNoResultThatTheOldDeadlineCaused() {
        List<FetchResult> results = List.of(
                createDocument("text/turtle", 10),
                new FetchResult.Missed(Reason.POD_UNAVAILABLE, 0),
                createDocument("text/turtle", 10).asAnonymousCopy());
        fetchAndLoseExecutor(createContext(executor, "user", "token").withQueryId("query"), results);

        List<FetchResult> actual = fetchDocuments(
                successor, createContext(successor, "user", "token").withQueryId("query"), results.size());

        assertThat(actual.get(0)).isInstanceOf(Fetched.class);
        assertThat(actual.subList(1, 3)).containsOnly(FETCHED_AGAIN);
    }

    @Test
    void replaysResultThatArrivesAfterTheLoss() throws InterruptedException {
        FetchSession session = executor.fetcher.openSession(
                createContext(executor, "user", "token").withQueryId("query"), (requestId, result) -> {});
        session.requestDocument(0, ORIGIN + "/pod/0", FetchPriority.NORMAL);
        session.flushRequests();
        ScriptedFetcher.Request request = ownerPods.takeRequest();
        loseExecutor();
        FetchResult timeout = new FetchResult.Missed(Reason.TIMEOUT, 0);

        request.complete(timeout);

        assertThat(fetchDocuments(
                        successor, createContext(successor, "user", "token").withQueryId("query"), 1))
                .containsExactly(timeout);
    }

    @Test
    void decodesHistoryOffTheEventLoopAndKeepsResultThatArrivesMeanwhile() throws InterruptedException {
        List<Runnable> backgroundTasks = new CopyOnWriteArrayList<>();
        owner.backgroundExecutor = backgroundTasks::add;
        List<FetchResult> expected = List.of(new FetchResult.Denied(403), new FetchResult.Missed(Reason.TIMEOUT, 0));
        List<FetchResult> delivered = new CopyOnWriteArrayList<>();
        FetchSession session = executor.fetcher.openSession(
                createContext(executor, "user", "token").withQueryId("query"),
                (requestId, result) -> delivered.add(result));
        session.requestDocument(0, ORIGIN + "/pod/0", FetchPriority.NORMAL);
        session.requestDocument(1, ORIGIN + "/pod/1", FetchPriority.NORMAL);
        session.flushRequests();
        ownerPods.takeRequest().complete(expected.get(0));
        ScriptedFetcher.Request openRequest = ownerPods.takeRequest();
        await().atMost(TIMEOUT).until(() -> delivered.size() == 1);
        ownerPods.requestHandler = request -> request.complete(FETCHED_AGAIN);
        loseExecutor();
        FetchContext resumed = createContext(successor, "user", "token").withQueryId("query");

        openRequest.complete(expected.get(1));
        assertThat(fetchDocuments(successor, resumed, 2)).containsOnly(FETCHED_AGAIN);
        backgroundTasks.forEach(Runnable::run);

        assertThat(fetchDocuments(successor, resumed, 2)).isEqualTo(expected);
    }

    @Test
    void ownerWithoutLeaseRetainsNothing() {
        owner.hasLease = false;
        fetchAndLoseExecutor(
                createContext(executor, "user", "token").withQueryId("query"),
                List.of(new FetchResult.Missed(Reason.TIMEOUT, 0)));

        assertThat(ownerPods.openSessionCount).hasValue(0);
        assertThat(fetchDocuments(
                        successor, createContext(successor, "user", "token").withQueryId("query"), 1))
                .containsExactly(FETCHED_AGAIN);
    }

    @Test
    void continuesSessionWithItsTimeOfAcceptanceUntilRetentionEnds() throws InterruptedException {
        AtomicLong nowNanos = new AtomicLong();
        ReplayingFetcher fetcher = new ReplayingFetcher(ownerPods, new PeerCounters(), nowNanos::get);
        FetchContext original =
                createContext(owner, "user", "token").withQueryId("query").withAcceptedAtNanos(1);
        fetcher.retainSession(new RetainedSession(original, ownerPods.openSession(original, null, null)));

        assertThat(readAcceptedAtNanos(fetcher, original.withAcceptedAtNanos(2)))
                .isEqualTo(1);
        nowNanos.set(2 * QUERY_LIFETIME_NANOS);
        assertThat(readAcceptedAtNanos(fetcher, original.withAcceptedAtNanos(2)))
                .isEqualTo(2);
        await().atMost(TIMEOUT).until(() -> ownerPods.openSessionCount.get() == 0);
    }

    private long readAcceptedAtNanos(LocalFetcher fetcher, FetchContext context) throws InterruptedException {
        try (FetchSession session = fetcher.openSession(context, null, null)) {
            session.requestDocument(0, ORIGIN + "/pod/0", FetchPriority.NORMAL);
            session.flushRequests();
            return ownerPods.takeRequest().context().acceptedAtNanos();
        }
    }

    private void fetchAndLoseExecutor(FetchContext context, List<FetchResult> results) {
        ownerPods.requestHandler = request -> request.complete(results.get(RequestNumber.getSlot(request.id())));
        fetchDocuments(executor, context, results.size());
        ownerPods.requestHandler = request -> request.complete(FETCHED_AGAIN);
        loseExecutor();
    }

    private void loseExecutor() {
        executor.fetcher.close();
        await().atMost(TIMEOUT).until(() -> owner.fetcher.getConnectionCount() == 1);
        // Netty reports a close to the handler in the task after the one that closed the channel.
        for (int count = 0; count < 2; count++) {
            owner.eventLoops.submit(() -> {}).syncUninterruptibly();
        }
    }

    /** Leaves the session open. */
    private static List<FetchResult> fetchDocuments(Node node, FetchContext context, int documentCount) {
        Map<Integer, FetchResult> results = new ConcurrentSkipListMap<>();
        FetchSession session = node.fetcher.openSession(context, results::put);
        for (int index = 0; index < documentCount; index++) {
            session.requestDocument(index, ORIGIN + "/pod/" + index, FetchPriority.NORMAL);
        }
        session.flushRequests();
        await().atMost(TIMEOUT).pollInterval(Duration.ofMillis(5)).until(() -> results.size() == documentCount);
        return List.copyOf(results.values());
    }

    private static FetchContext createContext(Node node, String user, String token) {
        PodCredential credential = token == null ? null : new PodCredential.Bearer(token);
        return new FetchContext(user, credential, node.getNanos(), node.getNanos() + TIMEOUT.toNanos(), 3000, 60)
                .withPredicates(PREDICATES);
    }

    private Fetched createDocument(String contentType, int length) {
        return new Fetched(new byte[length], contentType, new byte[32], Access.CREDENTIALED, 42, owner.getNanos(), 0);
    }
}
