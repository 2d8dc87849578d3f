package io.ltq.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import io.ltq.server.directory.PartitionDetector;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionDetectorTest {
    @ParameterizedTest
    @CsvSource({"2, 1, 8", "2, 0, 5", "6, 3, 8", "6, 1, 5"})
    void waitsOutAnElectionOnlyWhileMostMembersRespond(int memberCount, int respondingPeerCount, int expectedSeconds) {
        List<Member> members = IntStream.range(0, memberCount)
                .mapToObj(index -> new Member("node-" + index, 1, "", 0, 0, ""))
                .toList();
        FakeMembership membership = new FakeMembership(members.get(0), members);
        PartitionDetector detector = new PartitionDetector(membership, () -> respondingPeerCount);
        membership.leaseHeld = false;
        assertThat(detector.detectPartition(Duration.ofSeconds(expectedSeconds - 1)))
                .isFalse();
        assertThat(detector.detectPartition(Duration.ofSeconds(1))).isTrue();
        membership.leaseHeld = true;
        assertThat(detector.detectPartition(Duration.ofSeconds(1))).isFalse();
    }
}
