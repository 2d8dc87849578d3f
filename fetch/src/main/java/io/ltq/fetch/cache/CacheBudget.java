package io.ltq.fetch.cache;

import java.util.concurrent.atomic.AtomicLong;

/** The bound on the bytes of all event loops' {@link ResponseCache}s. A loop may use what the others leave. Thread-safe. */
public final class CacheBudget {
    private final long maxBytes;
    private final int cacheCount;
    private final long fairShareBytes;
    private final AtomicLong usedBytes = new AtomicLong();

    public CacheBudget(long maxBytes, int cacheCount) {
        this.maxBytes = maxBytes;
        this.cacheCount = cacheCount;
        fairShareBytes = maxBytes / cacheCount;
    }

    public int getCacheCount() {
        return cacheCount;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    boolean canHold(long entryBytes) {
        return entryBytes <= maxBytes;
    }

    void addBytes(long byteCount) {
        usedBytes.addAndGet(byteCount);
    }

    /** Returns whether a cache of {@code ownBytes} must evict. While the bound is exceeded, at least one must. */
    boolean requiresEviction(long ownBytes) {
        return ownBytes > fairShareBytes && usedBytes.get() > maxBytes;
    }
}
