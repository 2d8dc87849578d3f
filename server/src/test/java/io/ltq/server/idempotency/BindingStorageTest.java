package io.ltq.server.idempotency;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.server.OffsetClock;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BindingStorageTest {
    private static final Duration LIFETIME = Duration.ofMinutes(10);

    private final OffsetClock clock = new OffsetClock();

    @TempDir
    private Path directory;

    @Test
    void registrarKeepsLatestBindingsAcrossRestartAndTornWrite() throws IOException {
        try (Registrar registrar = new Registrar(directory, clock)) {
            registrar.applyProposal(
                    new Registrar.Proposal(List.of(createBinding(1, "a"), createBinding(2, "b")), Set.of()));
            registrar.applyProposal(
                    new Registrar.Proposal(List.of(createBinding(1, "c"), createBinding(2, "d")), Set.of("b")));
        }
        Files.writeString(listFiles().get(0), "\n{\"key\":\"00\0\0", StandardOpenOption.APPEND);

        try (Registrar registrar = new Registrar(directory, clock)) {
            assertThat(registrar.listBindings()).extracting(KeyBinding::queryId).containsExactly("a", "d");
        }
    }

    @Test
    void journalDeletesSegmentWithItsLastBinding() throws IOException {
        try (BindingJournal journal = new BindingJournal(directory, clock, binding -> {})) {
            journal.appendBindings(List.of(createBinding(1, "a")));
            clock.advanceTime(LIFETIME.dividedBy(2));
            journal.maintainSegments();
            journal.appendBindings(List.of(createBinding(2, "b")));
            clock.advanceTime(LIFETIME.dividedBy(2));
            journal.maintainSegments();
            List<KeyBinding> stored = new ArrayList<>();
            new BindingJournal(directory, clock, stored::add).close();
            assertThat(stored).containsExactly(createBinding(2, "b"));

            clock.advanceTime(LIFETIME);
            journal.maintainSegments();
            assertThat(listFiles()).isEmpty();
        }
    }

    @Test
    void tableEvictsOldestAndExpiredBindings() {
        BindingTable table = new BindingTable(2, clock);
        Stream.of(1, 2, 3).forEach(key -> table.putBinding(createBinding(key, "q" + key)));
        assertThat(table.listBindings()).extracting(KeyBinding::queryId).containsExactly("q2", "q3");

        clock.advanceTime(LIFETIME);
        assertThat(table.proposeBinding(createBinding(3, "new"), Set.of()).queryId())
                .isEqualTo("new");
        assertThat(table.listBindings()).hasSize(1);
    }

    @Test
    void ballotPrefersOnlyRemainingCopyToRetry() {
        Ballot ballot = new Ballot(3);
        ballot.addReply(new KeyBinding(new UUID(0, 1), "retry", 2, 1));
        ballot.addReply(new KeyBinding(new UUID(0, 1), "first", 1, 1));
        assertThat(ballot.getWinner()).isNotDone();

        ballot.addReply(null);

        assertThat(ballot.getWinner().join().queryId()).isEqualTo("first");
    }

    @Test
    void ballotDoesNotWaitForThirdRegistrar() {
        Ballot ballot = new Ballot(3);
        ballot.addReply(createBinding(1, "a"));
        ballot.addReply(createBinding(1, "a"));

        assertThat(ballot.getWinner()).isCompletedWithValue(createBinding(1, "a"));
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
