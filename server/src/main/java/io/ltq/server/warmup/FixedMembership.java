package io.ltq.server.warmup;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PermitGrant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** One node's view of a cluster whose members are set once and never fail. Thread-safe. */
final class FixedMembership implements Membership {
    private final FetchPolicy policy;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private volatile Member self;
    private volatile List<Member> members;

    FixedMembership(Member self, FetchPolicy policy) {
        this.self = self;
        this.policy = policy;
        members = List.of(self);
    }

    void setMembers(Member newSelf, List<Member> newMembers) {
        self = newSelf;
        members = newMembers;
        listeners.forEach(Runnable::run);
    }

    @Override
    public Member getSelf() {
        return self;
    }

    @Override
    public List<Member> getMembers() {
        return members;
    }

    /** Most documents come from the last member, since most of a real node's come from peers. */
    @Override
    public Member getOwner(int shard) {
        List<Member> owners = members;
        return owners.get(Math.min(shard % 8, owners.size() - 1));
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
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public void countRequest(int shard) {}

    @Override
    public void reportUnreachable(Member member) {}
}
