package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.Outcome;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.record.QueryRecord;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.fixture.TestCluster;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.Faults;
import io.ltq.system.harness.OpenLoopLoad;
import io.ltq.system.harness.PromiseAssertions;
import io.ltq.system.harness.UserQuery;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node fails and never returns. */
@Tag("slow")
class LostNodeTest {
    private static final Duration RETENTION = Duration.ofSeconds(10);

    /** Of four nodes, the three that do not run a query store its log. The last step leaves only a restored copy. */
    @Test
    void restoresItsCopiesOnTheOtherNodes(@TempDir Path directory) throws Exception {
        try (Deployment deployment = Deployment.start(directory, 4, FaultRun.WORLD)) {
            TestCluster cluster = deployment.cluster();
            List<ClusterProcess> nodes = cluster.getNodes();
            Faults.waitUntilReplicated(cluster);
            QueryRecord record = runHomepage(deployment, nodes.get(0));

            nodes.get(1).killProcess();
            cluster.removeNode(nodes.get(1));
            cluster.waitForStatus("copies are missing", status -> status.underReplicatedLedgerCount() > 0);
            Faults.waitUntilReplicated(cluster);
            Faults.eraseDisk(nodes.get(2));
            Faults.eraseDisk(nodes.get(3));
            Faults.restoreCluster(cluster);

            PromiseAssertions.assertResultsRetained(deployment, List.of(record));
        }
    }

    @Test
    void servesItsResultsUntilTheirRetentionEnds(@TempDir Path directory) throws Exception {
        try (Deployment deployment =
                Deployment.start(directory, 3, FaultRun.WORLD, "--retention=" + RETENTION.toSeconds() + "s")) {
            ClusterProcess executor = deployment.cluster().getNodes().get(0);
            QueryRecord record = runHomepage(deployment, executor);
            executor.killProcess();

            LtqClient client = deployment.createClient(record.submission().viewer());
            Conditions.waitUntil("the query has expired", () -> {
                try {
                    assertThat(client.getManifest(record.manifest().id())).isEqualTo(record.manifest());
                    return false;
                } catch (LtqException e) {
                    assertThat(e.getCode()).isEqualTo(ErrorCode.QUERY_NOT_FOUND);
                    return true;
                }
            });

            // The client learns of the end with a delay, whereas the last request certainly precedes it.
            Instant lastRequestTime = record.manifest().documents().stream()
                    .filter(entry -> entry.outcome() == Outcome.READ)
                    .map(entry -> Instant.parse(entry.fetchedAt()))
                    .max(Instant::compareTo)
                    .orElseThrow();
            assertThat(Instant.now()).as("the time of expiry").isAfter(lastRequestTime.plus(RETENTION));
        }
    }

    private static QueryRecord runHomepage(Deployment deployment, ClusterProcess node) {
        UserQuery query = UserQuery.sampleHomepage(deployment.getWorld(), new SplittableRandom(OpenLoopLoad.SEED));
        QueryRecord record = Deployment.recordQuery(
                deployment.createClient(query.viewer(), List.of(node)), query.viewer(), query.request(), event -> {});
        deployment.assertVerified(record);
        return record;
    }
}
