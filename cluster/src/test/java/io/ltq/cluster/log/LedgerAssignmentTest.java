package io.ltq.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.log.maintenance.AssignedLedgers;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.Registration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LedgerAssignmentTest extends LogClusterTestBase {
    @Test
    void listsManyLedgersLessOftenUnlessTheMembersChange() {
        List<Registration> members = new ArrayList<>(Stream.of("a", "b", "c")
                .map(id -> new Registration(id, 1, id, LogCluster.HOST, 1, Registration.State.WRITABLE))
                .toList());
        ClosedLedgers.createLedgers(
                cluster.getMetadata(),
                members.stream().map(Registration::bookieId).toList(),
                2_000);
        AssignedLedgers assigned =
                new AssignedLedgers("a", () -> List.copyOf(members), new LedgerCatalog(cluster.getMetadata()));

        assertThat(Stream.generate(assigned::refreshLedgers).limit(4)).containsExactly(true, false, false, true);
        assertThat(assigned.getLedgers()).hasSizeBetween(600, 730);

        members.subList(1, 3).clear();
        assertThat(assigned.refreshLedgers()).isTrue();
        assertThat(assigned.getLedgers()).hasSize(2_000);
    }
}
