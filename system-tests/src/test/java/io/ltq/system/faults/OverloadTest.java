package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.bench.record.QueryRecord;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.WorkloadQuery;
import io.ltq.simulator.world.WorldSettings;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.harness.Faults;
import io.ltq.system.harness.OpenLoopLoad;
import io.ltq.system.harness.PromiseAssertions;
import io.ltq.system.harness.UserQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The nodes may use a quarter of their CPU, so that the offered load is many times their capacity and the machine
 * still has room for the clients and pods.
 */
@Tag("slow")
class OverloadTest {
    @AutoClose
    private static Deployment deployment;

    @BeforeAll
    static void startDeployment(@TempDir Path directory) throws IOException {
        deployment = Deployment.start(
                directory,
                3,
                WorldSettings.of(Variant.HEALTHY, Variant.LIVE_EDITS).withFollowLimit(20),
                "--target-utilization=0.25");
    }

    @Test
    void refusesNewQueriesAndCompletesTheAcceptedOnesEvenIfANodeIsKilled() throws Exception {
        try (OpenLoopLoad load = new OpenLoopLoad(deployment, 2, OverloadTest::sampleHomepage)) {
            load.waitForEndedQueries(10);
            load.finishQueries();
        }
        try (OpenLoopLoad load = new OpenLoopLoad(deployment, 100, OverloadTest::sampleHomepage)) {
            load.waitForEndedQueries(60);
            deployment.cluster().getNodes().get(0).killProcess();
            load.waitForEndedQueries(20);
            List<QueryRecord> records = load.finishQueries();

            List<QueryRecord> accepted = PromiseAssertions.assertPromisesKept(deployment, records);

            PromiseAssertions.assertComplete(accepted);
            assertThat(accepted.size()).as("accepted queries").isLessThan(records.size() / 2);
        }
    }

    @Test
    void refusesAGreedyUserAndNotTheOthers() throws Exception {
        Faults.restoreCluster(deployment.cluster());
        try (OpenLoopLoad others = new OpenLoopLoad(deployment, 1, OverloadTest::sampleHomepage);
                OpenLoopLoad greedy = new OpenLoopLoad(deployment, 100, OverloadTest::sampleGreedyQuery)) {
            others.waitForEndedQueries(15);
            List<QueryRecord> greedyRecords = greedy.finishQueries();
            List<QueryRecord> otherRecords = others.finishQueries();

            List<QueryRecord> accepted = PromiseAssertions.assertPromisesKept(deployment, otherRecords);

            PromiseAssertions.assertComplete(accepted);
            assertThat(accepted.size())
                    .as("the accepted queries of other users")
                    .isGreaterThan(otherRecords.size() / 2);
            assertThat(PromiseAssertions.assertPromisesKept(deployment, greedyRecords)
                            .size())
                    .as("the accepted queries of the greedy user")
                    .isLessThan(greedyRecords.size() / 2);
        }
    }

    private static UserQuery sampleHomepage(RandomGenerator random) {
        return UserQuery.sampleHomepage(deployment.getWorld(), random);
    }

    /** One user requests the homepages of the owners of public pods, so that no pod's limit slows that user down. */
    private static UserQuery sampleGreedyQuery(RandomGenerator random) {
        WorkloadQuery homepage =
                new Workload(deployment.getWorld()).createQuery(QueryShape.ORDERED, random.nextInt(100, 100_000));
        return new UserQuery(1_000_000, UserQuery.of(homepage).request());
    }
}
