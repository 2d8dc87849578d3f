package io.ltq.cluster.peer;

import io.ltq.cluster.Member;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Small requests and their replies on the peer connections. They share the compiled code and the wake-ups of the
 * documents, and so cost a fraction of an HTTP call. Thread-safe; no method blocks.
 */
public interface PeerCalls {
    /**
     * Returns the reply of {@code member}. The future completes on a peer loop, or has already failed if there is no
     * connection. It also fails if the member refuses, or does not reply within {@link
     * io.ltq.cluster.ClusterTimes#SILENCE_TIMEOUT}.
     */
    CompletableFuture<byte[]> sendCall(Member member, byte[] request);

    /** Sets the function that answers other nodes' calls on a peer loop. Until then, and if its future fails, they are refused. */
    void serveCalls(Function<byte[], CompletableFuture<byte[]>> handler);
}
