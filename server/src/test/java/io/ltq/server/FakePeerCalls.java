package io.ltq.server;

import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.Member;
import io.ltq.cluster.peer.PeerCalls;
import java.net.ConnectException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Passes calls to the handlers of the nodes that share {@code handlersByMember}, on another thread. */
public record FakePeerCalls(Member self, Map<Member, Function<byte[], CompletableFuture<byte[]>>> handlersByMember)
        implements PeerCalls {
    @Override
    public CompletableFuture<byte[]> sendCall(Member member, byte[] request) {
        Function<byte[], CompletableFuture<byte[]>> handler = handlersByMember.get(member);
        return handler == null
                ? CompletableFuture.failedFuture(new ConnectException(member.nodeId()))
                : CompletableFuture.completedFuture(request)
                        .thenComposeAsync(handler)
                        .orTimeout(ClusterTimes.SILENCE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    @Override
    public void serveCalls(Function<byte[], CompletableFuture<byte[]>> handler) {
        handlersByMember.put(self, handler);
    }
}
