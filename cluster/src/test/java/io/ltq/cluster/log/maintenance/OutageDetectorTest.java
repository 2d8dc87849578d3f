package io.ltq.cluster.log.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.log.metadata.LedgerAttributes;
import io.ltq.cluster.log.metadata.LedgerOwner;
import io.ltq.cluster.log.metadata.Registration;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OutageDetectorTest {
    @ParameterizedTest
    @CsvSource({"STALLED, true", "LOW_SPACE, false", "WRITABLE, false"})
    void countsHungDisksButNotFullOnesAsMissing(Registration.State state, boolean expected) {
        List<Registration> members = List.of(
                new Registration("a", 1, "disk-a", "a", 1, Registration.State.WRITABLE),
                new Registration("b", 1, "disk-b", "b", 1, state),
                new Registration("c", 1, "disk-c", "c", 1, state));
        LedgerMetadata ledger = LedgerMetadataBuilder.create()
                .withId(1)
                .withEnsembleSize(3)
                .withWriteQuorumSize(3)
                .withAckQuorumSize(2)
                .newEnsembleEntry(
                        0, members.stream().map(Registration::bookieId).toList())
                .build();

        OutageDetector detector = new OutageDetector(
                members,
                3,
                () -> members.stream().collect(Collectors.toMap(Registration::bookieId, Registration::nodeId)));

        assertThat(detector.hasOutage(ledger)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({
        "WRITABLE, a b c, a, true",
        "WRITABLE, a b, c, true",
        // Node c has left before the ledger was written, so it may never return.
        "WRITABLE, a b, a, false",
        // Only expiry can make two nodes writable.
        "LOW_SPACE, a b c, c, false"
    })
    void awaitsMissingNodeThatWouldCompleteAWriteQuorum(
            Registration.State stateOfA, String ensembleIds, String writerId, boolean expected) {
        List<Registration> members = List.of(
                new Registration("a", 1, "a", "a", 1, stateOfA),
                new Registration("b", 1, "b", "b", 1, Registration.State.LOW_SPACE));
        List<BookieId> ensemble =
                Stream.of(ensembleIds.split(" ")).map(BookieId::parse).toList();
        LedgerMetadata ledger = LedgerMetadataBuilder.create()
                .withId(1)
                .withEnsembleSize(ensemble.size())
                .withWriteQuorumSize(ensemble.size())
                .withAckQuorumSize(2)
                .newEnsembleEntry(0, ensemble)
                .withCustomMetadata(LedgerAttributes.createAttributes(
                        LedgerOwner.generateOwner(writerId, 1), Duration.ofMinutes(5)))
                .build();

        OutageDetector detector = new OutageDetector(
                members, 3, () -> Stream.of("a", "b", "c").collect(Collectors.toMap(BookieId::parse, id -> id)));

        assertThat(detector.hasOutage(ledger)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, true"})
    void needsEveryBookieOnlyForARecovery(boolean isInRecovery, boolean expected) {
        List<Registration> nodes = Stream.of("a", "b", "c")
                .map(id -> new Registration(id, 1, "disk-" + id, id, 1, Registration.State.WRITABLE))
                .toList();
        LedgerMetadataBuilder ledger = LedgerMetadataBuilder.create()
                .withId(1)
                .withEnsembleSize(3)
                .withWriteQuorumSize(3)
                .withAckQuorumSize(2)
                .newEnsembleEntry(0, nodes.stream().map(Registration::bookieId).toList());

        OutageDetector detector = new OutageDetector(
                nodes.subList(0, 2),
                3,
                () -> nodes.stream().collect(Collectors.toMap(Registration::bookieId, Registration::nodeId)));

        assertThat(detector.hasOutage((isInRecovery ? ledger.withInRecoveryState() : ledger).build()))
                .isEqualTo(expected);
    }
}
