package io.ltq.cluster.peer.transport;

import io.netty.buffer.ByteBuf;

/** Something queued for a peer. The connection's event loop calls exactly one of its methods, once. */
@FunctionalInterface
public interface OutboundMessage {
    /** Appends any number of whole frames. */
    void writeFrames(ByteBuf output);

    /** Reports that the connection closed before this message was written. */
    default void onDiscarded() {}
}
