package io.ltq.cluster.log.metadata;

import com.fasterxml.jackson.annotation.JsonIgnore;
import org.apache.bookkeeper.net.BookieId;

/** A running node process and the state of its bookie, whose id is {@code diskId}. */
public record Registration(String nodeId, long incarnation, String diskId, String host, int port, State state) {
    /** What the bookie may be used for. */
    public enum State {
        WRITABLE,
        /** Serves its existing ledgers but gets no new ones. */
        LOW_SPACE,
        /** Runs, but its disk completes no sync. */
        STALLED,
        STOPPED
    }

    public BookieId bookieId() {
        return BookieId.parse(diskId);
    }

    @JsonIgnore
    public boolean isWritable() {
        return state == State.WRITABLE;
    }

    /** Returns whether the bookie counts as a copy of the entries that it has. */
    @JsonIgnore
    public boolean isHealthy() {
        return state == State.WRITABLE || state == State.LOW_SPACE;
    }

    @JsonIgnore
    public boolean isRunning() {
        return state != State.STOPPED;
    }
}
