package io.ltq.cluster.log.metadata;

import com.google.common.collect.Maps;
import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Which processes are members of the cluster. Only a member receives copies of logs and maintains them. Thread-safe. */
public interface MemberFilter {
    static MemberFilter of(Membership membership) {
        return new MemberFilter() {
            /** Replaced as a whole when the membership returns another list. */
            private volatile Map.Entry<List<Member>, Map<String, Member>> indexedMembers =
                    Map.entry(List.of(), Map.of());

            @Override
            public boolean isMember(String nodeId, long incarnation) {
                Member member = findMember(nodeId);
                return member != null && member.incarnation() == incarnation;
            }

            @Override
            public @Nullable String findZone(String nodeId) {
                Member member = findMember(nodeId);
                return member == null ? null : member.zone();
            }

            @SuppressWarnings("ReferenceEquality") // A comparison of the elements would take linear time.
            private @Nullable Member findMember(String nodeId) {
                List<Member> members = membership.getMembers();
                Map.Entry<List<Member>, Map<String, Member>> current = indexedMembers;
                if (current.getKey() != members) {
                    current = Map.entry(members, Maps.uniqueIndex(members, Member::nodeId));
                    indexedMembers = current;
                }
                return current.getValue().get(nodeId);
            }

            @Override
            public void addListener(Runnable listener) {
                membership.addListener(listener);
            }
        };
    }

    boolean isMember(String nodeId, long incarnation);

    /** Returns null unless {@code nodeId} is a member with a zone. */
    @Nullable
    String findZone(String nodeId);

    /** Runs {@code listener}, which does not block, after the members have changed. */
    void addListener(Runnable listener);
}
