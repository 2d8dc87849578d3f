package io.ltq.cluster.peer.transport;

import io.netty.buffer.ByteBuf;

/** Something sent to a peer. The connection calls exactly one of its methods, once, on any thread. */
@FunctionalInterface
public interface OutboundMessage {
    /**
     * Appends any number of whole frames. Calls for one connection are serialized by its lock, so this method must not
     * take a lock under which messages are sent.
     */
    void writeFrames(ByteBuf output);

    /** Reports that the connection closed before this message was encoded. */
    default void onDiscarded() {}
}
