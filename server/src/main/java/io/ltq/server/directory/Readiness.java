package io.ltq.server.directory;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.membership.Membership;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Whether this node may start or take over queries. Load has no effect on it. Thread-safe. */
public final class Readiness {
    private final Membership membership;
    private final BooleanSupplier logWritable;
    private final BooleanSupplier keysImported;
    private volatile boolean draining;
    private volatile boolean partitioned;

    public Readiness(Membership membership, BooleanSupplier logWritable, BooleanSupplier keysImported) {
        this.membership = membership;
        this.logWritable = logWritable;
        this.keysImported = keysImported;
    }

    public void startDraining() {
        draining = true;
    }

    public boolean isDraining() {
        return draining;
    }

    /** Records the latest result of the {@link PartitionDetector}. */
    public void setPartitioned(boolean partitioned) {
        this.partitioned = partitioned;
    }

    /** A lease ends the partition before the next detection does. */
    public boolean isPartitioned() {
        return partitioned && !membership.hasLease();
    }

    /** Returns whether this node is unready for a reason that a caller should not wait out. */
    public boolean isOutOfService() {
        return draining || isPartitioned() || membership.hasSlowNetwork();
    }

    public boolean isReady() {
        return findUnreadyReason() == null;
    }

    /** Throws {@code unavailable}, with the reason, unless this node is ready. */
    public void requireReady() {
        throwIfPresent(findUnreadyReason());
    }

    /** As {@link #requireReady}, for reading a log, which needs no node with free disk space. */
    void requireReadyToRead() {
        throwIfPresent(findReadRefusalReason());
    }

    private void throwIfPresent(@Nullable String reason) {
        if (reason != null) {
            throw new LtqException(
                    ErrorCode.UNAVAILABLE,
                    "node " + membership.getSelf().nodeId() + " " + reason + "; retry on any node");
        }
    }

    private @Nullable String findUnreadyReason() {
        String reason = findReadRefusalReason();
        return reason != null || logWritable.getAsBoolean()
                ? reason
                : "cannot reach enough nodes to replicate a query log";
    }

    private @Nullable String findReadRefusalReason() {
        if (draining) {
            return "is shutting down";
        }
        if (!membership.hasLease()) {
            return "has no lease from the coordinators";
        }
        if (membership.hasSlowNetwork()) {
            return "has a much slower network than the other nodes";
        }
        return keysImported.getAsBoolean()
                ? null
                : "is importing idempotency keys and DPoP proofs from the other nodes";
    }
}
