package io.ltq.cluster.peer.replay;

import static io.ltq.fetch.FetchTimes.QUERY_LIFETIME_NANOS;

import io.ltq.cluster.peer.transport.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.ObjIntConsumer;

/**
 * Copies of a connection's latest frames, bounded by age and size. They stay encoded and off the heap, so that keeping one
 * allocates no object and lengthens no collection.
 *
 * <p>Invariant: the history has no gaps; frames are dropped oldest first. Confined to the connection's event loop.
 */
final class FrameHistory {

    private static final int CHUNK_BYTES = 64 * 1024;

    /** A chunk takes frames for this long, so that dropping it on a quiet connection drops no recent ones. */
    private static final long CHUNK_DURATION_NANOS = Duration.ofSeconds(1).toNanos();

    private record Chunk(ByteBuf frames, long createdNanos) {
        boolean canAppend(int length, long nowNanos) {
            return frames.isWritable(length) && nowNanos - createdNanos < CHUNK_DURATION_NANOS;
        }
    }

    private final ByteBufAllocator allocator;
    private final Deque<Chunk> chunks = new ArrayDeque<>();
    private long capacityBytes;
    private long nowNanos;

    FrameHistory(ByteBufAllocator allocator, long nowNanos) {
        this.allocator = allocator;
        this.nowNanos = nowNanos;
    }

    /** Copies the frame at {@code startIndex} of {@code source}. */
    void addFrame(ByteBuf source, int startIndex) {
        int length = Frames.getEndIndex(source, startIndex) - startIndex;
        if (chunks.isEmpty() || !chunks.getLast().canAppend(length, nowNanos)) {
            int capacity = Math.max(CHUNK_BYTES, length);
            try {
                chunks.add(new Chunk(allocator.directBuffer(capacity, capacity), nowNanos));
            } catch (OutOfMemoryError e) {
                // The history only saves time, so it yields its memory to the connections.
                clearFrames();
                return;
            }
            capacityBytes += capacity;
        }
        chunks.getLast().frames().writeBytes(source, startIndex, length);
    }

    /** Advances the clock that dates new frames, and drops the oldest beyond a query's lifetime or {@code maxBytes}. */
    void trimFrames(long newNowNanos, long maxBytes) {
        nowNanos = newNowNanos;
        while (!chunks.isEmpty()
                && (capacityBytes > maxBytes || nowNanos - chunks.getFirst().createdNanos() > QUERY_LIFETIME_NANOS)) {
            removeOldestChunk();
        }
    }

    /** Passes the buffer and start index of each frame to {@code consumer}, oldest first. */
    void forEachFrame(ObjIntConsumer<ByteBuf> consumer) {
        chunks.forEach(chunk -> Frames.forEachFrame(chunk.frames().duplicate(), consumer));
    }

    void clearFrames() {
        while (!chunks.isEmpty()) {
            removeOldestChunk();
        }
    }

    private void removeOldestChunk() {
        ByteBuf frames = chunks.removeFirst().frames();
        capacityBytes -= frames.capacity();
        frames.release();
    }
}
