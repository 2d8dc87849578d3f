package io.ltq.cluster.peer;

import io.ltq.api.QueryRequest;
import io.ltq.engine.memory.MemoryAccount;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.spi.FetchResult.Fetched;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * An executor's copies of the most requested documents that may serve any user, so that their owners are no hot spot.
 *
 * <p>Most URLs are requested once, so the table is direct-mapped and a miss reads one byte. A document is admitted when
 * it arrives twice with no other arrival in its slot, which under load means within a few seconds.
 *
 * <p>Thread-safe, with one thread calling {@link #evictExpiredDocuments}. The fingerprints are only hints, so a race on
 * them changes no more than which documents are cached.
 */
final class HotDocumentCache {
    private static final long MAX_BYTES = 64L << 20;
    private static final int ENTRY_OVERHEAD_BYTES = 250;

    private static final int SLOT_COUNT = 1 << 16;
    private static final int SLOTS_PER_EVICTION_CALL = 1024;

    private record Entry(String url, @Nullable PredicateSet predicates, Fetched document) {
        static int countBytes(@Nullable Entry entry) {
            return entry == null
                    ? 0
                    : ENTRY_OVERHEAD_BYTES
                            + entry.url.length()
                            + entry.document.contentType().length()
                            + entry.document.body().length;
        }
    }

    private final byte[] lastArrivalFingerprints = new byte[SLOT_COUNT];
    private final byte[] entryFingerprints = new byte[SLOT_COUNT];
    private final AtomicReferenceArray<@Nullable Entry> entries = new AtomicReferenceArray<>(SLOT_COUNT);
    private final AtomicLong byteCount = new AtomicLong();
    private final MemoryAccount memory;
    private int nextEvictionSlot;

    HotDocumentCache(MemoryAccount memory) {
        this.memory = memory;
    }

    static MemoryAccount createMemoryAccount(long maxBytes) {
        return MemoryAccount.ofCache("hot_documents", Math.min(MAX_BYTES, maxBytes));
    }

    /** Reads what {@link #findDocument} reads first, and returns a value for a prefetcher. */
    int loadSlot(int urlHash, @Nullable PredicateSet predicates) {
        return entryFingerprints[toSlot(computeHash(urlHash, predicates))];
    }

    /** Returns a cached document, which the caller must check with {@link #isFresh}. */
    @Nullable
    Fetched findDocument(String url, @Nullable PredicateSet predicates) {
        int hash = computeHash(url.hashCode(), predicates);
        Entry entry = entryFingerprints[toSlot(hash)] == toFingerprint(hash) ? entries.get(toSlot(hash)) : null;
        return entry != null && entry.url().equals(url) && Objects.equals(entry.predicates(), predicates)
                ? entry.document()
                : null;
    }

    /** Records that a document has arrived, and returns whether it should be stored. */
    boolean recordArrival(int urlHash, @Nullable PredicateSet predicates, Fetched document) {
        if (document.sharedLifetimeNanos() <= 0) {
            return false;
        }
        int hash = computeHash(urlHash, predicates);
        boolean isRepeated = lastArrivalFingerprints[toSlot(hash)] == toFingerprint(hash);
        lastArrivalFingerprints[toSlot(hash)] = toFingerprint(hash);
        return isRepeated && byteCount.get() + document.body().length <= memory.getLimitBytes();
    }

    void storeDocument(String url, @Nullable PredicateSet predicates, Fetched document) {
        int hash = computeHash(url.hashCode(), predicates);
        replaceEntry(toSlot(hash), new Entry(url, predicates, document));
        entryFingerprints[toSlot(hash)] = toFingerprint(hash);
    }

    /** Examines the next part of the table. While the cache exceeds its memory limit, fresh documents go too. */
    void evictExpiredDocuments(long nowNanos) {
        for (int count = 0; count < SLOTS_PER_EVICTION_CALL; count++) {
            int slot = toSlot(nextEvictionSlot++);
            Entry entry = entries.get(slot);
            if (entry != null
                    && (byteCount.get() > memory.getLimitBytes()
                            || !isFresh(entry.document(), QueryRequest.DEFAULT_MAX_AGE_SECONDS, nowNanos))) {
                replaceEntry(slot, null);
            }
        }
    }

    static boolean isFresh(Fetched document, int maxAgeSeconds, long nowNanos) {
        return nowNanos - document.sentAtNanos()
                < Math.min(document.sharedLifetimeNanos(), TimeUnit.SECONDS.toNanos(maxAgeSeconds));
    }

    private void replaceEntry(int slot, @Nullable Entry entry) {
        byteCount.addAndGet(Entry.countBytes(entry) - (long) Entry.countBytes(entries.getAndSet(slot, entry)));
    }

    private static int computeHash(int urlHash, @Nullable PredicateSet predicates) {
        return HashCommon.mix(urlHash + Objects.hashCode(predicates));
    }

    private static int toSlot(int hash) {
        return hash & (SLOT_COUNT - 1);
    }

    /** Never 0, which stands for an unused slot. */
    private static byte toFingerprint(int hash) {
        return (byte) Math.max(1, hash >>> 24);
    }
}
