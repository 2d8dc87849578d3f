package io.ltq.system.harness;

import io.ltq.api.QueryEvent;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.record.QueryRecorder;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.Deployment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/**
 * Offers Poisson arrivals until it is stopped, and keeps every client's record. Unlike {@code ltq bench}, it has no
 * fixed duration, takes any request, and exposes the running queries, so that a fault can be aimed at one. Thread-safe.
 */
public final class OpenLoopLoad implements AutoCloseable {
    /** Determines arrivals, viewers and fault schedules. */
    public static final long SEED = Long.getLong("ltq.faults.seed", 1);

    private final Deployment deployment;
    private final LtqClient client;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Queue<CompletableFuture<QueryRecord>> queries = new ConcurrentLinkedQueue<>();
    private final Map<String, UserQuery> streamingQueries = new ConcurrentHashMap<>();
    private final AtomicInteger endedCount = new AtomicInteger();
    private final Future<?> arrivals;
    private volatile boolean isStopped;

    /** Starts {@code rate} arrivals per second, each drawn by {@code querySource}. */
    public OpenLoopLoad(Deployment deployment, double rate, Function<RandomGenerator, UserQuery> querySource) {
        this(deployment, rate, /* sampleInterval= */ 1, querySource);
    }

    /** Records the rows, the manifest and the replay of only every {@code sampleInterval}th query. */
    public OpenLoopLoad(
            Deployment deployment, double rate, int sampleInterval, Function<RandomGenerator, UserQuery> querySource) {
        this.deployment = deployment;
        client = deployment.cluster().createClient();
        arrivals = threads.submit(() -> offerQueries(rate, sampleInterval, querySource));
    }

    /** Returns, by id, the queries that have sent a row and have not ended. */
    public Map<String, UserQuery> getStreamingQueries() {
        return new HashMap<>(streamingQueries);
    }

    public void waitForArrivals(int count) {
        Conditions.waitUntil(count + " queries have arrived", () -> queries.size() >= count);
    }

    /** Waits until {@code count} further queries have ended. */
    public void waitForEndedQueries(int count) {
        int expectedCount = endedCount.get() + count;
        Conditions.waitUntil(count + " further queries have ended", () -> endedCount.get() >= expectedCount);
    }

    /** Waits for every query that has arrived so far. */
    public void waitForOpenQueries() {
        Conditions.waitUntil(
                "the open queries have ended",
                CompletableFuture.allOf(queries.toArray(CompletableFuture<?>[]::new))::isDone);
    }

    /** Removes and returns the records of the queries that have ended or failed. */
    public List<QueryRecord> removeFinishedRecords() {
        List<QueryRecord> records = new ArrayList<>();
        queries.removeIf(query -> query.isDone() && records.add(query.join()));
        return records;
    }

    /** Stops the arrivals and returns all records, once every query has ended or failed. */
    public List<QueryRecord> finishQueries() throws InterruptedException, ExecutionException {
        isStopped = true;
        arrivals.get();
        List<QueryRecord> records = new ArrayList<>();
        for (CompletableFuture<QueryRecord> query : queries) {
            records.add(query.get());
        }
        return records;
    }

    @Override
    public void close() {
        isStopped = true;
        threads.shutdownNow();
    }

    private void offerQueries(double rate, int sampleInterval, Function<RandomGenerator, UserQuery> querySource) {
        SplittableRandom random = new SplittableRandom(SEED);
        long arrivalNanos = System.nanoTime();
        for (int index = 0; !isStopped; index++) {
            boolean isSampled = index % sampleInterval == 0;
            RandomGenerator queryRandom = random.split();
            queries.add(
                    CompletableFuture.supplyAsync(() -> runQuery(querySource.apply(queryRandom), isSampled), threads));
            arrivalNanos += (long) (1e9 * random.nextExponential() / rate);
            LockSupport.parkNanos(arrivalNanos - System.nanoTime());
        }
    }

    private QueryRecord runQuery(UserQuery query, boolean isSampled) {
        String token = deployment.getToken(query.viewer());
        AtomicReference<String> id = new AtomicReference<>();
        QueryRecord.Submission submission =
                new QueryRecord.Submission(query.viewer(), null, System.currentTimeMillis(), query.request());
        return QueryRecorder.recordQuery(client.withTokenSupplier(() -> token), submission, isSampled, event -> {
            if (event instanceof QueryEvent.Accepted accepted) {
                id.set(accepted.id());
            } else if (event instanceof QueryEvent.Row) {
                streamingQueries.put(id.get(), query);
            } else if (event instanceof QueryEvent.End || event instanceof QueryEvent.Failure) {
                streamingQueries.remove(id.get());
                endedCount.incrementAndGet();
            }
        });
    }
}
