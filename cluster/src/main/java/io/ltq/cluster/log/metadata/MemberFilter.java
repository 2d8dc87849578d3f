package io.ltq.cluster.log.metadata;

import io.ltq.cluster.membership.Membership;

/** Which processes are members of the cluster. Only a member receives copies of logs and maintains them. Thread-safe. */
public interface MemberFilter {
    static MemberFilter of(Membership membership) {
        return new MemberFilter() {
            @Override
            public boolean isMember(String nodeId, long incarnation) {
                return membership.getMembers().stream()
                        .anyMatch(member -> member.incarnation() == incarnation
                                && member.nodeId().equals(nodeId));
            }

            @Override
            public void addListener(Runnable listener) {
                membership.addListener(listener);
            }
        };
    }

    boolean isMember(String nodeId, long incarnation);

    /** Runs {@code listener}, which does not block, after the members have changed. */
    void addListener(Runnable listener);
}
