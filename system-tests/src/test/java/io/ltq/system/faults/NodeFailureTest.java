package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryEvent;
import io.ltq.api.QueryStream;
import io.ltq.api.Reachability;
import io.ltq.bench.record.QueryRecord;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.Faults;
import io.ltq.system.harness.PromiseAssertions;
import io.ltq.system.harness.Threads;
import io.ltq.system.harness.UserQuery;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Nodes crash and pause while they execute queries, own pods and store logs. */
@Tag("slow")
class NodeFailureTest extends SharedDeploymentTest {
    NodeFailureTest() {
        super(/* nodeCount= */ 5);
    }

    @Test
    void resumesTheQueriesOfAKilledNode() throws Exception {
        List<QueryRecord> records = FaultRun.verifyScenario(
                deployment, run -> run.findStreamingQuery().executor().killProcess());

        assertThat(records.stream().filter(QueryRecord::wasResumed).count()).isPositive();
    }

    @Test
    void resumesQueriesUnderTheDemandRule() throws Exception {
        List<QueryRecord> records = FaultRun.recordScenario(
                deployment,
                random -> UserQuery.sampleHomepage(deployment.getWorld(), random)
                        .withOptions(request -> request.setReachability(Reachability.ofRule(Reachability.Rule.DEMAND))),
                run -> run.findStreamingQuery().executor().killProcess());

        assertThat(FaultRun.verifyRecords(deployment, records)).anyMatch(QueryRecord::wasResumed);
    }

    @Test
    void fencesANodeThatWasPausedPastItsLease() throws Exception {
        FaultRun.verifyScenario(deployment, run -> {
            // Past the lease alone, past the removal, and past the coordinator session.
            for (Duration pause : List.of(Duration.ofSeconds(1), Duration.ofSeconds(3), FaultRun.LONG_OUTAGE)) {
                Faults.pauseProcesses(List.of(run.findStreamingQuery().executor()), pause);
                cluster.waitUntilReady();
                run.waitForProgress();
            }
        });
    }

    @Test
    void survivesACrashOfTheSuccessorAfterTheTakeover() throws Exception {
        FaultRun.verifyScenario(deployment, run -> {
            FaultRun.StreamingQuery query = run.findStreamingQuery();
            query.executor().killProcess();
            run.resumeQuery(query, cluster.getNodes()).close();
            run.findExecutor(query).killProcess();
            Faults.restoreCluster(cluster);
        });
    }

    @Test
    void sendsTheSameRowsToClientsThatResumeOnDifferentNodes() throws Exception {
        FaultRun.verifyScenario(deployment, run -> {
            FaultRun.StreamingQuery query = run.findStreamingQuery();
            query.executor().killProcess();
            List<ClusterProcess> survivors =
                    cluster.getNodes().stream().filter(ClusterProcess::isAlive).toList();

            List<List<QueryEvent>> streams = Threads.runConcurrently(
                    survivors.size(),
                    index -> PromiseAssertions.readRows(run.resumeQuery(query, List.of(survivors.get(index)))));

            assertThat(streams)
                    .hasSize(4)
                    .allSatisfy(rows -> assertThat(rows).isNotEmpty().isEqualTo(streams.get(0)));
        });
    }

    @Test
    void sendsTheEndToAClientThatWasCutOffAfterTheLastRow() throws Exception {
        FaultRun.verifyScenario(deployment, run -> {
            FaultRun.StreamingQuery query = run.findStreamingQuery();
            List<QueryEvent> events = PromiseAssertions.readEvents(run.resumeQuery(query, cluster.getNodes()));
            QueryEvent.End end = (QueryEvent.End) events.get(events.size() - 1);
            query.executor().killProcess();

            QueryStream remainder =
                    deployment.createClient(query.query().viewer()).resumeQuery(query.id(), end.rowCount());

            assertThat(PromiseAssertions.readEvents(remainder))
                    .endsWith(end)
                    .noneMatch(QueryEvent.Row.class::isInstance);
        });
    }
}
