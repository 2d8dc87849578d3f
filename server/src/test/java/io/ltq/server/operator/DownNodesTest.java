package io.ltq.server.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DownNodesTest {
    private static final Instant REMOVAL_TIME = Instant.parse("2027-01-08T10:00:00Z");

    private final DownNodes downNodes = new DownNodes();

    @BeforeEach
    void removeMember() {
        downNodes.recordMembers(List.of(createMember("a", 1), createMember("b", 1)), Instant.EPOCH);
        downNodes.recordMembers(List.of(createMember("a", 1)), REMOVAL_TIME);
    }

    @Test
    void listsRemovedMemberForOneDay() {
        Instant expiryTime = REMOVAL_TIME.plus(Duration.ofDays(1));
        downNodes.recordMembers(List.of(createMember("a", 2)), expiryTime);

        assertThat(downNodes.listNodes(expiryTime))
                .containsExactly(new ClusterStatus.DownNode("b", "http://b", null, "2027-01-08T10:00:00Z"));
        assertThat(downNodes.listNodes(expiryTime.plusSeconds(1))).isEmpty();
    }

    @Test
    void omitsNodeThatRejoined() {
        downNodes.recordMembers(List.of(createMember("a", 1), createMember("b", 2)), REMOVAL_TIME);

        assertThat(downNodes.listNodes(REMOVAL_TIME)).isEmpty();
    }

    private static Member createMember(String nodeId, long incarnation) {
        return new Member(nodeId, incarnation, nodeId, 1, 2, "http://" + nodeId);
    }
}
