package io.ltq.system.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.membership.Simulation;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.PodLocator;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** An owner loses its lease while its HTTP/2 connection has a request that the server has not read. */
@EnabledIf(
        value = "io.ltq.fetch.Transports#isEpoll",
        disabledReason = "the simulated sockets report Linux's error numbers")
class LeaseLapseTest {
    private final Simulation simulation = new Simulation(0);
    private final String address = SimulatedCluster.listServerAddresses(1).get(0);
    private final String origin = "http://" + address;
    private final FetchPolicy policy =
            new FetchPolicy(List.of(origin + "/*/"), List.of(origin), List.of(), List.of(origin), true);
    private final SimulatedCluster cluster = new SimulatedCluster(simulation, () -> 3, policy);
    private final List<String> requestedPaths = new ArrayList<>();

    @Test
    void repeatsNoRequestAfterShortLapse() {
        SimulatedNode owner = startCluster();
        FeedRecord query = submitUnreadRequest(ofMillis(2500));

        owner.process.pauseFor(ofSeconds(1));
        simulation.runUntil(() -> query.terminalEvent != null);

        assertThat(owner.membership.getStatistics().leaseExpiryCount()).isEqualTo(1);
        assertThat(requestedPaths).containsExactly("/pod/first", "/pod/unread");
    }

    @Test
    void resetsConnectionAfterLongLapse() {
        startCluster();
        FeedRecord query = submitUnreadRequest(ofMillis(2900));

        cluster.network.dropPackets(path -> path.target().equals(cluster.coordinatorHost), ofSeconds(2));
        simulation.runUntil(() -> query.terminalEvent != null);

        assertThat(requestedPaths).containsExactly("/pod/first", "/pod/unread", "/pod/unread");
    }

    /** Returns the pod's owner, which has a connection to the server. */
    private SimulatedNode startCluster() {
        cluster.servers.add(new PodServer(
                simulation,
                cluster.network.addHost(address, Duration.ZERO),
                (request, call) -> {
                    requestedPaths.add(request.uri());
                    call.sendResponse(
                            PodServer.createResponse(HttpResponseStatus.NOT_FOUND, new byte[0]), ofMillis(10));
                },
                true));
        cluster.startNodes();
        simulation.runFor(ofSeconds(15));
        FeedRecord first = submitQuery("/pod/first");
        simulation.runUntil(() -> first.terminalEvent != null);
        int shard = PodLocator.of(policy)
                .locatePod(DocumentUrl.parse(origin + "/pod/"))
                .shard();
        return cluster.getNode(cluster.drawNode().membership.getOwner(shard).host());
    }

    /** Returns a second after the submission. */
    private FeedRecord submitUnreadRequest(Duration serverPause) {
        cluster.servers.get(0).getProcess().pauseFor(serverPause);
        FeedRecord query = submitQuery("/pod/unread");
        simulation.runFor(ofSeconds(1));
        return query;
    }

    private FeedRecord submitQuery(String path) {
        FeedRecord query = new FeedRecord(FeedQuery.UNORDERED, origin + path, null, simulation.getNanos());
        new SimulatedClient(cluster, query, ofSeconds(2)).submitQuery();
        return query;
    }
}
