package io.ltq.cluster.membership.view;

/** A member's part in pod ownership. */
public enum MemberState {
    /** Acquires half the permits of its future shards, whose requests still go to their present owners. */
    JOINING,
    /** Owns its shards. */
    ACTIVE,
    /** Still receives the requests for its shards, while their next owners acquire half the permits. */
    LEAVING,
    /** Owns no shard unless no other member is left, but may still run queries. */
    DRAINED;

    MemberState getDrainingState() {
        return switch (this) {
            case ACTIVE, LEAVING -> LEAVING;
            case JOINING, DRAINED -> DRAINED;
        };
    }

    MemberState getServingState() {
        return switch (this) {
            case ACTIVE, LEAVING -> ACTIVE;
            case JOINING, DRAINED -> JOINING;
        };
    }

    MemberState getStateAfterHandover() {
        return switch (this) {
            case JOINING, ACTIVE -> ACTIVE;
            case LEAVING, DRAINED -> DRAINED;
        };
    }
}
