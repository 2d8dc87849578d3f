package io.ltq.system.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.membership.Simulation;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.PodLocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One pod changes its owner several times while its server is paused. */
@EnabledIf(
        value = "io.ltq.fetch.Transports#isEpoll",
        disabledReason = "the simulated sockets report Linux's error numbers")
class PausedServerTest {
    private final Simulation simulation = new Simulation(0);
    private final String address = SimulatedCluster.listServerAddresses(1).get(0);
    private final String origin = "http://" + address;
    private final List<Long> arrivalTimes = new ArrayList<>();
    private int queryCount;

    @ParameterizedTest
    @CsvSource({"false, 2", "false, 3", "true, 2", "true, 3"})
    void readsNoMoreThanThePodLimitWhenItResumes(boolean http2, int crashCount) {
        FetchPolicy policy = new FetchPolicy(
                List.of(origin + "/*/"), List.of(origin), List.of(), http2 ? List.of(origin) : List.of(), true);
        SimulatedCluster cluster = new SimulatedCluster(simulation, () -> 5, policy);
        PodServer server = new PodServer(
                simulation,
                cluster.network.addHost(address, Duration.ZERO),
                (request, call) -> {
                    arrivalTimes.add(simulation.getNanos());
                    call.sendResponse(
                            PodServer.createResponse(HttpResponseStatus.NOT_FOUND, new byte[0]), ofMillis(10));
                },
                http2);
        cluster.servers.add(server);
        cluster.startNodes();
        int shard = PodLocator.of(policy)
                .locatePod(DocumentUrl.parse(origin + "/pod/"))
                .shard();
        List<SimulatedNode> runningNodes = new ArrayList<>(cluster.nodeHosts.stream()
                .map(host -> cluster.getNode(host.getAddress()))
                .toList());
        runQueries(cluster, 15);

        server.getProcess().pauseFor(ofSeconds(2 + 8L * crashCount));
        runQueries(cluster, 2);
        for (int index = 0; index < crashCount; index++) {
            SimulatedNode owner = cluster.getNode(
                    runningNodes.get(0).membership.getOwner(shard).host());
            owner.process.kill();
            runningNodes.remove(owner);
            runQueries(cluster, 8);
        }
        runQueries(cluster, 5);

        assertThat(arrivalTimes.get(arrivalTimes.size() - 1))
                .as("the last arrival")
                .isGreaterThan(simulation.getNanos() - ofSeconds(1).toNanos());
        assertThat(arrivalTimes)
                .allSatisfy(start -> assertThat(arrivalTimes)
                        .filteredOn(time ->
                                time >= start && time - start < ofSeconds(1).toNanos())
                        .hasSizeLessThanOrEqualTo(SendAuthority.POD_PERMIT_COUNT));
    }

    /** Submits eight queries per second, each for another document of the pod. */
    private void runQueries(SimulatedCluster cluster, int seconds) {
        for (int index = 0; index < 8 * seconds; index++) {
            FeedRecord query =
                    new FeedRecord(FeedQuery.UNORDERED, origin + "/pod/" + ++queryCount, null, simulation.getNanos());
            new SimulatedClient(cluster, query, ofSeconds(2)).submitQuery();
            simulation.runFor(ofMillis(125));
        }
    }
}
