package io.ltq.cluster.peer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import io.ltq.cluster.peer.transport.Frames;
import io.ltq.cluster.peer.transport.PeerConnection;
import io.ltq.cluster.peer.transport.PeerCounters;
import io.ltq.engine.memory.MemoryAccount;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.FetchConfig;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Obtains the large bodies that an owner announces by hash. A body that this node lacks is pulled in chunks, one body
 * at a time, so a small result waits behind at most {@link #WINDOW_BYTES}. Confined to the connection's event loop.
 *
 * <p>Bodies are shared between users by hash. That discloses nothing, because the hash comes from a response that the
 * owner fetched for this very request.
 */
final class BodyDownloader {
    /** Larger bodies are announced instead of sent. No triple block may be larger, since its hash is that of its document. */
    static final int CHUNK_BYTES = 128 * 1024;

    private static final int WINDOW_BYTES = 4 * CHUNK_BYTES;
    private static final long MAX_CACHE_BYTES = 128L << 20;

    private final PeerConnection connection;
    private final Cache<ByteBuffer, byte[]> bodiesByHash;
    private final PeerCounters counters;

    /** By hash; only the first is in progress. */
    private final Map<ByteBuffer, Download> downloads = new LinkedHashMap<>();

    private byte[] currentBody = new byte[0];
    private int requestedLength;
    private int receivedLength;

    private record Download(long bodyId, int length, ByteBuffer hash, List<Consumer<byte[]>> consumers) {}

    BodyDownloader(PeerConnection connection, Cache<ByteBuffer, byte[]> bodiesByHash, PeerCounters counters) {
        this.connection = connection;
        this.bodiesByHash = bodiesByHash;
        this.counters = counters;
    }

    static MemoryAccount createMemoryAccount(long maxBytes) {
        return MemoryAccount.ofCache("large_bodies", Math.min(MAX_CACHE_BYTES, maxBytes));
    }

    /** Creates the cache that all connections of a node share. */
    static Cache<ByteBuffer, byte[]> createCache(MemoryAccount memory) {
        Cache<ByteBuffer, byte[]> cache = Caffeine.newBuilder()
                .maximumWeight(memory.getLimitBytes())
                .weigher((ByteBuffer hash, byte[] body) -> body.length)
                .expireAfterAccess(FetchConfig.CACHE_IDLE_TIMEOUT)
                .scheduler(Scheduler.systemScheduler())
                .executor(Runnable::run)
                .build();
        memory.limitCache(cache);
        return cache;
    }

    void obtainBody(long bodyId, int length, byte[] sha256, Consumer<byte[]> consumer) {
        ByteBuffer hash = ByteBuffer.wrap(sha256);
        byte[] cachedBody = bodiesByHash.getIfPresent(hash);
        Download pending = downloads.get(hash);
        if (cachedBody != null) {
            consumer.accept(cachedBody);
        } else if (pending != null) {
            pending.consumers().add(consumer);
        } else {
            downloads.put(hash, new Download(bodyId, length, hash, new ArrayList<>(List.of(consumer))));
            if (downloads.size() == 1) {
                startNextDownload();
            }
            return;
        }
        counters.addCount(PeerCounter.LARGE_BODIES_REUSED, 1);
        releaseBody(bodyId);
    }

    /** Tells the owner that it need not keep the body any longer. */
    void releaseBody(long bodyId) {
        connection.sendMessage(output -> Frames.writeFrame(output, Frames.RELEASE_BODY, bodyId), FetchPriority.NORMAL);
    }

    void readChunk(ByteBuf input) {
        Download download = getCurrentDownload();
        int length = Math.min(CHUNK_BYTES, download.length() - receivedLength);
        input.readBytes(currentBody, receivedLength, length);
        receivedLength += length;
        if (receivedLength < download.length()) {
            requestChunks(download);
            return;
        }
        downloads.remove(download.hash());
        bodiesByHash.put(download.hash(), currentBody);
        counters.addCount(PeerCounter.LARGE_BODIES_TRANSFERRED, 1);
        releaseBody(download.bodyId());
        download.consumers().forEach(consumer -> consumer.accept(currentBody));
        startNextDownload();
    }

    private void startNextDownload() {
        currentBody = new byte[downloads.isEmpty() ? 0 : getCurrentDownload().length()];
        requestedLength = 0;
        receivedLength = 0;
        if (!downloads.isEmpty()) {
            requestChunks(getCurrentDownload());
        }
    }

    private void requestChunks(Download download) {
        while (requestedLength < download.length() && requestedLength - receivedLength < WINDOW_BYTES) {
            int offset = requestedLength;
            int length = Math.min(CHUNK_BYTES, download.length() - offset);
            connection.sendMessage(
                    output -> Frames.writeFrame(output, Frames.READ_BODY, download.bodyId(), offset, length),
                    FetchPriority.URGENT);
            requestedLength += length;
        }
    }

    private Download getCurrentDownload() {
        return downloads.values().iterator().next();
    }
}
