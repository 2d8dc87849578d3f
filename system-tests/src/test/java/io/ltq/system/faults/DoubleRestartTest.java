package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryStream;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.harness.Faults;
import io.ltq.system.harness.UserQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two of four nodes accept idempotency keys, and are then replaced by the two that were down meanwhile. */
@Tag("slow")
class DoubleRestartTest extends SharedDeploymentTest {
    private static final int VIEWER = 1_000;
    private static final int KEY_COUNT = 4;

    DoubleRestartTest() {
        super(/* nodeCount= */ 4);
    }

    @ParameterizedTest(name = "hasOverlap={0}")
    @ValueSource(booleans = {true, false})
    void repeatedKeysGetTheirFirstQueries(boolean hasOverlap) throws Exception {
        List<ClusterProcess> restarted = cluster.getNodes().subList(0, 2);
        List<ClusterProcess> holders = cluster.getNodes().subList(2, 4);
        List<String> keys = IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> hasOverlap + "-" + index)
                .toList();
        ClusterProcess.killProcesses(restarted);
        cluster.waitForStatus("two members remain", status -> status.nodes().size() == 2);
        List<String> queryIds =
                keys.stream().map(key -> submitQuery(holders, key)).toList();

        if (!hasOverlap) {
            ClusterProcess.killProcesses(holders);
        }
        for (ClusterProcess node : restarted) {
            node.startProcess();
        }
        restarted.forEach(ClusterProcess::waitUntilReady);
        ClusterProcess.killProcesses(holders);
        List<CompletableFuture<String>> repetitions = keys.stream()
                .map(key -> CompletableFuture.supplyAsync(
                        () -> submitQuery(restarted, key), task -> new Thread(task).start()))
                .toList();
        cluster.waitForStatus("two members remain", status -> status.nodes().size() == 2);
        Faults.restoreCluster(cluster);

        assertThat(repetitions).map(CompletableFuture::join).isEqualTo(queryIds);
    }

    /** Runs the query of {@code key} to its end, and returns its id. */
    private String submitQuery(List<ClusterProcess> nodes, String key) {
        String sparql = "SELECT * { <" + deployment.getWorld().getWebId(VIEWER) + "> a ?type }";
        try (QueryStream stream = deployment
                .createClient(VIEWER, nodes)
                .submitQuery(UserQuery.newRequestBuilder(sparql).build(), key)) {
            List<QueryEvent> events = Lists.newArrayList(stream);
            assertThat(events).last().isInstanceOf(QueryEvent.End.class);
            return ((QueryEvent.Accepted) events.get(0)).id();
        }
    }
}
