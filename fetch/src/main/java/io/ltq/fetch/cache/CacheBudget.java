package io.ltq.fetch.cache;

import io.ltq.engine.memory.MemoryAccount;

/** The bound on the bytes of all event loops' {@link ResponseCache}s. A loop may use what the others leave. Thread-safe. */
public final class CacheBudget {
    private final MemoryAccount memory;
    private final int cacheCount;

    public CacheBudget(long maxBytes, int cacheCount) {
        memory = MemoryAccount.ofCache("responses", maxBytes);
        this.cacheCount = cacheCount;
    }

    public MemoryAccount getMemoryAccount() {
        return memory;
    }

    public int getCacheCount() {
        return cacheCount;
    }

    public long getUsedBytes() {
        return memory.getUsedBytes();
    }

    boolean canHold(long entryBytes) {
        return entryBytes <= memory.getLimitBytes();
    }

    void addBytes(long byteCount) {
        memory.addUsage(byteCount);
    }

    /** Returns whether a cache of {@code ownBytes} must evict. While the bound is exceeded, at least one must. */
    boolean requiresEviction(long ownBytes) {
        return !memory.hasRoom(0) && ownBytes > memory.getLimitBytes() / cacheCount;
    }
}
