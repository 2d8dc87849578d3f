package io.ltq.cluster.membership;

import static io.ltq.cluster.membership.SimulatedCluster.POLICY;
import static io.ltq.cluster.membership.SimulatedCoordinator.PEER_PROTOCOLS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.MemberState;
import io.ltq.cluster.membership.view.ProtocolRange;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class JoinRequestTest {
    private final ClusterView emptyView = ClusterView.createEmpty("cluster", POLICY);

    /** Granting it would declare the running successor stopped, and free permits that it still uses. */
    @Test
    void lateRequestDoesNotReplaceSuccessorAtItsAddress() {
        JoinRequest late = createRequest("a", 1, PEER_PROTOCOLS, emptyView);
        ClusterView joined = emptyView.withMembers(
                List.of(createRequest("b", 1, PEER_PROTOCOLS, emptyView).applicant()));
        ClusterView removed = joined.withoutMembers(Set.copyOf(joined.listRegistrationIds()));
        JoinRequest current = createRequest("a", 1, PEER_PROTOCOLS, joined);

        assertThat(JoinRequest.selectAdmissible(List.of(late, current), joined)).containsExactly(current);
        assertThat(JoinRequest.selectAdmissible(List.of(late, current), removed))
                .containsExactly(current);
    }

    @Test
    void batchHasNoTwoApplicantsWithOneAddressOrNodeIdOrWithoutCommonProtocol() {
        JoinRequest first = createRequest("a", 1, new ProtocolRange(4, 5), emptyView);
        JoinRequest compatible = createRequest("d", 4, new ProtocolRange(5, 6), emptyView);
        List<JoinRequest> requests = List.of(
                first,
                createRequest("b", 1, new ProtocolRange(4, 5), emptyView),
                createRequest("a", 2, new ProtocolRange(4, 5), emptyView),
                createRequest("c", 3, new ProtocolRange(6, 6), emptyView),
                compatible);

        assertThat(JoinRequest.selectAdmissible(requests, emptyView)).containsExactly(first, compatible);
    }

    @Test
    void requestThatWasCheckedAgainstAnotherPolicyIsNotGranted() {
        JoinRequest request = createRequest("a", 1, PEER_PROTOCOLS, emptyView);
        ClusterView restarted = emptyView.withStartupPolicy(SimulatedCluster.createPolicy("other"));

        assertThat(JoinRequest.selectAdmissible(List.of(request), restarted)).isEmpty();
    }

    private static JoinRequest createRequest(String nodeId, int port, ProtocolRange protocols, ClusterView readView) {
        JoinPlanner planner = new JoinPlanner(
                new Member(nodeId, 1, "host", port, 0, ""), POLICY, MembershipConfig.DEFAULT, protocols);
        return new JoinRequest(
                planner.createApplicant(MemberState.JOINING),
                readView.lastRegistrationId(),
                readView.policy().version());
    }
}
