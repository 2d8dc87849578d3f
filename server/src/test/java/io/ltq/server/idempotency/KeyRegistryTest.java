package io.ltq.server.idempotency;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.ltq.cluster.Member;
import io.ltq.server.FakeMembership;
import io.ltq.server.OffsetClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Registries that call each other in memory. The nodes a, b and c are the registrars of {@link #KEY} among all. */
class KeyRegistryTest {
    private static final Duration LIFETIME = Duration.ofMinutes(4);
    private static final Set<String> NODE_IDS = Set.of("a", "b", "c", "d", "e");
    private static final UUID KEY = findKeys(Set.of("a", "b", "c")).findFirst().orElseThrow();
    private static final UUID PROOF_KEY =
            findKeys(Set.of("a", "b", "c")).skip(3).findFirst().orElseThrow();
    private static final CompletableFuture<Void> OPEN = CompletableFuture.completedFuture(null);

    private record TestNode(KeyRegistry registry, FakeMembership membership, List<Member> members) {}

    private final OffsetClock clock = new OffsetClock();
    private final Map<String, TestNode> nodes = new ConcurrentHashMap<>();

    /** By node id, the futures for which calls to that node wait. */
    private final Map<String, CompletableFuture<Void>> voteGates = new ConcurrentHashMap<>();

    private final Map<String, CompletableFuture<Void>> pageGates = new ConcurrentHashMap<>();
    private final Set<String> blockedImporterIds = ConcurrentHashMap.newKeySet();
    private final Map<String, String> zones = new ConcurrentHashMap<>();
    private long incarnation;
    private int maxBindingCount = Integer.MAX_VALUE;

    @TempDir
    private Path directory;

    @AfterEach
    void stopAllNodes() throws IOException {
        stopNodes(nodes.keySet().toArray(String[]::new));
    }

    @Test
    void restartedRegistrarsAbstainUntilTheyHaveImported() throws IOException {
        startCluster("a", "b", "c", "d");
        stopNodes("a", "b");
        assertThat(bindKey("c", "first").join()).isEqualTo("first");
        Stream.of("c", "d").forEach(nodeId -> pageGates.put(nodeId, new CompletableFuture<>()));
        voteGates.put("c", new CompletableFuture<>());
        startNodes("a", "b");

        CompletableFuture<String> repeated = bindKey("a", "second");

        assertThat(repeated).isNotDone();
        voteGates.get("c").complete(null);
        assertThat(repeated.join()).isEqualTo("first");
    }

    @ParameterizedTest(name = "hasEmptyDisks={0}")
    @ValueSource(booleans = {false, true})
    void restartedRegistrarsAbstainIfTheirSourcesLeaveBeforeTheImport(boolean hasEmptyDisks) throws IOException {
        bindWithoutNodes("a", "b");
        for (String nodeId : hasEmptyDisks ? List.of("a", "b") : List.<String>of()) {
            MoreFiles.deleteRecursively(directory.resolve(nodeId), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        refusePages("c", "d");
        startNodes("a", "b");

        stopNodes("c", "d");

        assertUnavailable(bindKey("a", "second"));
        assertUnavailable(spendProof("b", PROOF_KEY, Duration.ofMinutes(1)));
        assertThat(spendProof("b", createKey(-1), Duration.ZERO).join()).isTrue();
        pageGates.clear();
        startCluster("c", "d");
        assertThat(bindKey("a", "third", "second").join()).isEqualTo("first");
        assertThat(spendProof("b", createKey(-2), Duration.ofMinutes(1)).join()).isTrue();
    }

    @Test
    void boundsWaitForSourcesThatLeftBeforeTheRestart() throws IOException {
        bindWithoutNodes("a", "b");
        stopNodes("c", "d");
        startCluster("a", "b");
        assertUnavailable(bindKey("a", "early"));

        clock.advanceTime(KeyRegistry.ASSUMED_KEY_AGE);
        startCluster("e");

        assertThat(bindKey("a", "late", "early").join()).isEqualTo("late");
    }

    @Test
    void newNodesDoNotOutvoteRegistrarThatMissedItsSources() throws IOException {
        startCluster("c", "d");
        bindKey("c", "first").join();
        refusePages("c", "d");
        startNodes("a");
        stopNodes("c", "d");

        startCluster("b", "e");

        assertUnavailable(bindKey("b", "second"));
    }

    @Test
    void caughtUpNodesDoNotOutvoteRegistrarThatMissedItsSources() throws IOException {
        startCluster("b", "c");
        bindKey("c", "first").join();
        blockedImporterIds.add("a");
        startNodes("a", "d", "e");
        awaitStoredMembers("d", "e");

        stopNodes("b", "c");
        blockedImporterIds.clear();

        assertUnavailable(bindKey("d", "second"));
    }

    @Test
    void acceptsNewKeysIfOneSourceLeavesBeforeTheImportAndAnotherHasThem() throws IOException {
        startCluster("b", "c");
        refusePages("b");
        startNodes("a");

        stopNodes("b");

        awaitStoredMembers("a", "c");
        assertThat(bindKey("a", "first").join()).isEqualTo("first");
    }

    @Test
    void restartedRegistrarsHaveEveryBindingOnceTheyHaveCaughtUp() throws IOException {
        bindWithoutNodes("a", "b");
        refusePages("c");
        startNodes("a", "b");
        KeyRegistry registry = nodes.get("a").registry();
        await().until(() -> registry.listAwaitedSourceIds().equals(List.of("c")));
        assertThat(registry.hasCaughtUp()).isFalse();

        pageGates.clear();
        await().until(() -> registry.hasCaughtUp() && nodes.get("b").registry().hasCaughtUp());
        stopNodes("c", "d");

        assertThat(bindKey("a", "second").join()).isEqualTo("first");
        assertThat(spendProof("b", PROOF_KEY, Duration.ZERO).join()).isFalse();
    }

    @Test
    void staysCaughtUpUntilItIsRemovedItself() throws IOException {
        startCluster("a", "b", "c", "e");
        TestNode node = nodes.get("a");
        refusePages("b", "d", "e");

        stopNodes("c");
        startNodes("d");

        assertThat(node.registry().listAwaitedSourceIds()).containsExactlyInAnyOrder("b", "d", "e");
        assertThat(node.registry().hasCaughtUp()).isTrue();
        node.members().remove(node.membership().getSelf());
        node.membership().notifyListeners();
        assertThat(node.registry().hasCaughtUp()).isFalse();
    }

    @Test
    void importIncludesProposalsThatWereLostBeforeItsStart() throws IOException {
        startCluster("b", "c", "d");
        voteGates.put("a", new CompletableFuture<>());
        addMembers("a");
        awaitStoredMembers("b", "c", "d");
        assertThat(bindKey("b", "first").join()).isEqualTo("first");

        voteGates.remove("a");
        nodes.get("a").registry().startImports();
        await().until(nodes.get("a").registry()::hasCaughtUp);
        stopNodes("b", "c");

        assertThat(bindKey("d", "second").join()).isEqualTo("first");
    }

    @Test
    void importsMoreBindingsThanOnePageHolds() throws IOException {
        startCluster("a");
        List<UUID> keys = IntStream.range(0, 2 * Registrar.PAGE_SIZE + 1)
                .mapToObj(KeyRegistryTest::createKey)
                .toList();
        for (List<UUID> batch : Lists.partition(keys, 100)) {
            assertThat(batch.stream()
                            .map(key -> spendProof("a", key, Duration.ZERO))
                            .toList())
                    .allMatch(CompletableFuture::join);
        }
        startCluster("b");
        stopNodes("a");

        assertThat(keys).noneMatch(key -> spendProof("b", key, Duration.ZERO).join());
    }

    @Test
    void staleBindingOnOldDisksDoesNotHideItsSuccessor() throws IOException {
        startCluster("a", "b", "c", "d");
        bindKey("a", "stale").join();
        stopNodes("a", "b");
        assertThat(bindKey("c", "successor", "stale").join()).isEqualTo("successor");
        startNodes("a", "b");
        awaitVotes("a", "b");

        assertThat(bindKey("a", "third", "stale").join()).isEqualTo("successor");
    }

    @Test
    void lateVoteDoesNotRestoreStaleBinding() throws IOException {
        startCluster("a", "b", "c", "d");
        bindKey("d", "stale").join();
        CompletableFuture<Void> lateVote = new CompletableFuture<>();
        voteGates.put("c", lateVote);
        assertThat(bindKey("d", "loser").join()).isEqualTo("stale");
        voteGates.remove("c");
        assertThat(bindKey("d", "successor", "stale", "loser").join()).isEqualTo("successor");

        lateVote.complete(null);

        assertThat(bindKey("d", "fourth").join()).isEqualTo("successor");
        stopNodes("a");
        assertThat(bindKey("d", "fifth", "stale").join()).isEqualTo("successor");
    }

    @Test
    void formerMajorityCannotAcceptProofAfterItsSuccessorsImported() throws IOException {
        startCluster("c", "d", "e");
        List<Member> formerMembers = List.copyOf(nodes.get("e").members());
        startCluster("a", "b");
        voteGates.put("c", CompletableFuture.failedFuture(new IOException("connection reset")));
        assertThat(spendProof("a", KEY, Duration.ZERO).join()).isTrue();
        nodes.get("e").members().retainAll(formerMembers);

        assertUnavailable(spendProof("e", KEY, Duration.ZERO));
    }

    @Test
    void registrarThatMissedProposalGetsItLater() throws IOException {
        startCluster("a", "b", "c", "d");
        voteGates.put("c", CompletableFuture.failedFuture(new IOException("connection reset")));
        bindKey("d", "first").join();
        voteGates.remove("c");
        RegistrarCalls.PageRequest request = new RegistrarCalls.PageRequest(
                "c", MemberSet.of(nodes.get("c").members()).fingerprint(), Set.of(), 0);
        await().until(() -> !nodes.get("c")
                .registry()
                .getRegistrar()
                .readPage(request)
                .join()
                .page()
                .bindings()
                .isEmpty());
        stopNodes("a", "b");

        assertThat(bindKey("d", "second").join()).isEqualTo("first");
    }

    @Test
    void refusesOldProofWhoseOnlyRemainingRegistrarMissedIt() throws IOException {
        startCluster("a", "b", "c", "d");
        voteGates.put("c", new CompletableFuture<>());
        assertThat(spendProof("a", KEY, Duration.ZERO).join()).isTrue();
        stopNodes("a", "b");
        voteGates.remove("c");

        assertUnavailable(spendProof("c", KEY, Duration.ofSeconds(1)));
    }

    @Test
    void partitionedNodeRefusesWithoutWaitingForVotes() throws IOException {
        startCluster("a", "b", "c");
        Stream.of("b", "c").forEach(nodeId -> voteGates.put(nodeId, new CompletableFuture<>()));
        nodes.get("a").registry().refuseRequestsWhile(() -> true);

        assertUnavailable(bindKey("a", "first"));
    }

    @Test
    void registrarsWithoutLeaseAbstain() throws IOException {
        startCluster("a", "b", "c");
        Stream.of("a", "b").forEach(nodeId -> nodes.get(nodeId).membership().leaseHeld = false);

        assertUnavailable(spendProof("a", KEY, Duration.ZERO));
    }

    @Test
    void restartedClusterWaitsForRegistrarsOfOldKeysButAcceptsFreshProofs() throws IOException {
        startCluster("a", "b", "c", "d", "e");
        assertThat(spendProof("d", KEY, Duration.ZERO).join()).isTrue();
        stopAllNodes();
        startNodes("d", "e");
        awaitVotes("d", "e");

        UUID freshKey = findKeys(Set.of("a", "b", "c")).skip(1).findFirst().orElseThrow();
        assertThat(spendProof("d", freshKey, Duration.ZERO).join()).isTrue();
        assertUnavailable(spendProof("d", KEY, Duration.ofMinutes(1)));

        startNodes("b");
        assertThat(spendProof("d", KEY, Duration.ofMinutes(1)).join()).isFalse();
    }

    @Test
    void acceptsKeysAgainAfterAllTheirRegistrarsAreLostForGood() throws IOException {
        startCluster("a", "b", "c", "d", "e");
        stopNodes("a", "b", "c");
        UUID otherKey = findKeys(Set.of("a", "b", "d")).findFirst().orElseThrow();
        assertThat(nodes.get("d")
                        .registry()
                        .bindKey(new IdempotencyKey(otherKey), "alice", "other", LIFETIME, Set.of())
                        .join())
                .isEqualTo("other");
        assertUnavailable(bindKey("d", "early"));

        clock.advanceTime(KeyRegistry.ASSUMED_KEY_AGE);

        assertThat(bindKey("d", "late", "early").join()).isEqualTo("late");
    }

    @Test
    void boundsWaitForMemberThatNeverAnswers() throws IOException {
        pageGates.put("c", new CompletableFuture<>());
        startNodes("a", "b", "c");
        assertUnavailable(spendProof("a", createKey(1), Duration.ZERO));
        assertThat(nodes.get("a").registry().hasCaughtUp()).isFalse();

        clock.advanceTime(Duration.ofSeconds(30));

        assertThat(spendProof("a", createKey(2), Duration.ZERO).join()).isTrue();
        await().until(nodes.get("a").registry()::hasCaughtUp);
        assertThat(nodes.get("a").registry().listAwaitedSourceIds()).isEmpty();
    }

    @Test
    void refusesOnlyTheUserWhoFillsTheTable() throws IOException {
        maxBindingCount = 45;
        startCluster("a");
        KeyRegistry registry = nodes.get("a").registry();
        assertThat(spendProof("a", PROOF_KEY, Duration.ZERO).join()).isTrue();
        bindKey("a", "first").join();

        List<CompletableFuture<Boolean>> flood = IntStream.range(1000, 1100)
                .mapToObj(number -> registry.recordFirstUse(createKey(number), "mallory", Duration.ZERO, LIFETIME))
                .toList();

        assertThat(flood.subList(0, 39)).allMatch(CompletableFuture::join);
        assertThat(flood.subList(39, 100))
                .allSatisfy(use -> assertThat(use)
                        .failsWithin(Duration.ofMinutes(1))
                        .withThrowableThat()
                        .withMessageContaining("this user has reached the limit"));
        assertThat(spendProof("a", PROOF_KEY, Duration.ZERO).join()).isFalse();
        assertThat(bindKey("a", "second").join()).isEqualTo("first");
        assertThat(spendProof("a", createKey(-1), Duration.ZERO).join()).isTrue();
    }

    @Test
    void acceptsNoProofThatTheJournalCannotStore() throws IOException {
        startCluster("a");
        MoreFiles.deleteRecursively(directory.resolve("a"), RecursiveDeleteOption.ALLOW_INSECURE);

        assertUnavailable(spendProof("a", PROOF_KEY, Duration.ZERO));

        Files.createDirectory(directory.resolve("a"));
        assertThat(spendProof("a", KEY, Duration.ZERO).join()).isTrue();
    }

    @Test
    void decidesEveryProofWhileAZoneIsSilentAndAfterItsRemoval() throws IOException {
        zones.putAll(Map.of("a", "x", "b", "x", "c", "x", "d", "y", "e", "y", "f", "z"));
        startCluster("a", "b", "c", "d", "e", "f");
        Stream.of("a", "b", "c").forEach(nodeId -> voteGates.put(nodeId, new CompletableFuture<>()));
        List<UUID> keys =
                IntStream.range(0, 50).mapToObj(KeyRegistryTest::createKey).toList();

        assertThat(keys)
                .allSatisfy(key -> assertThat(spendProof("d", key, Duration.ZERO))
                        .succeedsWithin(Duration.ofMinutes(1))
                        .isEqualTo(true));
        stopNodes("a", "b", "c");

        assertThat(keys)
                .noneMatch(key -> spendProof("f", key, Duration.ofMinutes(1)).join());
        assertThat(IntStream.range(50, 100).mapToObj(KeyRegistryTest::createKey))
                .allMatch(key -> spendProof("f", key, Duration.ofMinutes(1)).join());
    }

    @Test
    void keepsBindingsAndAcceptsNewOnesAfterARestartWithZones() throws IOException {
        startCluster("a", "b", "c", "d", "e");
        bindKey("a", "first").join();
        stopAllNodes();
        zones.putAll(Map.of("a", "x", "b", "x", "c", "x", "d", "y", "e", "z"));

        startCluster("a", "b", "c", "d", "e");

        assertThat(bindKey("d", "second").join()).isEqualTo("first");
        assertThat(spendProof("d", PROOF_KEY, Duration.ofMinutes(1)).join()).isTrue();
    }

    /** Starts {@code nodeIds}, and waits until every node has stored the resulting members. */
    private void startCluster(String... nodeIds) throws IOException {
        startNodes(nodeIds);
        awaitStoredMembers(nodes.keySet().toArray(String[]::new));
    }

    /** Starts the nodes a to d, stops {@code nodeIds}, and then uses {@link #KEY} and {@link #PROOF_KEY}. */
    private void bindWithoutNodes(String... nodeIds) throws IOException {
        startCluster("a", "b", "c", "d");
        stopNodes(nodeIds);
        awaitStoredMembers(nodes.keySet().toArray(String[]::new));
        assertThat(bindKey("c", "first").join()).isEqualTo("first");
        assertThat(spendProof("c", PROOF_KEY, Duration.ZERO).join()).isTrue();
    }

    private void refusePages(String... nodeIds) {
        for (String nodeId : nodeIds) {
            pageGates.put(nodeId, CompletableFuture.failedFuture(new IOException("connection reset")));
        }
    }

    private void awaitStoredMembers(String... nodeIds) {
        await().until(() -> Stream.of(nodeIds)
                .allMatch(nodeId -> new MemberListFile(directory.resolve(nodeId))
                                .readIdLists()
                                .indexOf(MemberSet.of(nodes.get(nodeId).members())
                                        .rendezvous())
                        == 0));
    }

    private void startNodes(String... nodeIds) throws IOException {
        addMembers(nodeIds);
        Stream.of(nodeIds).forEach(nodeId -> nodes.get(nodeId).registry().startImports());
    }

    private void addMembers(String... nodeIds) throws IOException {
        for (String nodeId : nodeIds) {
            List<Member> members = new CopyOnWriteArrayList<>();
            FakeMembership membership = new FakeMembership(
                    new Member(nodeId, ++incarnation, "127.0.0.1", 0, 0, "", zones.get(nodeId)), members);
            KeyRegistry registry = new KeyRegistry(
                    Files.createDirectories(directory.resolve(nodeId)),
                    new BindingStore(
                            directory.resolve(nodeId), maxBindingCount, CompletableFuture::completedFuture, clock),
                    LIFETIME,
                    membership,
                    GatedRegistrar::new,
                    clock);
            nodes.put(nodeId, new TestNode(registry, membership, members));
        }
        List<Member> members =
                nodes.values().stream().map(node -> node.membership().getSelf()).toList();
        nodes.values()
                .forEach(node -> node.members()
                        .addAll(members.stream()
                                .filter(member -> !node.members().contains(member))
                                .toList()));
        nodes.values().forEach(node -> node.membership().notifyListeners());
    }

    private void stopNodes(String... nodeIds) throws IOException {
        for (String nodeId : nodeIds) {
            nodes.remove(nodeId).registry().close();
        }
        nodes.values().forEach(node -> node.members().removeIf(member -> !nodes.containsKey(member.nodeId())));
    }

    /** Waits until each of {@code nodeIds} votes on a key that it is asked for the first time. */
    private void awaitVotes(String... nodeIds) {
        UUID unusedKey = findKeys(Set.of("a", "b", "c")).skip(2).findFirst().orElseThrow();
        RegistrarCalls.Proposal lookup = new RegistrarCalls.Proposal(
                new KeyBinding(unusedKey, "", 0, 0),
                Set.of(),
                Rendezvous.of(nodes.keySet()).selectRegistrars(unusedKey),
                0,
                false);
        await().until(() -> Stream.of(nodeIds)
                .noneMatch(nodeId -> nodes.get(nodeId)
                        .registry()
                        .getRegistrar()
                        .requestVote(lookup)
                        .isCompletedExceptionally()));
    }

    private CompletableFuture<String> bindKey(String nodeId, String queryId, String... staleIds) {
        clock.advanceTime(Duration.ofMillis(1));
        return nodes.get(nodeId)
                .registry()
                .bindKey(new IdempotencyKey(KEY), "alice", queryId, LIFETIME, Set.of(staleIds));
    }

    private CompletableFuture<Boolean> spendProof(String nodeId, UUID key, Duration age) {
        return nodes.get(nodeId).registry().recordFirstUse(key, "alice", age, LIFETIME);
    }

    private static void assertUnavailable(CompletableFuture<?> result) {
        assertThat(result)
                .failsWithin(Duration.ofMinutes(1))
                .withThrowableThat()
                .withMessageContaining("too few of the nodes");
    }

    private static Stream<UUID> findKeys(Set<String> registrarIds) {
        return Stream.iterate(0, number -> number + 1)
                .map(KeyRegistryTest::createKey)
                .filter(key -> registrarIds.containsAll(Rendezvous.of(NODE_IDS).selectRegistrars(key)));
    }

    private static UUID createKey(int number) {
        return new UUID(number, 0);
    }

    private final class GatedRegistrar implements RegistrarCalls {
        private final String nodeId;

        GatedRegistrar(Member member) {
            nodeId = member.nodeId();
        }

        @Override
        public CompletableFuture<KeyBinding> requestVote(Proposal proposal) {
            return sendCall(voteGates, registrar -> registrar.requestVote(proposal));
        }

        @Override
        public CompletableFuture<KeyBinding> addBinding(KeyBinding binding) {
            return sendCall(voteGates, registrar -> registrar.addBinding(binding));
        }

        @Override
        public CompletableFuture<PageReply> readPage(PageRequest request) {
            return blockedImporterIds.contains(request.registrarId())
                    ? CompletableFuture.failedFuture(new IOException("connection reset"))
                    : sendCall(pageGates, registrar -> registrar.readPage(request));
        }

        private <T> CompletableFuture<T> sendCall(
                Map<String, CompletableFuture<Void>> gates, Function<RegistrarCalls, CompletableFuture<T>> call) {
            return gates.getOrDefault(nodeId, OPEN).thenCompose(unused -> {
                TestNode node = nodes.get(nodeId);
                return node == null
                        ? CompletableFuture.failedFuture(new IOException("connection refused"))
                        : call.apply(node.registry().getRegistrar());
            });
        }
    }
}
