package io.ltq.cluster.peer;

import io.ltq.cluster.peer.transport.Frames;
import io.ltq.cluster.peer.transport.TransportContext;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.HashMap;
import java.util.Map;

/**
 * The requests that an owner has recently read from one connection and the results that it has sent, large bodies aside.
 * They are decoded only if the connection is lost. Confined to the connection's event loop.
 */
final class ResultHistory {
    /** The limit for all connections of a node. */
    private static final long MAX_TOTAL_BYTES = Runtime.getRuntime().maxMemory() / 32;

    private record RequestKey(long sessionId, int requestNumber) {}

    private final TransportContext context;
    private final FrameHistory frames;

    ResultHistory(TransportContext context) {
        this.context = context;
        frames = new FrameHistory(ByteBufAllocator.DEFAULT, context.time().getNanos());
    }

    /** Records the request whose payload starts at the reader index of {@code input}. */
    void recordRequest(ByteBuf input) {
        frames.addFrame(input, input.readerIndex() - Frames.HEADER_BYTES);
    }

    /** Records the results among the frames of {@code batch}. */
    void recordResults(ByteBuf batch) {
        Frames.forEachFrame(batch, (buffer, startIndex) -> {
            if (Frames.getType(buffer, startIndex) == Frames.RESULT) {
                frames.addFrame(buffer, startIndex);
            }
        });
    }

    void trimHistory() {
        frames.trimFrames(context.time().getNanos(), MAX_TOTAL_BYTES / context.countPeers());
    }

    /** Returns the results of the sessions in {@code contextsBySession}, by session id and URL. */
    Map<Long, Map<String, FetchResult>> decodeResults(Map<Long, FetchContext> contextsBySession) {
        Map<Long, Map<String, FetchResult>> resultsBySession = new HashMap<>();
        Map<RequestKey, String> urls = new HashMap<>();
        FetchCodec codec = new FetchCodec();
        frames.forEachFrame((buffer, startIndex) -> {
            buffer.readerIndex(startIndex + Frames.HEADER_BYTES);
            RequestKey key = new RequestKey(buffer.readLong(), buffer.readInt());
            FetchContext fetchContext = contextsBySession.get(key.sessionId());
            if (Frames.getType(buffer, startIndex) == Frames.RESULT) {
                FetchResult result = codec.readResult(buffer, fetchContext);
                String url = urls.remove(key);
                if (url != null && !lacksContentType(result)) {
                    resultsBySession
                            .computeIfAbsent(key.sessionId(), unused -> new HashMap<>())
                            .put(url, result);
                }
            } else if (fetchContext != null) {
                urls.put(key, Frames.readString(buffer));
            }
        });
        return resultsBySession;
    }

    void clearHistory() {
        frames.clearFrames();
    }

    /** The oldest documents may refer to the content type of a frame that has been dropped. */
    private static boolean lacksContentType(FetchResult result) {
        return result instanceof Fetched document && document.contentType().isEmpty();
    }
}
