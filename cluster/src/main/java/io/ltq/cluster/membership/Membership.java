package io.ltq.cluster.membership;

import io.ltq.cluster.Member;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.SendAuthority;
import java.util.List;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** This node's view of the cluster. Thread-safe; no method blocks. */
public interface Membership extends SendAuthority {

    Member getSelf();

    /** Returns the current members. This node is missing while its peers have removed it. */
    List<Member> getMembers();

    /** Returns the member to which requests for {@code shard} go, even if it may not send yet; null without members. */
    @Nullable
    Member getOwner(int shard);

    /** Counts a request of this node's queries for {@code shard}, so that owners can be balanced. */
    void countRequest(int shard);

    /** Returns the policy under which URLs map to shards. No node has permits while nodes may map a URL differently. */
    FetchPolicy getPolicy();

    /** Returns the highest version of the peer protocol that all members support; empty if unknown. Listeners see its changes. */
    default OptionalInt findPeerProtocolVersion() {
        return OptionalInt.empty();
    }

    /** Returns whether this node is a member and holds an unexpired lease. */
    boolean hasLease();

    /** Reports whether all other members respond promptly, in which case a missing lease is the coordinators' fault. */
    default void reportPeerContact(boolean allResponding) {}

    /** Returns whether this node hands over its pods because its network is much slower than the other members'. */
    default boolean hasSlowNetwork() {
        return false;
    }

    /**
     * Reports that there is no connection to {@code member}, which speeds up its removal if it has crashed. If reports
     * keep coming although both nodes renew their leases, one of the two is removed.
     */
    void reportUnreachable(Member member);

    /** Runs {@code listener}, which must not block, when members, owners or the policy changed, before permits follow. */
    void addListener(Runnable listener);
}
