package io.ltq.server.idempotency;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import io.ltq.cluster.Member;
import java.util.List;
import java.util.Map;

/**
 * The members of the cluster at one time, and the assignment of keys to them.
 *
 * @param fingerprint is equal on the nodes that have the same members, in whichever order
 */
record MemberSet(
        List<Member> members, Map<String, Member> membersByRegistrarId, Rendezvous rendezvous, long fingerprint) {
    static final MemberSet EMPTY = of(List.of());

    static MemberSet of(List<Member> currentMembers) {
        List<Member> members = List.copyOf(currentMembers);
        Map<String, Member> membersById = Maps.uniqueIndex(members, Rendezvous::formatId);
        long fingerprint = members.stream()
                .mapToLong(member -> Hashing.farmHashFingerprint64()
                        .hashString(member.nodeId() + " " + member.incarnation(), UTF_8)
                        .asLong())
                .sum();
        return new MemberSet(members, membersById, Rendezvous.of(membersById.keySet()), fingerprint);
    }

    /** Returns this object if {@code currentMembers} are unchanged. */
    MemberSet withMembers(List<Member> currentMembers) {
        return members.equals(currentMembers) ? this : of(currentMembers);
    }

    boolean contains(Member member) {
        return member.equals(membersByRegistrarId.get(Rendezvous.formatId(member)));
    }

    Member getMember(String registrarId) {
        return requireNonNull(membersByRegistrarId.get(registrarId));
    }
}
