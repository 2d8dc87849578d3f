package io.ltq.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import io.ltq.server.directory.PartitionDetector;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionDetectorTest {
    @ParameterizedTest
    @CsvSource({"true,8", "false, 5"})
    void waitsOutAnElectionOnlyWhilePeersRespond(boolean peersResponding, int expectedSeconds) {
        Member self = new Member("a", 1, "", 0, 0, "");
        FakeMembership membership = new FakeMembership(self, List.of(self, new Member("b", 1, "", 0, 0, "")));
        PartitionDetector detector = new PartitionDetector(membership, () -> peersResponding);
        membership.leaseHeld = false;
        assertThat(detector.detectPartition(Duration.ofSeconds(expectedSeconds - 1)))
                .isFalse();
        assertThat(detector.detectPartition(Duration.ofSeconds(1))).isTrue();
        membership.leaseHeld = true;
        assertThat(detector.detectPartition(Duration.ofSeconds(1))).isFalse();
    }
}
