package io.ltq.system.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Outcome;
import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Simulation;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.pod.PodLocator;
import io.ltq.system.simulation.os.Host;
import io.ltq.system.simulation.os.Network;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes that reach their peers and the coordinator, but cannot connect to pod servers. */
@EnabledIf(
        value = "io.ltq.fetch.Transports#isEpoll",
        disabledReason = "the simulated sockets report Linux's error numbers")
class RouteHandoverTest {
    private final Simulation simulation = new Simulation(0);
    private final List<String> addresses = SimulatedCluster.listServerAddresses(3);
    private final List<String> allowedOrigins =
            addresses.stream().map(address -> "http://" + address).toList();
    /** Those that a pod pattern names. */
    private final List<String> origins = allowedOrigins.subList(0, 2);

    private final FetchPolicy policy = new FetchPolicy(
            origins.stream().map(origin -> origin + "/*/").toList(), allowedOrigins, List.of(), List.of(), true);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, () -> 3, policy);
    private final Host firstHost = cluster.nodeHosts.get(0);
    private int queryCount;

    @BeforeEach
    void startCluster() {
        for (String address : addresses) {
            cluster.servers.add(new PodServer(
                    simulation,
                    cluster.network.addHost(address, Duration.ZERO),
                    (request, call) -> call.sendResponse(
                            PodServer.createResponse(HttpResponseStatus.NOT_FOUND, new byte[0]), Duration.ofMillis(10)),
                    false));
        }
        cluster.startNodes();
        simulation.runFor(ofSeconds(15));
    }

    @Test
    void nodeWithoutRouteHandsOverItsPodsUntilTheRouteReturns() {
        runQueries(origins, 5);
        cluster.network.dropPackets(
                path -> path.source().equals(firstHost)
                        && addresses.contains(path.target().getAddress()),
                ofSeconds(70));
        runQueries(origins, 40);

        assertThat(countShards(firstHost)).isZero();
        assertThat(runQueries(origins, 20))
                .allSatisfy(query ->
                        assertThat(query.manifest).singleElement().matches(entry -> entry.outcome() == Outcome.ABSENT));

        simulation.runFor(ofSeconds(30));
        assertThat(countShards(firstHost)).isPositive();
    }

    /** After a change of owner, only read probes try to connect. */
    @Test
    void nodeThatStartsWithoutRouteHandsOverItsPods() {
        cluster.getNode(firstHost.getAddress()).process.kill();
        runQueries(origins, 15);
        cluster.network.dropPackets(
                path -> path.source().equals(firstHost)
                        && addresses.contains(path.target().getAddress()),
                ofSeconds(70));
        cluster.restartNode(firstHost);
        runQueries(origins, 12);
        assertThat(countShards(firstHost)).isPositive();

        runQueries(origins, 35);

        assertThat(countShards(firstHost)).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void serverThatIsDownCausesNoHandover(boolean refusesConnections) {
        int layoutVersion = getLayoutVersion();
        PodServer server = cluster.servers.get(0);
        if (refusesConnections) {
            server.getProcess().kill();
            simulation.schedule(ofSeconds(40), server::restartProcess);
        } else {
            cluster.network.dropPackets(path -> path.target().equals(server.host), ofSeconds(40));
        }
        runQueries(origins.subList(0, 1), 60);

        assertThat(getLayoutVersion()).isEqualTo(layoutVersion);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void nodeThatANamedServerBlocksHandsOverItsPodsUntilItConnects(boolean hasOtherFailures) {
        runQueries(origins, 5);
        PodServer unnamedServer = cluster.servers.get(2);
        if (hasOtherFailures) {
            unnamedServer.getProcess().kill();
        }
        blockHost(firstHost, cluster.servers.get(0), 70);
        runQueries(allowedOrigins, 40);

        assertThat(countShards(firstHost)).isZero();
        assertThat(runQueries(origins, 20))
                .allSatisfy(query ->
                        assertThat(query.manifest).singleElement().matches(entry -> entry.outcome() == Outcome.ABSENT));

        simulation.runFor(ofSeconds(30));
        assertThat(countShards(firstHost)).isPositive();
    }

    @Test
    void namedServerThatIsDownDoesNotHideOneThatBlocksANode() {
        cluster.servers.get(1).getProcess().kill();
        runQueries(origins.subList(1, 2), 5);
        blockHost(firstHost, cluster.servers.get(0), 70);
        runQueries(allowedOrigins, 60);

        assertThat(cluster.nodeHosts).filteredOn(host -> countShards(host) == 0).containsExactly(firstHost);
    }

    @Test
    void namedServerThatBlocksMostNodesCannotDrainThem() {
        runQueries(origins, 5);
        cluster.nodeHosts.subList(0, 2).forEach(host -> blockHost(host, cluster.servers.get(0), 200));

        for (int index = 0; index < 60; index++) {
            runQueries(origins, 1);
            assertThat(cluster.nodeHosts)
                    .filteredOn(host -> countShards(host) == 0)
                    .hasSizeLessThan(2);
        }
    }

    @Test
    void nodeThatAnUnnamedServerBlocksKeepsItsPods() {
        int layoutVersion = getLayoutVersion();
        runQueries(origins.subList(1, 2), 10);
        String unnamedOrigin = allowedOrigins.get(2);
        int shard = PodLocator.of(policy).getShard(unnamedOrigin + "/");
        Member owner = cluster.getNode(firstHost.getAddress()).membership.getOwner(shard);
        cluster.network.dropPackets(
                path -> path.source().getAddress().equals(owner.host())
                        && path.target().equals(cluster.servers.get(2).host),
                ofSeconds(60));

        assertThat(runQueries(List.of(unnamedOrigin), 50))
                .flatMap(query -> query.manifest)
                .isNotEmpty()
                .noneMatch(entry -> entry.outcome() == Outcome.ABSENT);
        assertThat(getLayoutVersion()).isEqualTo(layoutVersion);
    }

    private void blockHost(Host host, PodServer server, int seconds) {
        cluster.network.dropPackets(new Network.Path(host, server.host)::equals, ofSeconds(seconds));
    }

    /** Submits four queries per second, each for another pod, and waits one more second. */
    private List<FeedRecord> runQueries(List<String> seedOrigins, int seconds) {
        List<FeedRecord> queries = new ArrayList<>();
        for (int index = 0; index < 4 * seconds; index++) {
            String seedUrl = seedOrigins.get(index % seedOrigins.size()) + "/" + ++queryCount + "/profile";
            FeedRecord query = new FeedRecord(FeedQuery.UNORDERED, seedUrl, null, simulation.getNanos());
            queries.add(query);
            new SimulatedClient(cluster, query, ofSeconds(2)).submitQuery();
            simulation.runFor(Duration.ofMillis(250));
        }
        simulation.runFor(ofSeconds(1));
        return queries;
    }

    private long countShards(Host host) {
        return cluster.getNode(host.getAddress()).membership.countOwnShards();
    }

    private int getLayoutVersion() {
        return cluster.coordinator.getView().layout().version();
    }
}
