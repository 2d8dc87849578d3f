package io.ltq.fetch;

/**
 * This process's share of the pod limit. Pods are hashed into shards. Across all processes, the permits in use for a
 * pod never exceed {@link #POD_PERMIT_COUNT}. Thread-safe, and cheap enough to call before every socket write.
 */
@FunctionalInterface
public interface SendAuthority {
    /** The number of requests that a pod may receive in any second. */
    int POD_PERMIT_COUNT = 10;

    /** For how long an arrival counts at its pod: a second, and a margin for a clock that is slow or counts whole milliseconds. */
    long WINDOW_NANOS = 1_005_000_000L;

    /** Enough shards that rendezvous hashing gives 60 nodes shares with a standard deviation of 3%. */
    int SHARD_COUNT = 1 << 16;

    /**
     * The assumed bound on the time from the socket write of a request to its arrival, retransmissions and network delay
     * together. It matters only for requests that are never answered, and when a pod changes its owner.
     */
    long ARRIVAL_BOUND_NANOS = 3_000_000_000L;

    /** For how long after its write the kernel may retransmit a request. */
    long RETRANSMISSION_BOUND_NANOS = 2_200_000_000L;

    /** For how long a request may wait in the send buffer, so that its last retransmission is within the arrival bound. */
    long MAX_BUFFERING_NANOS = ARRIVAL_BOUND_NANOS - RETRANSMISSION_BOUND_NANOS;

    /** The assumed bound on the time that a request needs to reach the pod once its server has read it or a later one. */
    long FORWARDING_BOUND_NANOS = 500_000_000L;

    /** The assumed bound on a pause of a server, during which requests wait in its socket buffers. */
    long MAX_SERVER_PAUSE_NANOS = 120_000_000_000L;

    /** The authority of a process that shares its pods with no other. */
    SendAuthority EXCLUSIVE = (shard, nowNanos) -> PermitGrant.ALL;

    /** Returns what this process may send to each pod in {@code shard} at {@code nowNanos}. */
    PermitGrant getPermitGrant(int shard, long nowNanos);

    /**
     * Returns whether written requests for {@code shard} may stay in this process's buffers. That outlasts an expired lease by
     * {@link #MAX_BUFFERING_NANOS}, because a successor counts the arrival bound from the lease's end.
     */
    default boolean allowsBuffering(int shard, long nowNanos) {
        return getPermitGrant(shard, nowNanos).permitCount() > 0;
    }

    /** Returns false if {@link #countFormerRequests} is 0 for every shard and the last {@link #MAX_SERVER_PAUSE_NANOS}. */
    default boolean hasFormerOwners(long nowNanos) {
        return false;
    }

    /** Returns how many requests of a former owner to one pod of {@code shard} can reach the server after {@code sinceNanos}. */
    default int countFormerRequests(int shard, long sinceNanos) {
        return 0;
    }

    /** Returns the requests per second for each pod of {@code origin}, by which the other counts are scaled. */
    default int getRequestRate(String origin) {
        return POD_PERMIT_COUNT;
    }

    /** Returns whether this process may be cut off from the network. */
    default boolean mayBeCutOff() {
        return false;
    }

    /** Returns whether requests for {@code shard} belong to another process, so that waiting here is pointless. */
    default boolean isOwnedElsewhere(int shard) {
        return false;
    }
}
