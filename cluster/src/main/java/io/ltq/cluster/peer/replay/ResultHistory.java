package io.ltq.cluster.peer.replay;

import io.ltq.cluster.peer.transport.Frames;
import io.ltq.cluster.peer.transport.TransportContext;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Map;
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

    public ResultHistory(TransportContext context) {
        this.context = context;
        frames = new FrameHistory(ByteBufAllocator.DEFAULT, context.time().getNanos());
    }

    /** Records the request whose payload starts at the reader index of {@code input}. */
    public void recordRequest(ByteBuf input) {
        frames.addFrame(input, input.readerIndex() - Frames.HEADER_BYTES);
    }

    /** Records the results among the frames of {@code batch}. */
    public void recordResults(ByteBuf batch) {
        Frames.forEachFrame(batch, (buffer, startIndex) -> {
            if (Frames.getType(buffer, startIndex) == Frames.RESULT) {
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
     * @param decoder reads the results in order, each with the context of its session, or null if that is not retained
     */
    public void restoreSessions(
            Map<Long, RetainedSession> sessionsById, BiFunction<ByteBuf, @Nullable FetchContext, FetchResult> decoder) {
        frames.forEachFrame((buffer, startIndex) -> {
            buffer.readerIndex(startIndex + Frames.HEADER_BYTES);
            RetainedSession session = sessionsById.get(buffer.readLong());
            int requestNumber = buffer.readInt();
            if (Frames.getType(buffer, startIndex) == Frames.RESULT) {
                FetchResult result = decoder.apply(buffer, session == null ? null : session.getContext());
                if (session != null && !lacksContentType(result)) {
                    session.addResult(requestNumber, result);
                }
            } else if (session != null) {
                session.addRequest(requestNumber, Frames.readString(buffer));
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
