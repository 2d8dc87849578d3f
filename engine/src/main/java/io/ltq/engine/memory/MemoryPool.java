package io.ltq.engine.memory;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Divides one capacity among {@link MemoryAccount}s. Working memory may take what the other working memory neither uses nor
 * is guaranteed. Caches share all that is unused, in proportion to their maxima, and shrink when that is needed.
 *
 * <p>Limits are recomputed only when some usage has changed by {@link #granularityBytes}, so an allocation costs its consumer
 * no lock and no access to another account. The total can therefore exceed the capacity by that much for each account, by
 * allocations that are concurrent, and until a cache that polls has noticed its limit. Thread-safe.
 */
public final class MemoryPool {
    /** The rest is for the collector, the log's storage and tables of bounded entries, such as tokens and idempotency keys. */
    private static final double HEAP_SHARE = 0.7;

    /** Covers what has no account and does not grow with the heap: fixed tables, and copies of a few large documents. */
    private static final long MAX_HEADROOM_BYTES = 64L << 20;

    private static final int HEAP_BYTES_PER_HEADROOM_BYTE = 8;

    private static final int GRANULE_COUNT = 512;

    final long granularityBytes;

    private final long capacityBytes;
    private final long headroomBytes;
    private final List<MemoryAccount> accounts = new ArrayList<>();

    public MemoryPool(long capacityBytes) {
        this(capacityBytes, 0);
    }

    /** Caches leave {@code headroomBytes} of the capacity unused. Working memory may take them, since it cannot always wait. */
    MemoryPool(long capacityBytes, long headroomBytes) {
        this.capacityBytes = capacityBytes;
        this.headroomBytes = headroomBytes;
        granularityBytes = capacityBytes / GRANULE_COUNT;
    }

    public static MemoryPool ofHeap() {
        long heapBytes = Runtime.getRuntime().maxMemory();
        return new MemoryPool(
                (long) (HEAP_SHARE * heapBytes),
                Math.min(MAX_HEADROOM_BYTES, heapBytes / HEAP_BYTES_PER_HEADROOM_BYTE));
    }

    public void addAccounts(Collection<MemoryAccount> newAccounts) {
        synchronized (this) {
            accounts.addAll(newAccounts);
            newAccounts.forEach(account -> account.joinPool(this));
        }
        updateLimits();
    }

    /** Returns the total usage of working memory. */
    public synchronized long getWorkingBytes() {
        return accounts.stream()
                .filter(account -> !account.isCache)
                .mapToLong(MemoryAccount::getUsedBytes)
                .sum();
    }

    /** Returns the total of the caches' limits. */
    public synchronized long getCacheLimitBytes() {
        return accounts.stream()
                .filter(account -> account.isCache)
                .mapToLong(MemoryAccount::getLimitBytes)
                .sum();
    }

    void updateLimits() {
        assignLimits().forEach(MemoryAccount::notifyListener);
    }

    /** Returns the caches whose limits have changed. */
    private synchronized List<MemoryAccount> assignLimits() {
        long unusedBytes = capacityBytes - headroomBytes;
        long unclaimedBytes = capacityBytes;
        double cacheMaxBytes = 0;
        for (MemoryAccount account : accounts) {
            if (account.isCache) {
                cacheMaxBytes += (double) account.maxBytes;
            } else {
                unusedBytes -= account.reportUsage();
                unclaimedBytes -= computeClaim(account);
            }
        }
        double cacheFactor = (double) Math.max(0, unusedBytes) / Math.max(1, cacheMaxBytes);
        List<MemoryAccount> changedCaches = new ArrayList<>();
        for (MemoryAccount account : accounts) {
            long availableBytes = account.isCache
                    ? (long) (cacheFactor * (double) account.maxBytes)
                    : Math.max(account.guaranteedBytes, computeClaim(account) + unclaimedBytes);
            if (account.setLimit(Math.min(account.maxBytes, availableBytes)) && account.isCache) {
                changedCaches.add(account);
            }
        }
        return changedCaches;
    }

    private static long computeClaim(MemoryAccount account) {
        return Math.max(account.guaranteedBytes, account.getReportedBytes());
    }
}
