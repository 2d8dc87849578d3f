package io.ltq.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryRequest;
import io.ltq.api.client.LtqClient;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.Deployment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Keeps some pods at their request limit, so that a single early request of a new owner exceeds it. Homepages at the
 * rates of these tests seldom bring a pod to its limit.
 */
final class PodSaturation implements AutoCloseable {
    private static final int DOCUMENTS_PER_POD = 20;

    /** One below the limit, because a permit is held back after a crash. */
    private static final int MIN_SATURATED_WINDOW_COUNT = 9;

    private final Deployment deployment;
    private final List<CompletableFuture<Integer>> clients;
    private volatile boolean isStopped;

    /** Starts one closed-loop client for each node, so that the demand outlasts the failure of any executor. */
    PodSaturation(Deployment deployment) {
        this.deployment = deployment;
        List<String> seeds = Deployment.WATCHED_PODS.stream()
                .flatMap(pod -> UserQuery.listPostUrls(deployment.getWorld(), pod, DOCUMENTS_PER_POD).stream())
                .toList();
        QueryRequest request = UserQuery.newRequestBuilder("SELECT * { ?s <urn:unused> ?o }")
                .setSeeds(seeds)
                .setTimeoutMs(3_000)
                .build();
        clients = IntStream.range(0, deployment.cluster().getNodes().size())
                .mapToObj(viewer ->
                        Threads.supplyOnNewThread(() -> repeatQuery(deployment.createClient(viewer), request)))
                .toList();
    }

    private int repeatQuery(LtqClient client, QueryRequest request) {
        int endedCount = 0;
        while (!isStopped) {
            try {
                PromiseAssertions.readEvents(client.submitQuery(request));
                endedCount++;
            } catch (LtqException e) {
                if (e.getCode() != ErrorCode.BUSY) {
                    throw e;
                }
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
            }
        }
        return endedCount;
    }

    /**
     * Fails unless a pod reaches its limit. The clients run until then, because a short scenario can end during the
     * handovers of the cluster's start, while pods have half of their permits.
     */
    @Override
    public void close() {
        try {
            Conditions.waitUntil(
                    "a watched pod has received " + MIN_SATURATED_WINDOW_COUNT + " requests in a second",
                    this::hasSaturatedPod);
        } finally {
            isStopped = true;
        }
        assertThat(clients.stream().mapToInt(CompletableFuture::join).sum())
                .as("the queries that saturated pods")
                .isPositive();
    }

    private boolean hasSaturatedPod() {
        return deployment.simulator().getReport().watchedPods().entrySet().stream()
                .filter(entry -> Deployment.WATCHED_PODS.contains(entry.getKey()))
                .anyMatch(entry -> entry.getValue().maxWindowCount() >= MIN_SATURATED_WINDOW_COUNT);
    }
}
