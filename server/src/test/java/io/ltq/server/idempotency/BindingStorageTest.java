package io.ltq.server.idempotency;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import io.ltq.server.FakeMembership;
import io.ltq.server.OffsetClock;
import io.ltq.server.idempotency.RegistrarCalls.PageRequest;
import io.ltq.server.idempotency.RegistrarCalls.Proposal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BindingStorageTest {
    private static final Duration LIFETIME = Duration.ofMinutes(10);
    private static final Member SELF = new Member("node", 1, "127.0.0.1", 0, 0, "");

    private final OffsetClock clock = new OffsetClock();
    private volatile KeyRegistry.StoredQueries storedQueries = CompletableFuture::completedFuture;

    @TempDir
    private Path directory;

    @Test
    void journalReadsSegmentThatWasWrittenUnderAPersianLocale() throws IOException {
        Locale original = Locale.getDefault(Locale.Category.FORMAT);
        Locale.setDefault(Locale.Category.FORMAT, Locale.forLanguageTag("fa-IR"));
        try (BindingJournal journal = new BindingJournal(directory, clock, binding -> {})) {
            journal.appendBindings(List.of(createBinding(1, "a")));
        } finally {
            Locale.setDefault(Locale.Category.FORMAT, original);
        }

        List<KeyBinding> stored = new ArrayList<>();
        new BindingJournal(directory, clock, stored::add).close();

        assertThat(stored).containsExactly(createBinding(1, "a"));
    }

    @Test
    void registrarKeepsLatestBindingsAcrossRestartAndTornWrite() throws IOException {
        try (Registrar registrar = openRegistrar()) {
            proposeBinding(registrar, createBinding(1, "a"), Set.of());
            proposeBinding(registrar, createBinding(2, "b"), Set.of());
            proposeBinding(registrar, createBinding(1, "c"), Set.of("b"));
            proposeBinding(registrar, createBinding(2, "d"), Set.of("b"));
        }
        Files.writeString(listFiles().get(0), "\n{\"key\":\"00\0\0", StandardOpenOption.APPEND);

        try (Registrar registrar = openRegistrar()) {
            assertThat(registrar
                            .readPage(new PageRequest(
                                    SELF.nodeId(), MemberSet.of(List.of(SELF)).fingerprint(), Set.of(), 0))
                            .join()
                            .page()
                            .bindings())
                    .extracting(KeyBinding::queryId)
                    .containsExactly("a", "d");
        }
    }

    @Test
    void journalDeletesSegmentWithItsLastBinding() throws IOException {
        try (BindingJournal journal = new BindingJournal(directory, clock, binding -> {})) {
            journal.appendBindings(List.of(createBinding(1, "a")));
            clock.advanceTime(LIFETIME.dividedBy(2));
            journal.maintainSegments(clock.getNanos());
            journal.appendBindings(List.of(createBinding(2, "b")));
            clock.advanceTime(LIFETIME.dividedBy(2));
            journal.maintainSegments(clock.getNanos());
            List<KeyBinding> stored = new ArrayList<>();
            new BindingJournal(directory, clock, stored::add).close();
            assertThat(stored).containsExactly(createBinding(2, "b"));

            clock.advanceTime(LIFETIME);
            journal.maintainSegments(clock.getNanos());
            assertThat(listFiles()).isEmpty();
        }
    }

    @Test
    void expiredKeyLastsAsLongAsItsQueryAlsoAcrossRestart() throws IOException {
        storedQueries = ids -> CompletableFuture.completedFuture(Set.of("resumed", "proof"));
        try (BindingStore store = openStore()) {
            store.applyBinding(createBinding(1, "resumed"));
            store.applyBinding(createBinding(2, "deleted"));
            store.commitBinding(new KeyBinding(new UUID(0, 3), "proof", 0, LIFETIME.toMillis(), 0, true))
                    .join();
            for (int round = 0; round < 3; round++) {
                clock.advanceTime(LIFETIME);
                store.expireBindings().join();
                assertThat(listQueryIds(store)).containsExactly("resumed");
            }
        }

        try (BindingStore store = openStore()) {
            assertThat(listQueryIds(store)).contains("resumed");
            storedQueries = ids -> CompletableFuture.failedFuture(new IOException("no coordinator"));
            clock.advanceTime(LIFETIME);
            store.expireBindings().join();
            assertThat(listQueryIds(store)).contains("resumed");

            storedQueries = ids -> CompletableFuture.completedFuture(Set.of());
            clock.advanceTime(LIFETIME);
            store.expireBindings().join();
            assertThat(listQueryIds(store)).isEmpty();
            assertThat(listFiles()).isEmpty();
        }
    }

    @Test
    void opensJournalOfVersion020() throws IOException {
        Files.writeString(
                directory.resolve("000000000000-1.jsonl"),
                "\n{\"key\":\"00000000-0000-0000-0000-000000000001\",\"queryId\":\"a\",\"createdAtMillis\":5,\"lifetimeMillis\":610000}");

        try (BindingStore store = openStore()) {
            assertThat(listQueryIds(store)).containsExactly("a");
        }
    }

    @Test
    void ballotPrefersOnlyRemainingCopyToRetry() {
        Ballot ballot = new Ballot("retry", 3);
        ballot.addVote(new KeyBinding(new UUID(0, 1), "retry", 2, 1));
        ballot.addVote(new KeyBinding(new UUID(0, 1), "first", 1, 1));
        assertThat(ballot.getWinner()).isNotDone();

        ballot.addVote(null);

        assertThat(ballot.getWinner().join().queryId()).isEqualTo("first");
    }

    @Test
    void ballotDoesNotWaitForThirdRegistrar() {
        Ballot ballot = new Ballot("a", 3);
        ballot.addVote(createBinding(1, "a"));
        ballot.addVote(createBinding(1, "a"));

        assertThat(ballot.getWinner()).isCompletedWithValue(createBinding(1, "a"));
    }

    @Test
    void ballotRefusesOldestProposalIfMissingVoteMayCompleteMajorityOfRival() {
        Ballot ballot = new Ballot("first", 3);
        ballot.addVote(new KeyBinding(new UUID(0, 1), "first", 1, 1));
        ballot.addVote(new KeyBinding(new UUID(0, 1), "rival", 2, 1));
        ballot.addVote(null);

        assertThat(ballot.getWinner().join().queryId()).isEqualTo("rival");
    }

    private BindingStore openStore() throws IOException {
        return new BindingStore(directory, 100, ids -> storedQueries.selectIds(ids), clock);
    }

    private static List<String> listQueryIds(BindingStore store) {
        return store.table.readPage(0, 10, key -> true).bindings().stream()
                .map(KeyBinding::queryId)
                .toList();
    }

    private Registrar openRegistrar() throws IOException {
        return new Registrar(directory, openStore(), new FakeMembership(SELF, List.of(SELF)), Runnable::run, clock);
    }

    private static void proposeBinding(Registrar registrar, KeyBinding binding, Set<String> staleIds) {
        registrar.requestVote(new Proposal(binding, staleIds, List.of(SELF.nodeId()), 0, false));
    }

    private static KeyBinding createBinding(int key, String queryId) {
        return new KeyBinding(new UUID(0, key), queryId, 0, LIFETIME.toMillis());
    }

    private List<Path> listFiles() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.toList();
        }
    }
}
