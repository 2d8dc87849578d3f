package io.ltq.cluster.peer;

import io.ltq.engine.spi.FetchPriority;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** Requests of one session on their way to a {@link BatchDispatcher}. One thread fills it, and then the dispatcher reads it. */
final class RequestBatch {
    final ClusterSession session;
    final IntArrayList slots;
    final IntArrayList shards;
    boolean isUrgent;

    RequestBatch(ClusterSession session, int capacity) {
        this.session = session;
        slots = new IntArrayList(capacity);
        shards = new IntArrayList(capacity);
    }

    void addRequest(int slot, int shard, FetchPriority priority) {
        slots.add(slot);
        shards.add(shard);
        isUrgent |= priority == FetchPriority.URGENT;
    }
}
