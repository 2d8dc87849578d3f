package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.record.QueryRecord;
import io.ltq.simulator.EngineSettings;
import io.ltq.simulator.ProcessAssignment;
import io.ltq.simulator.Simulator;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.http.ServerSettings;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.fixture.TestCluster;
import io.ltq.system.harness.OpenLoopLoad;
import io.ltq.system.harness.PromiseAssertions;
import io.ltq.system.harness.UserQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pods stall, trickle, cut bodies short and close idle connections. */
@Tag("slow")
class StragglerTest {
    /** The verifier rejects a failure of a working pod, and any row or link from half a body. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void blamesOnlyThePodsThatFail(boolean usesHttp2, @TempDir Path directory) throws Exception {
        WorldSettings world =
                Deployment.createSmallWorld(Variant.BROKEN_BODIES, Variant.HANGING_PROVIDER, Variant.LIVE_EDITS);
        ServerSettings settings = ServerSettings.DEFAULT.withIdleTimeout(Duration.ofMillis(100));
        Simulator simulator = Simulator.start(
                world, usesHttp2 ? settings : settings.withoutHttp2(), ProcessAssignment.ofEphemeralPorts(false, 16));
        EngineSettings engine = usesHttp2
                ? simulator.getEngineSettings()
                : simulator.getEngineSettings().withoutHttp2();
        try (Deployment deployment = new Deployment(simulator, TestCluster.start(directory, 3, engine.toArguments()));
                OpenLoopLoad load = new OpenLoopLoad(
                        deployment, 4, random -> UserQuery.sampleHomepage(deployment.getWorld(), random))) {
            load.waitForEndedQueries(20);

            List<QueryRecord> records = PromiseAssertions.assertPromisesKept(deployment, load.finishQueries());

            assertThat(records.stream().flatMap(record -> PromiseAssertions.getEnd(record).reasons().keySet().stream()))
                    .contains(Reason.TIMEOUT, Reason.UNREACHABLE);
        }
    }

    /** No request times out within the test, so a row that waited for the provider would never arrive. */
    @Test
    void streamsEveryRowThatDoesNotDependOnAHangingProvider(@TempDir Path directory) throws IOException {
        try (Deployment deployment = Deployment.start(
                directory, 3, Deployment.createSmallWorld(Variant.HEALTHY, Variant.HANGING_PROVIDER))) {
            int viewer = 1_000;
            QueryRequest.Builder request = UserQuery.newRequestBuilder("""
                    PREFIX sn: <%s>
                    SELECT * { <%s> sn:followList ?list . ?list sn:follows ?author . ?author sn:post ?post .
                               ?post sn:like ?like . ?like sn:likedBy ?liker }
                    """.formatted(
                                    World.VOCABULARY, deployment.getWorld().getWebId(viewer)))
                    .setTimeoutMs(3_600_000);
            int rowCount = PromiseAssertions.getEnd(deployment.runVerifiedQuery(viewer, request.build()))
                    .rowCount();
            assertThat(rowCount).isPositive();
            QueryRecord record = cancelAfterRows(
                    deployment, viewer, request.setFetchTimeoutMs(3_600_000).build(), rowCount);

            assertThat(PromiseAssertions.getEnd(record).reasons()).containsOnlyKeys(Reason.CANCELLED);
        }
    }

    /** The working pods share their origins, and so their connections, with the slow ones. No request times out. */
    @Test
    void streamsEveryRowThatDoesNotDependOnAStalledPodOrATricklingBody(@TempDir Path directory) throws IOException {
        try (Deployment deployment = Deployment.start(directory, 1, Deployment.createSmallWorld(Variant.HEALTHY))) {
            List<PodHealth> states = List.of(PodHealth.STALLED, PodHealth.TRICKLING, PodHealth.WORKING);
            int podsPerState = 64;
            List<String> seeds = new ArrayList<>();
            for (int index = 0; index < states.size() * podsPerState; index++) {
                deployment.simulator().setPodHealth(100 + index, states.get(index / podsPerState));
                seeds.add(deployment.getWorld().getWebId(100 + index));
            }
            QueryRequest request = UserQuery.newRequestBuilder(
                            "SELECT DISTINCT ?document { GRAPH ?document { ?s ?p ?o } }")
                    .setSeeds(seeds)
                    .setReachability(Reachability.ofRule(Reachability.Rule.NONE))
                    .setTimeoutMs(3_600_000)
                    .setFetchTimeoutMs(3_600_000)
                    .build();

            QueryRecord record = cancelAfterRows(deployment, 1_000, request, podsPerState);

            assertThat(PromiseAssertions.getEnd(record).reasons())
                    .isEqualTo(Map.of(Reason.CANCELLED, 2 * podsPerState));
        }
    }

    /** Cancels the query once it has sent {@code rowCount} rows, and returns its verified record. */
    private static QueryRecord cancelAfterRows(Deployment deployment, int viewer, QueryRequest request, int rowCount) {
        LtqClient client = deployment.createClient(viewer);
        AtomicReference<String> id = new AtomicReference<>();
        QueryRecord record = Deployment.recordQuery(client, viewer, request, event -> {
            if (event instanceof QueryEvent.Accepted accepted) {
                id.set(accepted.id());
            } else if (event instanceof QueryEvent.Row row && row.offset() == rowCount - 1) {
                client.cancelQuery(id.get());
            }
        });
        deployment.assertVerified(record);
        return record;
    }
}
