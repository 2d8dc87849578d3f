package io.ltq.cluster.membership;

import static io.ltq.cluster.membership.SimulatedCluster.POLICY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.awaitility.Awaitility.await;

import io.ltq.cluster.Member;
import io.ltq.cluster.coordinator.Coordinator;
import io.ltq.cluster.coordinator.CoordinatorClients;
import io.ltq.cluster.coordinator.CoordinatorConfig;
import io.ltq.cluster.coordinator.LocalEnsemble;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchPolicy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZooKeeperMembershipTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final List<ZooKeeperMembership> nodes = new ArrayList<>();

    @TempDir
    Path directory;

    @AfterEach
    void closeNodes() {
        nodes.forEach(ZooKeeperMembership::close);
    }

    @Test
    void refusesOversizedStartupPolicy() {
        FetchPolicy oversized = new FetchPolicy(List.of(), createRandomOrigins(40_000), List.of(), List.of(), true);
        Member self = new Member("a", 1, "127.0.0.1", 1, 2, "http://127.0.0.1:3");

        assertThatIllegalArgumentException()
                .isThrownBy(() -> nodes.add(new ZooKeeperMembership(
                        self,
                        oversized,
                        MembershipConfig.DEFAULT,
                        SimulatedCoordinator.PEER_PROTOCOLS,
                        new CoordinatorClients("127.0.0.1:1", null),
                        TimeSource.SYSTEM)))
                .withMessageContaining("at most 262144");
    }

    @Test
    void nodesJoinChangePolicyLeaveAndCrash() throws Exception {
        try (Coordinator coordinator = Coordinator.start(CoordinatorConfig.createStandalone(directory, 0))) {
            startNodes(new CoordinatorClients(coordinator.getConnectString(), null));

            FetchPolicy invalid = new FetchPolicy(List.of("no URL"), List.of(), List.of(), List.of(), true);
            assertThatIllegalArgumentException().isThrownBy(() -> nodes.get(1).updatePolicy(1, invalid));
            FetchPolicy oversized = new FetchPolicy(List.of(), createRandomOrigins(40_000), List.of(), List.of(), true);
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> nodes.get(1).updatePolicy(1, oversized))
                    .withMessageContaining("at most 262144");
            FetchPolicy policy = SimulatedCluster.createPolicy("other");
            assertThat(nodes.get(1).updatePolicy(1, policy))
                    .succeedsWithin(TIMEOUT)
                    .isEqualTo(true);
            await().atMost(TIMEOUT).until(nodes.get(2)::getPolicy, policy::equals);

            assertThat(nodes.get(0).handOverPods()).succeedsWithin(TIMEOUT);
            assertThat(nodes.get(0).leaveCluster()).succeedsWithin(TIMEOUT);
            nodes.remove(0).close();
            waitUntilMinPermitCountIs(10);

            nodes.remove(0).close();
            waitUntilMinPermitCountIs(9);
            assertThat(nodes.get(0).getMembers()).containsExactly(nodes.get(0).getSelf());
        }
    }

    @Test
    @Tag("slow")
    void leasesReturnAfterEachCoordinatorFailsAndAfterAllRestart() throws Exception {
        try (LocalEnsemble ensemble = new LocalEnsemble(directory, null)) {
            startNodes(ensemble.createClients());
            for (int index = 0; index < LocalEnsemble.SIZE; index++) {
                ensemble.stopMember(index);
                await().atMost(TIMEOUT)
                        .during(Duration.ofSeconds(1))
                        .until(() -> nodes.stream().allMatch(Membership::hasLease));
                ensemble.startMember(index);
                ensemble.waitUntilServing(index);
            }

            IntStream.range(0, LocalEnsemble.SIZE).forEach(ensemble::stopMember);
            await().atMost(TIMEOUT).until(() -> nodes.stream().noneMatch(Membership::hasLease));
            for (int index = 0; index < LocalEnsemble.SIZE; index++) {
                ensemble.startMember(index);
            }
            waitUntilMinPermitCountIs(10);
        }
    }

    private static List<String> createRandomOrigins(int count) {
        return new Random(1)
                .longs(count)
                .mapToObj(value -> "https://h" + Long.toHexString(value) + ".test")
                .toList();
    }

    private void startNodes(CoordinatorClients clients) {
        List<CompletableFuture<Void>> joins = new ArrayList<>();
        for (int index = 0; index < 3; index++) {
            Member member = new Member("node-" + index, 1, "127.0.0.1", index, 0, "unused");
            ZooKeeperMembership node = new ZooKeeperMembership(
                    member,
                    POLICY,
                    MembershipConfig.DEFAULT,
                    SimulatedCoordinator.PEER_PROTOCOLS,
                    clients,
                    TimeSource.SYSTEM);
            nodes.add(node);
            joins.add(node.joinCluster(() -> CompletableFuture.completedFuture(null)));
        }
        joins.forEach(join -> assertThat(join).succeedsWithin(TIMEOUT));
    }

    private void waitUntilMinPermitCountIs(int expectedCount) {
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(IntStream.range(0, 100)
                                .map(this::getMaxPermitCount)
                                .min())
                        .hasValue(expectedCount));
    }

    private int getMaxPermitCount(int shard) {
        return nodes.stream()
                .mapToInt(node -> node.getPermitGrant(shard, System.nanoTime()).permitCount())
                .max()
                .orElseThrow();
    }
}
