package io.ltq.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class VotingGuardTest {
    private final VotingGuard guard = new VotingGuard(3, 0, new ReplicaStatus(1, 10, false));

    @Test
    void waitsForMajorityOfOtherMembers() {
        guard.recordStatus(1, new ReplicaStatus(1, 5, true));
        guard.recordStatus(2, null);
        assertThat(guard.mayVote()).isFalse();

        guard.recordStatus(2, new ReplicaStatus(1, 10, false));
        assertThat(guard.mayVote()).isTrue();
    }

    @Test
    void staleMemberWaitsUntilStaleVoterHasCaughtUp() {
        guard.recordStatus(1, new ReplicaStatus(1, 5, true));
        guard.recordStatus(2, new ReplicaStatus(1, 20, true));
        assertThat(guard.mayVote()).isFalse();

        guard.recordStatus(1, new ReplicaStatus(2, 21, true));
        guard.recordStatus(2, new ReplicaStatus(2, 30, true));
        assertThat(guard.mayVote()).isTrue();
    }

    @Test
    void laggingMemberDoesNotVoteWithOneThatHasLostLaterWrites() {
        guard.recordStatus(1, null);
        guard.recordStatus(2, new ReplicaStatus(1, 20, true));
        // Members 1 and 2 commit up to 30, and member 1 restarts with a copy from 25.
        ReplicaStatus current = new ReplicaStatus(1, 30, true);
        guard.recordStatus(2, current);
        guard.recordStatus(1, new ReplicaStatus(1, 25, false));
        VotingGuard restartedGuard = new VotingGuard(3, 1, new ReplicaStatus(1, 25, false));
        restartedGuard.recordStatus(0, new ReplicaStatus(1, 10, false));
        restartedGuard.recordStatus(2, current);

        assertThat(restartedGuard.mayVote()).isTrue();
        assertThat(guard.mayVote()).isFalse();
    }

    @Test
    void onlyOneOfTwoEquallyStaleMembersVotes() {
        ReplicaStatus stale = new ReplicaStatus(1, 10, false);
        ReplicaStatus current = new ReplicaStatus(1, 20, false);
        VotingGuard otherGuard = new VotingGuard(3, 1, stale);
        guard.recordStatus(1, stale);
        guard.recordStatus(2, current);
        otherGuard.recordStatus(0, stale);
        otherGuard.recordStatus(2, current);

        assertThat(guard.mayVote()).isNotEqualTo(otherGuard.mayVote());
    }
}
