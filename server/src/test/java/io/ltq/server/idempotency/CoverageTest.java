package io.ltq.server.idempotency;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import io.ltq.server.OffsetClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The imports of all members, without a network. A node's bindings are a set of keys. */
class CoverageTest {
    private static final List<UUID> KEYS =
            IntStream.range(0, 100).mapToObj(slot -> new UUID(slot, 0)).toList();

    private record TestNode(Member member, Coverage coverage, Set<UUID> keys) {}

    private final Map<Member, TestNode> nodes = new LinkedHashMap<>();
    private final OffsetClock clock = new OffsetClock();
    private MemberSet members = MemberSet.EMPTY;
    private int nextIndex;

    @Test
    void lossOfAZoneTakesAtMostTwoCallsPerSlot() {
        startCluster(180, 3);
        clock.advanceTime(KeyRegistry.MAX_PROPOSAL_AGE);

        nodes.keySet().removeIf(member -> "zone-0".equals(member.zone()));
        publishMembers();

        assertThat(completeImports()).isBetween(120, 2 * 4_096);
        assertThat(nodes.values()).allMatch(node -> node.coverage().isAuthoritative());
        assertThat(countVoters()).isEqualTo(3 * KEYS.size());
    }

    /** Nodes join and leave while earlier imports are incomplete, so bindings lie on nodes that are no longer their registrars. */
    @Test
    void everyVoterHasEveryBindingThatAnyMemberHas() {
        for (int seed = 0; seed < 40; seed++) {
            Random random = new Random(seed);
            int zoneCount = random.nextBoolean() ? 3 : Integer.MAX_VALUE;
            startCluster(8, zoneCount);
            for (int step = 0; step < 6; step++) {
                if (nodes.size() < 8 || random.nextBoolean()) {
                    addNodes(1 + random.nextInt(8), zoneCount);
                } else {
                    nodes.remove(new ArrayList<>(nodes.keySet()).get(random.nextInt(nodes.size())));
                    publishMembers();
                }
                nodes.values().stream().filter(node -> random.nextInt(3) == 0).forEach(this::completeImports);
                countVoters();
            }
            completeImports();
            assertThat(countVoters()).as("seed %d", seed).isEqualTo(3 * KEYS.size());
        }
    }

    @Test
    void findsBindingsOfDisplacedNodesAfterTheJoiningOnesHaveLeftWithoutThem() {
        startCluster(6, 3);
        addNodes(12, 3);
        Set<Member> remainingMembers = Set.copyOf(nodes.keySet());
        addNodes(18, 3);
        nodes.values().stream()
                .filter(node -> remainingMembers.contains(node.member()))
                .forEach(this::completeImports);

        nodes.keySet().retainAll(remainingMembers);
        publishMembers();
        completeImports();

        assertThat(countVoters()).isEqualTo(3 * KEYS.size());
    }

    private void startCluster(int nodeCount, int zoneCount) {
        nodes.clear();
        addNodes(nodeCount, zoneCount);
        completeImports();
        KEYS.forEach(key -> members.rendezvous()
                .selectRegistrars(key)
                .forEach(id -> nodes.get(members.getMember(id)).keys().add(key)));
    }

    private void addNodes(int nodeCount, int zoneCount) {
        for (int count = 0; count < nodeCount; count++, nextIndex++) {
            Member member = new Member("node-" + nextIndex, 1, "127.0.0.1", 0, 0, "", "zone-" + nextIndex % zoneCount);
            nodes.put(member, new TestNode(member, new Coverage(member, List.of(), clock), new HashSet<>()));
        }
        publishMembers();
    }

    private void publishMembers() {
        members = MemberSet.of(List.copyOf(nodes.keySet()));
        nodes.values().forEach(node -> node.coverage().updateMembers(members.members()));
    }

    /** Returns the number of calls. */
    private int completeImports() {
        return nodes.values().stream().mapToInt(this::completeImports).sum();
    }

    private int completeImports(TestNode importer) {
        Coverage coverage = importer.coverage();
        int callCount = 0;
        for (List<Coverage.Import> imports = coverage.listPendingImports();
                !imports.isEmpty();
                imports = coverage.listPendingImports()) {
            imports.forEach(pending -> importKeys(importer, pending));
            callCount += imports.size();
        }
        coverage.completeCatchUp();
        return callCount;
    }

    private void importKeys(TestNode importer, Coverage.Import pending) {
        TestNode source = nodes.get(pending.source());
        source.keys().stream()
                .filter(members.rendezvous()
                        .createImportFilter(Rendezvous.formatId(importer.member()), pending.departedIds()))
                .forEach(importer.keys()::add);
        importer.coverage()
                .recordImport(
                        pending,
                        source.coverage().reportMissedSources(),
                        source.coverage().isAuthoritative());
    }

    /** Counts the pairs of a key and a node that would vote on it, and asserts that the node has the key's binding. */
    private int countVoters() {
        int voterCount = 0;
        for (UUID key : KEYS) {
            boolean isLost =
                    nodes.values().stream().noneMatch(node -> node.keys().contains(key));
            for (TestNode node : nodes.values()) {
                if (node.coverage().coversKey(key, Duration.ZERO, false)) {
                    assertThat(isLost || node.keys().contains(key))
                            .as("%s has key %s", node.member().nodeId(), key)
                            .isTrue();
                    voterCount++;
                }
            }
        }
        return voterCount;
    }
}
