package io.ltq.cluster.peer.replay;

import io.ltq.cluster.peer.transport.Frames;
import io.ltq.cluster.peer.transport.TransportContext;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * The requests that an owner has recently read from one connection and the results that it has sent, large bodies aside.
 * They are decoded only if the connection is lost. Confined to the connection's event loop until then, and to one
 * background task afterwards.
 */
public final class ResultHistory {
    /** The limit for all connections of a node. */
    private static final long MAX_TOTAL_BYTES = Runtime.getRuntime().maxMemory() / 32;

    private final TransportContext context;
    private final FrameHistory frames;

    public ResultHistory(TransportContext context, ByteBufAllocator allocator) {
        this.context = context;
        frames = new FrameHistory(allocator, context.time().getNanos());
    }

    /** Records the frame of requests whose payload starts at the reader index of {@code input}. */
    public void recordRequests(ByteBuf input) {
        frames.addFrame(input, input.readerIndex() - Frames.HEADER_BYTES);
    }

    /** Records the results and followed links among the frames of {@code batch}. */
    public void recordResults(ByteBuf batch) {
        Frames.forEachFrame(batch, (buffer, startIndex) -> {
            byte type = Frames.getType(buffer, startIndex);
            if (type == Frames.RESULT || type == Frames.FOLLOWED_LINKS) {
                frames.addFrame(buffer, startIndex);
            }
        });
    }

    public void trimHistory() {
        frames.trimFrames(context.time().getNanos(), MAX_TOTAL_BYTES / context.countPeers());
    }

    /**
     * Adds each request and result to its session, if that is among {@code sessionsById}.
     *
     * @param requestDecoder reads one request and adds it to the session
     * @param decoder reads the results in order, each with the context of its session, or null if that is not retained
     */
    public void restoreSessions(
            Map<Long, RetainedSession> sessionsById,
            BiConsumer<ByteBuf, RetainedSession> requestDecoder,
            BiFunction<ByteBuf, @Nullable FetchContext, FetchResult> decoder) {
        frames.forEachFrame((buffer, startIndex) -> {
            buffer.readerIndex(startIndex + Frames.HEADER_BYTES);
            RetainedSession session = sessionsById.get(buffer.readLong());
            if (Frames.getType(buffer, startIndex) == Frames.RESULT) {
                int requestNumber = buffer.readInt();
                FetchResult result = decoder.apply(buffer, session == null ? null : session.getContext());
                if (session != null && !lacksContentType(result)) {
                    session.addResult(requestNumber, result);
                }
            } else {
                while (session != null && buffer.readerIndex() < Frames.getEndIndex(buffer, startIndex)) {
                    requestDecoder.accept(buffer, session);
                }
            }
        });
    }

    public void clearHistory() {
        frames.clearFrames();
    }

    /** The oldest documents may refer to the content type of a frame that has been dropped. */
    private static boolean lacksContentType(FetchResult result) {
        return result instanceof Fetched document && document.contentType().isEmpty();
    }
}
