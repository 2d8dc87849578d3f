package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStream;
import io.ltq.api.Reachability;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.record.QueryRecord;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.Faults;
import io.ltq.system.harness.PromiseAssertions;
import io.ltq.system.harness.Threads;
import io.ltq.system.harness.UserQuery;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Nodes crash within two short intervals of a query's life, which a crash at a random time would miss. */
@Tag("slow")
class CrashTimingTest extends SharedDeploymentTest {
    private static final int FIRST_VIEWER = 31_000;
    private static final int TAKEOVER_COUNT = 12;
    private static final Duration RESUME_INTERVAL = Duration.ofMillis(15);

    private record RunningQuery(
            int viewer, String id, CompletableFuture<QueryEvent> row, CompletableFuture<QueryRecord> record) {}

    CrashTimingTest() {
        super(/* nodeCount= */ 3);
    }

    @Test
    void endsAQueryWhoseNodeCrashedBetweenTheLastRowAndTheEnd() throws Exception {
        ClusterProcess executor = cluster.getNodes().get(0);
        ClusterProcess successor = cluster.getNodes().get(1);
        FaultRun.verifyScenario(deployment, run -> {
            RunningQuery query = startQuery(FIRST_VIEWER - 1, executor);
            query.row().get();
            executor.killProcess();

            assertThat(PromiseAssertions.readEvents(resumeAfterRow(query, successor)))
                    .noneMatch(QueryEvent.Row.class::isInstance)
                    .last()
                    .isInstanceOf(QueryEvent.End.class);
            assertThat(deployment
                            .createClient(query.viewer())
                            .getStatus(query.id())
                            .node())
                    .as("the node that ended the query")
                    .isEqualTo(successor.getId());
            Faults.restoreCluster(cluster);
            assertCompleteWithOneRow(query);
        });
    }

    /** The resumes are staggered, so the takeovers are at different steps when the first of them finishes. */
    @Test
    void endsQueriesWhoseSuccessorCrashedBeforeItsTakeoversFinished() throws Exception {
        ClusterProcess executor = cluster.getNodes().get(1);
        ClusterProcess successor = cluster.getNodes().get(2);
        FaultRun.verifyScenario(deployment, run -> {
            List<RunningQuery> queries =
                    Threads.runConcurrently(TAKEOVER_COUNT, index -> startQuery(FIRST_VIEWER + index, executor));
            for (RunningQuery query : queries) {
                query.row().get();
            }
            executor.killProcess();
            cluster.waitForStatus(
                    executor + " is removed", status -> status.nodes().size() == 2);

            CompletableFuture<?>[] takeovers = IntStream.range(0, TAKEOVER_COUNT)
                    .mapToObj(index -> Threads.supplyOnNewThread(() -> {
                                LockSupport.parkNanos(index * RESUME_INTERVAL.toNanos());
                                return resumeAfterRow(queries.get(index), successor);
                            })
                            .thenAccept(QueryStream::close))
                    .toArray(CompletableFuture<?>[]::new);
            CompletableFuture.anyOf(takeovers).get();
            successor.killProcess();

            Faults.restoreCluster(cluster);
            CompletableFuture.allOf(takeovers).get();
            queries.forEach(this::assertCompleteWithOneRow);
        });
    }

    /** Starts a query whose only row is in its first document. The pod limit delays its last document by 7 s. */
    private RunningQuery startQuery(int viewer, ClusterProcess node) {
        List<String> seeds = UserQuery.listPostUrls(deployment.getWorld(), viewer, 70);
        QueryRequest request = UserQuery.newRequestBuilder("SELECT DISTINCT ?found { ?s ?p ?o BIND(true AS ?found) }")
                .setSeeds(seeds)
                .setReachability(Reachability.ofRule(Reachability.Rule.NONE))
                .setTimeoutMs(60_000)
                .build();
        LtqClient client = LtqClient.newBuilder(List.of(node.getUrl()))
                .setTokenSupplier(() -> deployment.getToken(viewer))
                .setBusyTimeout(Conditions.TIMEOUT)
                .setRetryTimeout(Conditions.TIMEOUT)
                .build();
        CompletableFuture<String> id =
                new CompletableFuture<String>().orTimeout(Conditions.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
        CompletableFuture<QueryEvent> row = new CompletableFuture<>();
        CompletableFuture<QueryRecord> record =
                Threads.supplyOnNewThread(() -> Deployment.recordQuery(client, viewer, request, event -> {
                    if (event instanceof QueryEvent.Accepted accepted) {
                        id.complete(accepted.id());
                    } else if (event instanceof QueryEvent.Row) {
                        row.complete(event);
                    }
                }));
        return new RunningQuery(viewer, id.join(), row, record);
    }

    private QueryStream resumeAfterRow(RunningQuery query, ClusterProcess node) {
        return deployment.createClient(query.viewer(), List.of(node)).resumeQuery(query.id(), 1);
    }

    private void assertCompleteWithOneRow(RunningQuery query) {
        QueryRecord record = query.record().join();
        deployment.assertVerified(record);
        PromiseAssertions.assertComplete(List.of(record));
        assertThat(record.replayedRows()).hasSize(1);
    }
}
