package io.ltq.system.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reason;
import io.ltq.cluster.membership.Simulation;
import io.ltq.fetch.FetchPolicy;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A server answers 50 requests a second, and all of one node's before the next one's. See journal/failing-providers.md. */
@EnabledIf(
        value = "io.ltq.fetch.Transports#isEpoll",
        disabledReason = "the simulated sockets report Linux's error numbers")
class SerialServerTest {
    private static final int POD_COUNT = 256;
    private static final Duration SERVICE_TIME = ofMillis(20);

    private final Simulation simulation = new Simulation(0);
    private final String address = SimulatedCluster.listServerAddresses(1).get(0);
    private final String origin = "http://" + address;
    private final List<PodServer.Call> queue = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void threeNodesReadAllPodsAndOnlyTheStalledOneTimesOut(boolean http2) {
        FetchPolicy policy = new FetchPolicy(
                List.of(origin + "/*/"), List.of(origin), List.of(), http2 ? List.of(origin) : List.of(), true);
        SimulatedCluster cluster = new SimulatedCluster(simulation, () -> 3, policy);
        cluster.servers.add(
                new PodServer(simulation, cluster.network.addHost(address, Duration.ZERO), this::queueCall, http2));
        cluster.startNodes();
        simulation.runFor(ofSeconds(10));
        List<String> seeds = IntStream.range(0, POD_COUNT)
                .mapToObj(index -> origin + "/pod" + index + "/doc")
                .toList();
        QueryRecord query = new QueryRecord(
                QueryRequest.newBuilder("SELECT * { ?document <urn:x:name> ?name }")
                        .setSeeds(seeds)
                        .setTimeoutMs(13_000)
                        .build(),
                null,
                simulation.getNanos());

        new SimulatedClient(cluster, query, ofSeconds(20)).submitQuery();
        simulation.runUntil(() -> queue.size() == POD_COUNT - 1);
        queue.sort(Comparator.comparing(PodServer.Call::getSenderAddress));
        for (int index = 0; index < queue.size(); index++) {
            queue.get(index)
                    .sendResponse(
                            PodServer.createResponse(HttpResponseStatus.NOT_FOUND, new byte[0]),
                            SERVICE_TIME.multipliedBy(index));
        }
        simulation.runFor(ofSeconds(14));

        assertThat(query.manifest).hasSize(POD_COUNT);
        assertThat(query.manifest)
                .filteredOn(entry -> entry.outcome() != Outcome.ABSENT)
                .extracting(ManifestEntry::reason)
                .containsExactly(Reason.TIMEOUT);
    }

    private void queueCall(HttpRequest request, PodServer.Call call) {
        if (!request.uri().endsWith("/doc")) {
            // A probe of the server's process.
            call.sendResponse(PodServer.createResponse(HttpResponseStatus.NOT_FOUND, new byte[0]), Duration.ZERO);
        } else if (!request.uri().endsWith("/pod0/doc")) {
            queue.add(call);
        }
    }
}
