package io.ltq.server.warmup;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryRequest;
import io.ltq.cluster.Member;
import io.ltq.cluster.log.QueryLogStore;
import io.ltq.cluster.peer.ClusterFetcher;
import io.ltq.cluster.peer.LocalFetcher;
import io.ltq.cluster.peer.PeerConfig;
import io.ltq.engine.execution.Caller;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.spi.QueryLog;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PodFetcher;
import io.ltq.fetch.credential.NativeCrypto;
import io.ltq.server.admission.LoadReport;
import io.ltq.server.http.JsonBodies;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.text.ParseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Runs queries through a private cluster of two nodes in this process, so that the JVM has loaded and compiled the path
 * of a document before the node becomes an owner. It shares no state with the node, and contacts only its own loopback
 * ports. See journal/cold-start.md.
 *
 * @param peerConfig the node's own, whose address is not used
 */
public record WarmUp(
        FetchConfig fetchConfig,
        PeerConfig peerConfig,
        EventLoopGroup networkLoops,
        EventLoopGroup queryLoops,
        Executor backgroundPool) {
    private static final String HOST = "127.0.0.1";

    /** Keeps the loops busy while queries wait for pod permits. */
    private static final int CONCURRENT_QUERY_COUNT = 16;

    private static final Duration CANCELLATION_TIMEOUT = Duration.ofSeconds(5);
    private static final String PATTERN = """
            { <%s> ex:city ?city ; ex:list ?list . ?list ex:follows ?author . ?author ex:name ?name ; ex:post ?post .
              ?post ex:mentions ?city ; ex:created ?created ; ex:text ?text ; ex:size ?size FILTER(?size > 1)
              OPTIONAL { { ?post ex:like ?like . ?like ex:by ?liker } UNION { ?post ex:comment ?comment } } }
            """;
    private static final List<String> QUERIES = List.of(
            "SELECT * " + PATTERN,
            "SELECT ?post ?created ?name ?text ?liker " + PATTERN + "ORDER BY DESC(?created)",
            "SELECT ?post ?created (COUNT(DISTINCT ?like) AS ?count) " + PATTERN
                    + "GROUP BY ?post ?created ORDER BY DESC(?created) LIMIT 20");

    private static final class DiscardingLog implements QueryLog {
        @Override
        public CompletableFuture<Void> appendRecord(byte[] record) {
            return CompletableFuture.completedFuture(null);
        }

        @Override
        public void close() {}
    }

    /** Blocks for about {@code duration}, and returns the number of documents that the queries read. */
    public long runQueries(Duration duration) throws IOException, InterruptedException {
        long deadlineNanos = System.nanoTime() + duration.toNanos();
        try (WarmUpPods pods = new WarmUpPods()) {
            CompletableFuture<Void> loaded = CompletableFuture.allOf(
                    CompletableFuture.runAsync(WarmUp::verifySignature, backgroundPool), pods.requestDocument());
            FetchPolicy policy = pods.createPolicy();
            FixedMembership executorView = new FixedMembership(createMember("executor", 0), policy);
            FixedMembership ownerView = new FixedMembership(createMember("owner", 0), policy);
            try (PodFetcher podFetcher =
                            new PodFetcher(fetchConfig, () -> policy, ownerView, networkLoops, TimeSource.SYSTEM);
                    ClusterFetcher executor = startFetcher(executorView, podFetcher);
                    ClusterFetcher owner = startFetcher(ownerView, podFetcher)) {
                List<Member> members =
                        List.of(createMember("executor", executor.getPort()), createMember("owner", owner.getPort()));
                ownerView.setMembers(members.get(1), members);
                executorView.setMembers(members.get(0), members);
                QueryEngine engine = new QueryEngine(
                        EngineConfig.DEFAULT, executor, TimeSource.SYSTEM, queryLoops::next, backgroundPool);
                submitQueries(engine, pods, deadlineNanos);
                loaded.join();
                return engine.getStatistics().getDocumentsRead();
            }
        }
    }

    /** Writes a log that no query refers to, which loads the client of the bookies and connects it. */
    public static CompletableFuture<Void> writeLog(QueryLogStore store) {
        return store.createLog().thenCompose(writable -> {
            QueryLog log = writable.log();
            return log.appendRecord(new byte[1]).whenComplete((unused, failure) -> log.close());
        });
    }

    /** The first verification loads a native library. */
    private static void verifySignature() {
        try {
            ECKey key = new ECKeyGenerator(Curve.P_256).generate();
            SignedJWT jwt = new SignedJWT(
                    new JWSHeader(JWSAlgorithm.ES256),
                    new JWTClaimsSet.Builder().subject("warm-up").build());
            jwt.sign(new ECDSASigner(key));
            ECDSAVerifier verifier = new ECDSAVerifier(key);
            NativeCrypto.findProvider().ifPresent(verifier.getJCAContext()::setProvider);
            SignedJWT parsed = SignedJWT.parse(jwt.serialize());
            parsed.getJWTClaimsSet();
            parsed.verify(verifier);
        } catch (JOSEException | ParseException exception) {
            throw new IllegalStateException("cannot verify an ES256 signature", exception);
        }
    }

    private static void submitQueries(QueryEngine engine, WarmUpPods pods, long deadlineNanos)
            throws InterruptedException {
        Semaphore slots = new Semaphore(CONCURRENT_QUERY_COUNT);
        List<QueryHandle> running = new ArrayList<>();
        for (int index = 0;
                deadlineNanos - System.nanoTime() > 0
                        && slots.tryAcquire(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
                index++) {
            String text =
                    WarmUpPods.PREFIXES + QUERIES.get(index % QUERIES.size()).formatted(pods.getWebId(index));
            String body =
                    JsonBodies.encodeLine(QueryRequest.newBuilder(text).build()).toString();
            QueryHandle query = engine.startQuery(
                            engine.prepareQuery(JsonBodies.decodeObject(body, QueryRequest.class)),
                            "warm-up-" + index,
                            new Caller("user-" + index, new PodCredential.Bearer("token-" + index)),
                            new DiscardingLog())
                    .join();
            query.getStopFuture().thenRun(() -> encodeEvents(query)).whenComplete((unused, failure) -> slots.release());
            running.removeIf(other -> other.getStopFuture().isDone());
            running.add(query);
        }
        running.forEach(QueryHandle::cancelQuery);
        slots.tryAcquire(CONCURRENT_QUERY_COUNT, CANCELLATION_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS);
    }

    private static void encodeEvents(QueryHandle query) {
        JsonBodies.encodeLine(query.getAccepted());
        JsonBodies.encodeLine(query.getProgress());
        IntStream.range(0, query.getRowCount()).mapToObj(query::getRow).forEach(JsonBodies::encodeLine);
        if (query.getTerminalEvent() != null) {
            JsonBodies.encodeLine(query.getTerminalEvent());
        }
    }

    private ClusterFetcher startFetcher(FixedMembership membership, PodFetcher podFetcher) throws IOException {
        return ClusterFetcher.start(
                new PeerConfig(HOST, 0, peerConfig.certificates(), peerConfig.maxCacheBytes()),
                membership,
                LocalFetcher.of(podFetcher),
                LoadReport::encodeNotReady,
                networkLoops,
                backgroundPool,
                TimeSource.SYSTEM);
    }

    private static Member createMember(String role, int peerPort) {
        return new Member("warm-up-" + role, 1, HOST, peerPort, 0, "");
    }
}
