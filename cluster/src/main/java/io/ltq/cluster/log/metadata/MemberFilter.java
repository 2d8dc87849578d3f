package io.ltq.cluster.log.metadata;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Which processes are members of the cluster. Only a member receives copies of logs and maintains them. Thread-safe. */
public interface MemberFilter {
    static MemberFilter of(Membership membership) {
        return new MemberFilter() {
            /** Replaced as a whole when the membership returns another list. */
            private volatile Map.Entry<List<Member>, Map<String, Long>> incarnationsByList =
                    Map.entry(List.of(), Map.of());

            @Override
            @SuppressWarnings("ReferenceEquality") // A comparison of the elements would take linear time.
            public boolean isMember(String nodeId, long incarnation) {
                List<Member> members = membership.getMembers();
                Map.Entry<List<Member>, Map<String, Long>> current = incarnationsByList;
                if (current.getKey() != members) {
                    current = Map.entry(
                            members, members.stream().collect(Collectors.toMap(Member::nodeId, Member::incarnation)));
                    incarnationsByList = current;
                }
                return Objects.equals(current.getValue().get(nodeId), incarnation);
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
