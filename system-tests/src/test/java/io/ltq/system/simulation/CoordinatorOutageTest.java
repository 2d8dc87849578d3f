package io.ltq.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.ManifestEntry;
import io.ltq.api.Reason;
import io.ltq.cluster.membership.Simulation;
import io.ltq.fetch.FetchPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

@EnabledIf(
        value = "io.ltq.fetch.Transports#isEpoll",
        disabledReason = "the simulated sockets report Linux's error numbers")
class CoordinatorOutageTest {
    @Test
    void keepsRunningTimeoutOverHttp1() {
        Simulation simulation = new Simulation(0);
        String address = SimulatedCluster.listServerAddresses(1).get(0);
        String origin = "http://" + address;
        SimulatedCluster cluster = new SimulatedCluster(
                simulation,
                () -> 3,
                new FetchPolicy(List.of(origin + "/*/"), List.of(origin), List.of(), List.of(), true));
        List<String> unansweredPaths = new ArrayList<>();
        cluster.servers.add(new PodServer(
                simulation,
                cluster.network.addHost(address, Duration.ZERO),
                (request, call) -> unansweredPaths.add(request.uri()),
                false));
        cluster.startNodes();
        FeedRecord record = new FeedRecord(FeedQuery.UNORDERED, origin + "/1/profile", null, simulation.getNanos());
        new SimulatedClient(cluster, record, Duration.ofSeconds(2)).submitQuery();
        simulation.runUntil(() -> !unansweredPaths.isEmpty());

        cluster.network.dropPackets(path -> path.target().equals(cluster.coordinatorHost), Duration.ofSeconds(2));
        simulation.runUntil(() -> record.terminalEvent != null);

        assertThat(record.manifest).extracting(ManifestEntry::reason).containsExactly(Reason.TIMEOUT);
        assertThat(unansweredPaths).containsExactly("/1/profile");
    }
}
