package io.ltq.server;

import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.PermitGrant;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A member list that the test changes. */
public final class FakeMembership implements Membership {
    public volatile boolean leaseHeld = true;
    private final Member self;
    private final List<Member> members;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();

    public FakeMembership(Member self, List<Member> members) {
        this.self = self;
        this.members = members;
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
    public void countRequest(int shard) {}

    @Override
    public boolean hasLease() {
        return leaseHeld;
    }

    @Override
    public Member getOwner(int shard) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FetchPolicy getPolicy() {
        throw new UnsupportedOperationException();
    }

    @Override
    public PermitGrant getPermitGrant(int shard, long nowNanos) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void reportUnreachable(Member member) {}

    @Override
    public void addListener(Runnable listener) {
        listeners.add(listener);
    }

    public void notifyListeners() {
        listeners.forEach(Runnable::run);
    }
}
