package io.ltq.system.faults;

import io.ltq.bench.record.QueryRecord;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.harness.DelayRelay;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.Faults;
import io.ltq.system.harness.PrivateNamespaces;
import io.ltq.system.harness.PromiseAssertions;
import io.ltq.system.harness.UserQuery;
import io.ltq.system.harness.VirtualNetwork;
import io.ltq.system.harness.VirtualNetwork.Option;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Packets are delayed beyond fetch timeouts, and pods change their owner while requests are still on their way. */
@Tag("slow")
@ExtendWith(PrivateNamespaces.class)
class PacketDelayTest {
    private static final Duration DELAY = Duration.ofSeconds(2);

    /** A connection and a request each take {@link #DELAY}, and the slowest pod another 2.5 s. */
    private static final int FETCH_TIMEOUT_MS = 10_000;

    private static final int QUERY_TIMEOUT_MS = 60_000;

    @BeforeAll
    static void requireRelay() {
        DelayRelay.assumeAvailable();
    }

    @Test
    void keepsThePodLimitOverHttp2(@TempDir Path directory) throws Exception {
        verifyDelays(directory, Option.DELAY_RELAYS);
    }

    @Test
    void keepsThePodLimitOverHttp1(@TempDir Path directory) throws Exception {
        verifyDelays(directory, Option.DELAY_RELAYS, Option.HTTP1_PODS);
    }

    @Test
    void blamesNoPodForDelaysOverHttp2(@TempDir Path directory) throws Exception {
        verifyTimeouts(directory, Option.DELAY_RELAYS);
    }

    @Test
    void blamesNoPodForDelaysOverHttp1(@TempDir Path directory) throws Exception {
        verifyTimeouts(directory, Option.DELAY_RELAYS, Option.HTTP1_PODS);
    }

    @Test
    void nodeWithSlowNetworkIsOutOfServiceUntilTheDelayEnds(@TempDir Path directory) throws Exception {
        try (VirtualNetwork network = new VirtualNetwork(directory, 5, FaultRun.WORLD, Option.DELAY_RELAYS)) {
            Deployment deployment = network.getDeployment();
            ClusterProcess node = deployment.cluster().getNodes().get(0);
            FaultRun.verifyScenario(deployment, run -> {
                network.getRelay(node).setDelay(Duration.ofMillis(200));
                Conditions.waitUntil(
                        "the delayed node is unready and owns no shard",
                        () -> node.fetchText("/readyz", null).isEmpty() && !ownsShards(node));
                run.waitForProgress();
                network.getRelay(node).setDelay(Duration.ZERO);
                Conditions.waitUntil(
                        "the node is ready and owns shards",
                        () -> node.fetchText("/readyz", null).isPresent() && ownsShards(node));
            });
        }
    }

    private static boolean ownsShards(ClusterProcess node) throws InterruptedException {
        return node.fetchText("/metrics", null).orElseThrow().lines().noneMatch("ltq_owned_shards 0.0"::equals);
    }

    /** The delay takes about half of the slow documents beyond the fetch timeout. */
    private static void verifyTimeouts(Path directory, Option... options) throws Exception {
        try (VirtualNetwork network = new VirtualNetwork(directory, 3, FaultRun.WORLD, options)) {
            Deployment deployment = network.getDeployment();
            List<QueryRecord> records = FaultRun.recordScenario(
                    deployment,
                    random -> UserQuery.sampleHomepage(deployment.getWorld(), random)
                            .withOptions(
                                    request -> request.setFetchTimeoutMs(3_000).setTimeoutMs(QUERY_TIMEOUT_MS)),
                    run -> {
                        for (ClusterProcess node : deployment.cluster().getNodes()) {
                            network.getRelay(node).setDelay(Duration.ofMillis(1_500), VirtualNetwork.BRIDGE_ADDRESS);
                            Thread.sleep(4_000);
                            network.getRelay(node).setDelay(Duration.ZERO);
                        }
                    });

            PromiseAssertions.assertComplete(PromiseAssertions.assertPromisesKept(deployment, records));
        }
    }

    private static void verifyDelays(Path directory, Option... options) throws Exception {
        try (VirtualNetwork network = new VirtualNetwork(directory, 4, FaultRun.WORLD, options)) {
            Deployment deployment = network.getDeployment();
            List<QueryRecord> records = FaultRun.recordScenario(
                    deployment,
                    random -> UserQuery.sampleHomepage(deployment.getWorld(), random)
                            .withOptions(request ->
                                    request.setFetchTimeoutMs(FETCH_TIMEOUT_MS).setTimeoutMs(QUERY_TIMEOUT_MS)),
                    run -> injectFaults(network, run));

            PromiseAssertions.assertComplete(PromiseAssertions.assertPromisesKept(deployment, records));
        }
    }

    private static void injectFaults(VirtualNetwork network, FaultRun run) throws Exception {
        List<Fault> faults = List.of(
                PacketDelayTest::delayAllPackets,
                PacketDelayTest::pauseWithDelayedRequests,
                PacketDelayTest::killWithDelayedRequests);
        for (int index = 0; index < faults.size(); index++) {
            ClusterProcess node = network.getDeployment().cluster().getNodes().get(index);
            faults.get(index).injectFault(node, network.getRelay(node));
            network.getRelay(node).setDelay(Duration.ZERO);
            network.getDeployment().cluster().waitUntilReady();
            run.waitForOpenQueries();
        }
    }

    /** The delay alone makes the node lose its lease and its membership. */
    private static void delayAllPackets(ClusterProcess node, DelayRelay relay) throws Exception {
        relay.setDelay(DELAY);
        Thread.sleep(FaultRun.LONG_OUTAGE.toMillis());
    }

    private static void pauseWithDelayedRequests(ClusterProcess node, DelayRelay relay) throws Exception {
        delayRequests(relay);
        Faults.pauseProcesses(List.of(node), DELAY.multipliedBy(2));
    }

    private static void killWithDelayedRequests(ClusterProcess node, DelayRelay relay) throws Exception {
        delayRequests(relay);
        node.killProcess();
        node.startProcess();
        Thread.sleep(DELAY.toMillis());
    }

    /** Returns once the node has had the time to use each permit for a delayed request. */
    private static void delayRequests(DelayRelay relay) throws Exception {
        relay.setDelay(DELAY, VirtualNetwork.BRIDGE_ADDRESS);
        Thread.sleep(1_200);
    }

    private interface Fault {
        void injectFault(ClusterProcess node, DelayRelay relay) throws Exception;
    }
}
