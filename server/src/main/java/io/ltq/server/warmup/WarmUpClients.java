package io.ltq.server.warmup;

import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.Member;
import io.ltq.server.http.JsonBodies;
import io.ltq.server.idempotency.IdempotencyKey;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;

/**
 * Clients of the private cluster, each of which starts a query when its last one has ended. Feeds exercise the code that
 * runs for each document, and lookups of one document the code that runs for each call. Thread-safe.
 */
public final class WarmUpClients implements AutoCloseable {
    private static final int MAX_FEED_CLIENT_COUNT = 24;

    /** Of each kind. Each of the first feeds that end adds a client, because a cold JVM would let many time out. */
    private static final int INITIAL_CLIENT_COUNT = 4;

    private static final String FEED_PATTERN = """
            { <%s> ex:city ?city ; ex:list ?list . ?list ex:follows ?author . ?author ex:name ?name ; ex:post ?post .
              ?post ex:mentions ?city ; ex:created ?created ; ex:text ?text ; ex:size ?size FILTER(?size > 1)
              OPTIONAL { { ?post ex:like ?like . ?like ex:by ?liker } UNION { ?post ex:comment ?comment } } }
            """;
    private static final List<String> QUERIES = List.of(
            "SELECT * " + FEED_PATTERN,
            "SELECT ?post ?created ?name ?text ?liker " + FEED_PATTERN + "ORDER BY DESC(?created)",
            "SELECT ?post ?created (COUNT(DISTINCT ?like) AS ?likes) (COUNT(?comment) AS ?comments) " + FEED_PATTERN
                    + "GROUP BY ?post ?created ORDER BY DESC(?created) LIMIT 20");

    private final Vertx vertx;
    private final HttpClientAgent client;
    private final List<Member> nodes;
    private final WarmUpPods pods;
    private final WarmUpIssuer issuer;
    private final AtomicInteger startedCount = new AtomicInteger();
    private final AtomicInteger endedFeedCount = new AtomicInteger();
    private final AtomicInteger endedLookupCount = new AtomicInteger();
    private volatile boolean isClosed;

    public WarmUpClients(Vertx vertx, List<Member> nodes, WarmUpPods pods, WarmUpIssuer issuer) {
        this.vertx = vertx;
        this.nodes = nodes;
        this.pods = pods;
        this.issuer = issuer;
        client =
                vertx.createHttpClient(new PoolOptions().setHttp1MaxSize(MAX_FEED_CLIENT_COUNT + INITIAL_CLIENT_COUNT));
    }

    public void startClients() {
        for (int index = 0; index < INITIAL_CLIENT_COUNT; index++) {
            startFeedClient();
            repeatSession(this::lookUpDocument, endedLookupCount::incrementAndGet);
        }
    }

    public int getEndedFeedCount() {
        return endedFeedCount.get();
    }

    public int getEndedLookupCount() {
        return endedLookupCount.get();
    }

    @Override
    public void close() {
        isClosed = true;
        client.close().await();
    }

    private void startFeedClient() {
        repeatSession(this::readFeed, () -> {
            if (INITIAL_CLIENT_COUNT + endedFeedCount.incrementAndGet() <= MAX_FEED_CLIENT_COUNT) {
                startFeedClient();
            }
        });
    }

    private void repeatSession(IntFunction<Future<?>> session, Runnable successListener) {
        if (!isClosed) {
            vertx.timer(ClusterTimes.RETRY_INTERVAL.toMillis())
                    .compose(unused -> session.apply(startedCount.getAndIncrement()))
                    .onSuccess(unused -> successListener.run())
                    .onComplete(unused -> repeatSession(session, successListener));
        }
    }

    private Future<?> readFeed(int index) {
        QueryRequest.Builder request = createRequest(index)
                .setReachability(index % 4 == 0 ? Reachability.ofRule(Reachability.Rule.DEMAND) : null);
        return new Session(index, false, request.build()).submitQuery(index / 4);
    }

    /** The other node gets a repetition and a request for the manifest, and forwards both. */
    private Future<?> lookUpDocument(int index) {
        QueryRequest.Builder request =
                createRequest(index).setReachability(Reachability.ofRule(Reachability.Rule.NONE));
        Session session = new Session(index, index % 5 < 2, request.build());
        return session.submitQuery(index)
                .compose(path -> session.submitQuery(index + 1))
                .compose(path ->
                        session.sendCall(index + 1, new RequestOptions().setURI(path + "/manifest"), Buffer.buffer()));
    }

    private QueryRequest.Builder createRequest(int index) {
        return QueryRequest.newBuilder(WarmUpPods.PREFIXES
                        + QUERIES.get(index % QUERIES.size()).formatted(pods.getWebId(index)))
                .setFetchTimeoutMs(QueryRequest.DEFAULT_FETCH_TIMEOUT_MS / 2);
    }

    /** The calls of one user about one query. Each returns the Location header once the response has ended. */
    private final class Session {
        private final String user;
        private final boolean usesDpop;
        private final Buffer queryBody;
        private final String idempotencyKey = UUID.randomUUID().toString();
        private int submissionCount;

        Session(int index, boolean usesDpop, QueryRequest request) {
            user = "user-" + index;
            this.usesDpop = usesDpop;
            queryBody = JsonBodies.encodeLine(request);
        }

        Future<String> submitQuery(int nodeIndex) {
            return sendCall(
                    nodeIndex,
                    new RequestOptions()
                            .setMethod(HttpMethod.POST)
                            .setURI("/v1/queries")
                            .putHeader(IdempotencyKey.HEADER, idempotencyKey)
                            .putHeader(IdempotencyKey.FIRST_ATTEMPT_HEADER, String.valueOf(submissionCount++ == 0)),
                    queryBody);
        }

        Future<String> sendCall(int nodeIndex, RequestOptions options, Buffer body) {
            String nodeUrl = nodes.get(nodeIndex % nodes.size()).url();
            issuer.authorizeRequest(options, nodeUrl, user, usesDpop);
            return client.request(options.setAbsoluteURI(nodeUrl + options.getURI()))
                    .compose(request -> request.exceptionHandler(failure -> {})
                            .send(body)
                            .expecting(HttpResponseExpectation.SC_SUCCESS)
                            .compose(response -> response.exceptionHandler(failure -> {})
                                    .end()
                                    .map(response.getHeader(HttpHeaders.LOCATION))));
        }
    }
}
