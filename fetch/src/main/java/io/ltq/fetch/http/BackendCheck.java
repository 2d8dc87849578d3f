package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.LATE_NANOS;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.Set;

/**
 * Tests whether a {@link SharedServer} serves each host's own documents: a default backend may be one pod, which ignores the
 * authority. A sample is a document that is read over both a shared connection and its host's own, once per host. Times are on
 * the running clock. Confined to its event loop.
 */
final class BackendCheck {
    private static final int MIN_DISTINCT_MATCH_COUNT = 3;

    /** Applies if the documents are equal, as they are in pods that were created from one template. */
    private static final int MIN_MATCH_COUNT = 8;

    /** One document may have changed between its two requests. */
    private static final int MAX_MISMATCH_COUNT = 1;

    private final Set<ByteBuffer> matchedHashes = new HashSet<>();
    private int matchCount;
    private int mismatchCount;
    private int remainingSampleCount;
    private long nextRoundNanos;

    boolean hasPassed() {
        return matchCount >= MIN_MATCH_COUNT || matchedHashes.size() >= MIN_DISTINCT_MATCH_COUNT;
    }

    boolean hasFailed() {
        return mismatchCount > MAX_MISMATCH_COUNT;
    }

    /** Returns whether another sample may begin. Each costs its query a round trip. */
    boolean tryBeginSample(long nowNanos) {
        if (nowNanos >= nextRoundNanos) {
            nextRoundNanos = nowNanos + LATE_NANOS;
            remainingSampleCount = MIN_MATCH_COUNT;
        }
        return remainingSampleCount-- > 0;
    }

    void recordMatch(byte[] hash) {
        matchCount++;
        matchedHashes.add(ByteBuffer.wrap(hash));
    }

    void recordMismatch() {
        mismatchCount++;
        if (!hasPassed()) {
            matchCount = 0;
            matchedHashes.clear();
        }
    }
}
