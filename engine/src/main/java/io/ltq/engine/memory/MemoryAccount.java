package io.ltq.engine.memory;

import com.github.benmanes.caffeine.cache.Cache;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The share of one consumer in a {@link MemoryPool}. The consumer enforces {@link #getLimitBytes} in its own way, by waiting,
 * refusing or evicting, and divides it among its queries or users. Outside a pool, the limit is the maximum. Thread-safe.
 */
public final class MemoryAccount {
    final long guaranteedBytes;
    final long maxBytes;
    final boolean isCache;

    private final String name;
    private final AtomicLong usedBytes = new AtomicLong();
    private volatile long limitBytes;
    /** The usage from which the pool last computed the limits. */
    private volatile long reportedBytes;

    private volatile @Nullable MemoryPool pool;
    private Runnable limitListener = () -> {};

    private MemoryAccount(String name, long guaranteedBytes, long maxBytes, boolean isCache) {
        this.name = name;
        this.guaranteedBytes = guaranteedBytes;
        this.maxBytes = maxBytes;
        this.isCache = isCache;
        limitBytes = maxBytes;
    }

    /** Creates an account for memory that cannot be revoked. Its limit never falls below {@code guaranteedBytes}. */
    public static MemoryAccount ofWorkingMemory(String name, long guaranteedBytes, long maxBytes) {
        return new MemoryAccount(name, guaranteedBytes, maxBytes, false);
    }

    /** Creates an account for memory that its consumer gives up when the limit falls. It need not report its usage. */
    public static MemoryAccount ofCache(String name, long maxBytes) {
        return new MemoryAccount(name, 0, maxBytes, true);
    }

    public String getName() {
        return name;
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public long getUsedBytes() {
        return usedBytes.get();
    }

    /** Returns whether {@code byteCount} more bytes are within the limit. */
    public boolean hasRoom(long byteCount) {
        return usedBytes.get() + byteCount <= limitBytes;
    }

    /** Changes the usage by {@code deltaBytes}, whatever the limit. This can run the limit listeners of caches. */
    public void addUsage(long deltaBytes) {
        long totalBytes = usedBytes.addAndGet(deltaBytes);
        MemoryPool current = pool;
        if (current != null && !isCache && Math.abs(totalBytes - reportedBytes) > current.granularityBytes) {
            current.updateLimits();
        }
    }

    /**
     * Sets the action that follows each change of a cache's limit. It runs on any thread, which may hold the lock of any
     * working memory, so it must need none of those. A cache that cannot promise this polls its limit instead.
     */
    public synchronized void setLimitListener(Runnable listener) {
        limitListener = listener;
    }

    /** Keeps the maximum weight of {@code cache} equal to the limit. */
    public void limitCache(Cache<?, ?> cache) {
        setLimitListener(() -> cache.policy().eviction().orElseThrow().setMaximum(limitBytes));
    }

    void joinPool(MemoryPool newPool) {
        pool = newPool;
    }

    long reportUsage() {
        reportedBytes = usedBytes.get();
        return reportedBytes;
    }

    long getReportedBytes() {
        return reportedBytes;
    }

    /** Returns whether the limit has changed. */
    boolean setLimit(long newLimitBytes) {
        boolean hasChanged = newLimitBytes != limitBytes;
        limitBytes = newLimitBytes;
        return hasChanged;
    }

    synchronized void notifyListener() {
        limitListener.run();
    }
}
