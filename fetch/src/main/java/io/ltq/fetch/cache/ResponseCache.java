package io.ltq.fetch.cache;

import static io.ltq.fetch.FetchTimes.QUERY_LIFETIME_NANOS;

import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.OriginRules;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The stored responses of one event loop's pods. A response is stored under its own scope, so no caller can file it under
 * another. Stale entries are kept a while for revalidation.
 *
 * <p>Most lookups miss, so the table is keyed by a hash and a miss reads one array element. Two keys with the same hash
 * replace each other. Eviction is CLOCK: a hand passes over all entries, and removes those that have expired or, beyond
 * the budget, were not read since it last looked for space. Confined to its event loop.
 */
public final class ResponseCache {

    private final CacheBudget budget;
    private final RunningClock clock;

    /** Keeps the authors of links from choosing URLs that collide in the table. */
    private final long keyFactor = ThreadLocalRandom.current().nextLong() | 1;

    private final Entries entries = new Entries();

    private long byteCount;

    /** By the hash of a scope, the entries that are not anonymous. Under load most are 0, which saves a lookup. */
    private final int[] credentialedCounts = new int[256];

    private long lastSweepNanos;

    /** In the order in which the hand reaches them. */
    private static final class Entries extends Long2ObjectLinkedOpenHashMap<StoredResponse> {
        private static final long serialVersionUID = 1;

        Entries() {
            super(DEFAULT_INITIAL_SIZE, FAST_LOAD_FACTOR);
        }

        int loadSlot(long entryKey) {
            int slot = (int) HashCommon.mix(entryKey) & mask;
            return (int) key[slot] + (((Object[]) value)[slot] == null ? 0 : 1);
        }
    }

    public ResponseCache(CacheBudget budget, RunningClock clock) {
        this.budget = budget;
        this.clock = clock;
    }

    /** Reads the slot of the anonymous response to the URL with {@code urlHashCode}, and returns a value for a prefetcher. */
    public int loadSlot(int urlHashCode) {
        return entries.loadSlot(computeKey(urlHashCode, CredentialScope.ANONYMOUS));
    }

    /** As {@link #loadSlot}, for the entry in that slot. */
    public int loadEntry(int urlHashCode) {
        StoredResponse entry = entries.get(computeKey(urlHashCode, CredentialScope.ANONYMOUS));
        return entry == null ? 0 : entry.loadState();
    }

    /** As {@link #loadEntry}, for the arrays of that entry. */
    public void prefetchContent(int urlHashCode, Prefetcher prefetcher) {
        StoredResponse entry = entries.get(computeKey(urlHashCode, CredentialScope.ANONYMOUS));
        if (entry != null) {
            entry.prefetchContent(prefetcher);
        }
    }

    /** Returns the latest stored response, which may be stale, unless it was interpreted under other {@code rules}. */
    public @Nullable PodResponse findResponse(DocumentUrl url, CredentialScope scope, OriginRules rules) {
        StoredResponse entry = findEntry(url, scope);
        if (entry == null
                || clock.getMonotonicNanos() - entry.sentAtNanos >= FetchConfig.CACHE_IDLE_TIMEOUT.toNanos()
                || !entry.matchesRules(rules)) {
            return null;
        }
        entry.wasRead = true;
        return entry.toResponse();
    }

    /**
     * Returns {@code document}, a response for {@code url} under {@code scope}, as {@code projector} reduces it to {@code
     * predicates}. While its content is stored, the queries of one template share that parse, and do not read the body.
     */
    public Fetched projectDocument(
            DocumentUrl url,
            CredentialScope scope,
            Fetched document,
            PredicateSet predicates,
            Supplier<Fetched> projector) {
        StoredResponse entry = findEntry(url, scope);
        if (entry == null || !entry.hasContent(document)) {
            return projector.get();
        }
        byte[] block = entry.findBlock(predicates);
        if (block != null) {
            return document.withBody(block, predicates);
        }
        Fetched projected = projector.get();
        if (projected.projection() != null) {
            countEntry(entry, -1);
            entry.setProjected(projected);
            countEntry(entry, 1);
        }
        return projected;
    }

    /** Stores {@code response}, unless the stored one's request was sent later. */
    public void storeResponse(DocumentUrl url, PodResponse response) {
        long key = computeKey(url, response.scope());
        StoredResponse stored = entries.get(key);
        if (stored != null && stored.sentAtNanos - response.sentAtNanos() > 0) {
            return;
        }
        StoredResponse added = new StoredResponse(url, response, clock.getNanos());
        if (stored != null
                && stored.matchesRequest(url, response.scope())
                && response.result() instanceof Fetched document
                && stored.hasContent(document)) {
            added.copyProjection(stored);
        }
        if (budget.canHold(added.getByteCount())) {
            added.wasRead = stored != null;
            countEntry(entries.putAndMoveToLast(key, added), -1);
            countEntry(added, 1);
            evictExcess();
        } else {
            countEntry(entries.remove(key), -1);
        }
    }

    public void removeResponse(DocumentUrl url, CredentialScope scope) {
        countEntry(entries.remove(computeKey(url, scope)), -1);
    }

    /** Advances the hand, at a speed of one pass per query lifetime. Call it periodically. */
    public void evictResponses() {
        long stepCount = entries.size()
                * Math.min(QUERY_LIFETIME_NANOS, clock.getNanos() - lastSweepNanos)
                / QUERY_LIFETIME_NANOS;
        if (stepCount > 0) {
            lastSweepNanos = clock.getNanos();
        }
        for (; stepCount > 0; stepCount--) {
            advanceHand(false);
        }
        evictExcess();
    }

    private @Nullable StoredResponse findEntry(DocumentUrl url, CredentialScope scope) {
        StoredResponse entry = scope.isAnonymous() || credentialedCounts[getCountIndex(scope)] > 0
                ? entries.get(computeKey(url, scope))
                : null;
        return entry != null && entry.matchesRequest(url, scope) ? entry : null;
    }

    private void evictExcess() {
        while (budget.requiresEviction(byteCount)) {
            advanceHand(true);
        }
    }

    private void advanceHand(boolean needsSpace) {
        long key = entries.firstLongKey();
        StoredResponse entry = entries.getAndMoveToLast(key);
        boolean hasExpired = entry.staleAtNanos + QUERY_LIFETIME_NANOS <= clock.getNanos();
        if (hasExpired || (needsSpace && !entry.wasRead)) {
            countEntry(entries.remove(key), -1);
        }
        entry.wasRead &= !needsSpace;
    }

    private void countEntry(@Nullable StoredResponse entry, int sign) {
        if (entry != null) {
            byteCount += (long) sign * entry.getByteCount();
            budget.addBytes((long) sign * entry.getByteCount());
            credentialedCounts[getCountIndex(entry.scope)] += entry.scope.isAnonymous() ? 0 : sign;
        }
    }

    private int getCountIndex(CredentialScope scope) {
        return Math.floorMod(scope.hashCode(), credentialedCounts.length);
    }

    private long computeKey(DocumentUrl url, CredentialScope scope) {
        return computeKey(url.hashCode(), scope);
    }

    private long computeKey(int urlHashCode, CredentialScope scope) {
        return ((long) scope.hashCode() << Integer.SIZE ^ Integer.toUnsignedLong(urlHashCode)) * keyFactor;
    }
}
