package io.ltq.server.warmup;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PermitGrant;
import java.util.List;

/** One node's view of a cluster whose members never change. Thread-safe. */
public final class FixedMembership implements Membership {
    private final Member self;
    private final List<Member> members;
    private final FetchPolicy policy;

    public FixedMembership(Member self, List<Member> members, FetchPolicy policy) {
        this.self = self;
        this.members = members;
        this.policy = policy;
    }

    @Override
    public Member getSelf() {
        return self;
    }

    @Override
    public List<Member> getMembers() {
        return members;
    }

    @Override
    public Member getOwner(int shard) {
        return members.get(shard % members.size());
    }

    @Override
    public FetchPolicy getPolicy() {
        return policy;
    }

    @Override
    public boolean hasLease() {
        return true;
    }

    @Override
    public PermitGrant getPermitGrant(int shard, long nowNanos) {
        return PermitGrant.ALL;
    }

    @Override
    public void addListener(Runnable listener) {}

    @Override
    public void countRequest(int shard) {}

    @Override
    public void reportUnreachable(Member member) {}
}
