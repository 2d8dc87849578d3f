package io.ltq.cluster.membership;

import io.ltq.cluster.membership.view.ClusterView;
import io.ltq.cluster.membership.view.Heartbeat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The replicated storage of the view, the heartbeats and the join requests. Writes are linearizable; reads may be stale. Futures complete
 * on the membership thread, in any order. A write whose future fails may or may not have taken effect.
 */
interface ClusterStore {
    /** A heartbeat and the number of writes that led to it. */
    record StoredHeartbeat(int version, Heartbeat heartbeat) {}

    /** Reads the view, first creating an empty one if there is none. */
    CompletableFuture<ClusterView> readView();

    /** Reads heartbeats by registration id, omitting those of removed members. */
    CompletableFuture<Map<Integer, StoredHeartbeat>> readHeartbeats(ClusterView view, List<Integer> ids);

    /** Returns whether {@code view} is current. Like a write, it needs a quorum. */
    CompletableFuture<Boolean> checkView(ClusterView view);

    /** Writes the heartbeat if {@code view} is current and has the registration {@code id}; returns whether it did. */
    CompletableFuture<Boolean> writeHeartbeat(ClusterView view, int id, Heartbeat heartbeat);

    /** Writes the heartbeat if the registration {@code id} exists, whatever the version of the view. Grants no lease. */
    CompletableFuture<Boolean> writeUnleasedHeartbeat(ClusterView view, int id, Heartbeat heartbeat);

    /**
     * Replaces {@code expected} if it is current and the heartbeats still have {@code expectedHeartbeatVersions}, and
     * creates and deletes heartbeats to match the registrations. Returns whether it did; fails if {@code next} is too large.
     */
    CompletableFuture<Boolean> replaceView(
            ClusterView expected, ClusterView next, Map<Integer, Integer> expectedHeartbeatVersions);

    /** Stores {@code request} unless its process already has one. */
    void addJoinRequest(ClusterView view, JoinRequest request);

    CompletableFuture<List<JoinRequest>> readJoinRequests(ClusterView view);

    void deleteJoinRequest(ClusterView view, JoinRequest request);

    /** Ends the connections to the storage. */
    default void close() {}
}
