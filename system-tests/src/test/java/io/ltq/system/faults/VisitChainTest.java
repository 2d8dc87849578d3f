package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.tail.ArrivalSource;
import io.ltq.bench.verify.ChainVerifier;
import io.ltq.bench.visit.Visit;
import io.ltq.bench.visit.VisitStep;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.WorldSettings;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.harness.PromiseAssertions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Chains of queries that reuse each other's documents, while documents and permissions change every second. */
@Tag("slow")
class VisitChainTest {
    private static final WorldSettings WORLD = Deployment.createSmallWorld(
                    Variant.HEALTHY, Variant.LIVE_EDITS, Variant.DATED_CONTAINERS)
            .withFollowLimit(20);
    private static final int VISIT_COUNT = 6;
    private static final int FIRST_VIEWER = 30_000;
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(90);

    private final List<QueryRecord> records = new CopyOnWriteArrayList<>();
    private final List<VisitStep> steps = new CopyOnWriteArrayList<>();

    @Test
    void keepsPromisesInChainsThroughCrash(@TempDir Path directory) throws Exception {
        try (Deployment deployment = Deployment.start(directory, 3, WORLD)) {
            runVisits(deployment, FIRST_VIEWER - VISIT_COUNT, viewer -> createWarmUpClient(deployment, viewer));
            List<QueryRecord> recordsBeforeCrash = runVisits(deployment, FIRST_VIEWER, deployment::createClient);
            assertThat(recordsBeforeCrash.stream().filter(QueryRecord::usedPrevious))
                    .hasSize(VISIT_COUNT * (Visit.QUERY_COUNT - 1));
            assertThat(recordsBeforeCrash.stream()
                            .flatMap(record -> record.manifest().documents().stream())
                            .filter(entry -> entry.reused() != null))
                    .extracting(entry -> entry.outcome())
                    .contains(Outcome.READ, Outcome.DENIED);

            QueryRecord retained = records.get(records.size() - 1);
            int viewer = retained.submission().viewer();
            QueryRequest continuation = createRequest(deployment, viewer).toBuilder()
                    .setRetainDocuments(true)
                    .setPrevious(retained.manifest().id())
                    .setReuseSeconds(600)
                    .build();
            assertThat(recordQuery(deployment, viewer + VISIT_COUNT, continuation, event -> {})
                            .usedPrevious())
                    .isFalse();

            // Under the rule query, most posts are not among the retained documents, so the crash comes in
            // mid-traversal.
            LtqClient client = deployment.createClient(viewer);
            QueryRecord crashed = recordQuery(
                    deployment,
                    viewer,
                    continuation.toBuilder().setReachability(null).build(),
                    event -> {
                        if (event instanceof QueryEvent.Accepted accepted) {
                            deployment
                                    .cluster()
                                    .findExecutor(client, accepted.id())
                                    .killProcess();
                        }
                    });
            assertThat(crashed.wasResumed()).isTrue();
            recordQuery(deployment, viewer, continuation, event -> {});
            recordQuery(
                    deployment,
                    viewer,
                    continuation.toBuilder()
                            .setPrevious(crashed.manifest().id())
                            .build(),
                    event -> {});
            runVisits(deployment, FIRST_VIEWER + VISIT_COUNT, deployment::createClient);

            PromiseAssertions.assertComplete(PromiseAssertions.assertPromisesKept(deployment, records));
            ChainVerifier chains = new ChainVerifier(deployment.assumptions());
            records.forEach(chains::addQuery);
            assertThat(chains.listViolations()).isEmpty();
            assertThat(steps).hasSize(3 * VISIT_COUNT * Visit.QUERY_COUNT).allMatch(step -> step.shownMillis() != null);
        }
    }

    /** Runs concurrent visits and returns their records. A query that its client gives up, as after {@code busy}, fails the test. */
    private List<QueryRecord> runVisits(Deployment deployment, int firstViewer, IntFunction<LtqClient> clientFactory)
            throws Exception {
        int firstRecordIndex = records.size();
        Visit.Context context = new Visit.Context(
                new ArrivalSource(deployment.getWorld(), url -> 0), Duration.ofSeconds(1), records::add, steps::add);
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            List<Future<?>> visits = new ArrayList<>();
            for (int index = 0; index < VISIT_COUNT; index++) {
                int viewer = firstViewer + index;
                QueryRecord.Submission opening = new QueryRecord.Submission(
                        viewer,
                        QueryShape.FEED,
                        System.currentTimeMillis() + 500L * index,
                        createRequest(deployment, viewer));
                visits.add(threads.submit(() -> {
                    new Visit(context, clientFactory.apply(viewer), opening, true).runVisit(viewer % 2 == 1);
                    return null;
                }));
            }
            for (Future<?> visit : visits) {
                visit.get();
            }
            assertThat(records).extracting(QueryRecord::failure).containsOnlyNulls();
            return List.copyOf(records.subList(firstRecordIndex, records.size()));
        } finally {
            threads.shutdownNow();
        }
    }

    /**
     * Returns the only kind of client in this test that retries after {@code busy}, with which a cold node refuses the
     * first queries of a template. It calls a single node, so that consecutive viewers warm all nodes.
     */
    private static LtqClient createWarmUpClient(Deployment deployment, int viewer) {
        List<ClusterProcess> nodes = deployment.cluster().getNodes();
        return LtqClient.newBuilder(List.of(nodes.get(viewer % nodes.size()).getUrl()))
                .setRetryTimeout(RETRY_TIMEOUT)
                .setBusyTimeout(RETRY_TIMEOUT)
                .build()
                .withTokenSupplier(() -> deployment.getToken(viewer));
    }

    private QueryRecord recordQuery(
            Deployment deployment, int viewer, QueryRequest request, Consumer<QueryEvent> listener) {
        QueryRecord record = Deployment.recordQuery(deployment.createClient(viewer), viewer, request, listener);
        records.add(record);
        return record;
    }

    private static QueryRequest createRequest(Deployment deployment, int viewer) {
        return new Workload(deployment.getWorld())
                .createQuery(QueryShape.FEED, viewer).toRequest().toBuilder()
                        .setReachability(Reachability.ofRule(Reachability.Rule.DEMAND))
                        .setTimeoutMs(120_000)
                        .setFetchTimeoutMs(30_000)
                        .build();
    }
}
