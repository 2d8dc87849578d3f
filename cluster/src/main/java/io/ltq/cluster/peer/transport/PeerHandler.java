package io.ltq.cluster.peer.transport;

import io.netty.buffer.ByteBuf;

/** Processes the frames of one established connection, on its event loop. */
public interface PeerHandler {
    /** Reads the payload from {@code input}, which is valid during this call only. */
    void onFrame(byte type, ByteBuf input);

    /** Follows the last frame of a batch. */
    void onBatchEnd();

    /** Receives whole frames just before they are written. It must not modify or retain {@code batch}. */
    void onBatchSent(ByteBuf batch);

    /** Runs once per {@link io.ltq.cluster.ClusterTimes#TICK_INTERVAL}. */
    void onTick();

    void onClose();
}
