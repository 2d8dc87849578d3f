package io.ltq.cluster.peer;

import static io.ltq.cluster.peer.PeerTestCluster.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Access;
import io.ltq.cluster.peer.PeerTestCluster.Node;
import io.ltq.cluster.peer.ScriptedFetcher.Request;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.rdf.TripleBlockWriter;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.LinkHint;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LinkFollowingTest {
    private static final String POD = PeerTestCluster.ORIGIN + "/alice/";
    private static final PredicateSet PREDICATES =
            PredicateSet.of(List.of("urn:a-post".getBytes(UTF_8), "urn:b-list".getBytes(UTF_8)));
    private static final String PROFILE = """
            <#me> <urn:a-post> <first#it>, <second>, <first#other>, <#self>, </bob/post>, "literal" ; <urn:b-list> <list> .
            <#other> <urn:a-post> <third> .
            """;
    private static final FetchResult ABSENT = new FetchResult.Absent(404);
    private static final FetchResult GONE = new FetchResult.Absent(410);

    private final PeerTestCluster cluster = new PeerTestCluster();
    private final ScriptedFetcher ownerPods = new ScriptedFetcher();
    private final ScriptedFetcher successorPods = new ScriptedFetcher();
    private final BlockingQueue<Map.Entry<Integer, FetchResult>> results = new LinkedBlockingQueue<>();
    private Node executor;
    private Node owner;
    private Node successor;
    private FetchSession session;
    private Request firstLink;
    private Request secondLink;

    @BeforeEach
    void fetchProfile() throws Exception {
        PeerConfig config = new PeerConfig("127.0.0.1", 0, null, Long.MAX_VALUE);
        executor = cluster.startNode(config, new ScriptedFetcher(), 1);
        owner = cluster.startNode(config, ownerPods, 1);
        successor = cluster.startNode(config, successorPods, 1);
        successorPods.requestHandler = request -> request.complete(GONE);
        cluster.connectNodes();
        cluster.setOwners(shard -> owner.getSelf());
        session = executor.fetcher.openSession(
                new FetchContext("user", null, executor.getNanos(), executor.getNanos() + TIMEOUT.toNanos(), 3000, 60)
                        .withPredicates(PREDICATES),
                (requestId, result) -> results.add(Map.entry(requestId, result)));

        session.hintLinks(new LinkHint("#me", 1 << 1, 0, FetchPriority.NORMAL));
        sendRequest(0, "profile");
        ownerPods
                .takeRequest()
                .complete(new FetchResult.Fetched(
                                PROFILE.getBytes(UTF_8), "text/turtle", new byte[32], Access.ANONYMOUS, 0, 0, 0)
                        .projectTriples(POD + "profile", PREDICATES, new TripleBlockWriter()));
        firstLink = ownerPods.takeRequest();
        secondLink = ownerPods.takeRequest();
        assertThat(takeResult().getKey()).isZero();
    }

    @AfterEach
    void closeCluster() {
        cluster.close();
        assertThat(results).as("further results").isEmpty();
        assertThat(ownerPods.requests).as("further requests").isEmpty();
    }

    @Test
    void followsOnlyTheHintedLinksWithinThePod() {
        assertThat(List.of(firstLink.url(), secondLink.url())).containsExactly(POD + "first", POD + "second");
    }

    @Test
    void answersRequestsBeforeAndAfterTheResultWithoutMessage() throws InterruptedException {
        sendRequest(1, "first");
        secondLink.complete(GONE);
        firstLink.complete(ABSENT);
        assertThat(takeResult()).isEqualTo(Map.entry(1, ABSENT));

        sendRequest(2, "second");

        assertThat(takeResult()).isEqualTo(Map.entry(2, GONE));
        assertThat(executor.fetcher.getCount(PeerCounter.REQUESTS_SENT)).isEqualTo(1);
    }

    @Test
    void routesClaimedAndUnclaimedLinksAgainAfterTheOwnerIsLost() throws InterruptedException {
        sendRequest(1, "first");
        owner.fetcher.close();
        cluster.setOwners(shard -> successor.getSelf());
        cluster.setMembers(List.of(executor, successor));
        assertThat(takeResult()).isEqualTo(Map.entry(1, GONE));

        sendRequest(2, "second");

        assertThat(takeResult()).isEqualTo(Map.entry(2, GONE));
    }

    @Test
    void routesReturnedLinksToTheirNewOwner() throws InterruptedException {
        sendRequest(1, "first");
        cluster.setOwners(shard -> successor.getSelf());
        secondLink.returnToExecutor();
        firstLink.returnToExecutor();
        assertThat(takeResult()).isEqualTo(Map.entry(1, GONE));

        sendRequest(2, "second");

        assertThat(takeResult()).isEqualTo(Map.entry(2, GONE));
    }

    private void sendRequest(int requestId, String path) {
        session.requestDocument(requestId, POD + path, FetchPriority.NEAR_SEED);
        session.flushRequests();
    }

    private Map.Entry<Integer, FetchResult> takeResult() throws InterruptedException {
        return results.poll(TIMEOUT.toSeconds(), SECONDS);
    }
}
