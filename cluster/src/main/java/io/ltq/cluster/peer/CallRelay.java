package io.ltq.cluster.peer;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.peer.transport.Frames;
import io.ltq.cluster.peer.transport.OutboundMessage;
import io.ltq.cluster.peer.transport.PeerConnection;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.TimeSource;
import io.netty.buffer.ByteBuf;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link PeerCalls} of one connection, in both directions. {@link #sendCall} is thread-safe; the rest runs on the connection's event loop. */
final class CallRelay {
    private final PeerConnection connection;
    private final Function<byte[], CompletableFuture<byte[]>> handler;
    private final TimeSource time;
    private final AtomicLong nextCallId = new AtomicLong();
    private final Map<Long, OpenCall> openCallsById = new ConcurrentHashMap<>();

    CallRelay(PeerConnection connection, Function<byte[], CompletableFuture<byte[]>> handler, TimeSource time) {
        this.connection = connection;
        this.handler = handler;
        this.time = time;
    }

    static <T> CompletableFuture<T> createFailure(String detail) {
        return CompletableFuture.failedFuture(new LtqException(ErrorCode.UNAVAILABLE, detail));
    }

    CompletableFuture<byte[]> sendCall(byte[] request) {
        OpenCall call = new OpenCall(request);
        openCallsById.put(call.id, call);
        connection.sendMessage(call, FetchPriority.URGENT);
        return call.reply;
    }

    void readCall(ByteBuf input) {
        long callId = input.readLong();
        CompletableFuture.completedFuture(Frames.readBytes(input))
                .thenCompose(handler)
                .whenComplete((reply, failure) ->
                        connection.sendMessage(output -> writeReply(output, callId, reply), FetchPriority.URGENT));
    }

    /** A reply after the timeout is ignored. */
    void readReply(ByteBuf input) {
        OpenCall call = openCallsById.get(input.readLong());
        if (call == null) {
            return;
        }
        if (input.readBoolean()) {
            byte[] reply = Frames.readBytes(input);
            openCallsById.remove(call.id);
            call.reply.complete(reply);
        } else {
            call.failCall("the peer has refused the call");
        }
    }

    /** Runs on the connection's tick, because a timer per call would cost two wake-ups. */
    void failOverdueCalls() {
        for (OpenCall call : openCallsById.values()) {
            if (time.getNanos() - call.sentAtNanos >= ClusterTimes.SILENCE_TIMEOUT.toNanos()) {
                call.failCall("the peer has not replied within " + ClusterTimes.SILENCE_TIMEOUT.toMillis() + " ms");
            }
        }
    }

    void failOpenCalls() {
        openCallsById.values().forEach(OpenCall::onDiscarded);
    }

    private static void writeReply(ByteBuf output, long callId, byte @Nullable [] reply) {
        int startIndex = Frames.beginFrame(output, Frames.REPLY);
        output.writeLong(callId).writeBoolean(reply != null);
        if (reply != null) {
            Frames.writeBytes(output, reply);
        }
        Frames.endFrame(output, startIndex);
    }

    private final class OpenCall implements OutboundMessage {
        final long id = nextCallId.getAndIncrement();
        final long sentAtNanos = time.getNanos();
        final CompletableFuture<byte[]> reply = new CompletableFuture<>();
        private final byte[] request;

        OpenCall(byte[] request) {
            this.request = request;
        }

        @Override
        public void writeFrames(ByteBuf output) {
            int startIndex = Frames.beginFrame(output, Frames.CALL);
            Frames.writeBytes(output.writeLong(id), request);
            Frames.endFrame(output, startIndex);
        }

        @Override
        public void onDiscarded() {
            failCall("the peer connection has closed");
        }

        void failCall(String detail) {
            openCallsById.remove(id);
            reply.completeExceptionally(new LtqException(ErrorCode.UNAVAILABLE, detail));
        }
    }
}
