package io.ltq.fetch.cache;

import static io.ltq.fetch.FetchTimes.HINT_LIFETIME_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.pod.DocumentUrl;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * What recent responses suggest about a URL: whether to fetch it anonymously and whether to cache it. A direct-mapped
 * table of hashes, so a document that is read once costs one store and no allocation. A collision yields a wrong hint,
 * which may cost a request but never decides who is served. Confined to one event loop.
 */
public final class UrlHistory {
    /** What an anonymous request is expected to yield. */
    public enum Visibility {
        UNKNOWN,
        /** A response that stands in for a request with a credential. */
        SHARED,
        /** A document that a signed-in user gets only as an anonymous copy. */
        READABLE,
        RESTRICTED
    }

    /** A response within this time of the previous one counts as a repetition, whatever its lifetime. */
    public static final int REPETITION_WINDOW_MS = 2000;

    /** A body of this size costs more to transfer again than to store. */
    private static final int ALWAYS_CACHED_BYTES = 64 * 1024;

    /**
     * A document that is fetched again within this many lifetimes is worth storing. It exceeds 1, because a document in
     * constant demand is fetched just after each lifetime.
     */
    private static final int REUSE_LIFETIME_COUNT = 2;

    private static final int MAX_SLOT_COUNT = 1 << 18;
    /** The loops divide the URLs among them, so their tables take at most 16 MiB together on any machine. */
    private static final int MAX_TOTAL_SLOT_COUNT = 1 << 20;

    private static final Visibility[] VISIBILITIES = Visibility.values();

    // The offsets of a slot's fields. Times are milliseconds modulo 2^32.
    private static final int URL_HASH = 0;
    private static final int RESPONSE_TIME = 1;
    private static final int VISIBILITY = 2;
    private static final int VISIBILITY_TIME = 3;
    private static final int SLOT_LENGTH = 4;

    private final int[] slots;
    private final int slotMask;
    private final RunningClock clock;

    public UrlHistory(RunningClock clock, int loopCount) {
        int slotCount = Math.min(MAX_SLOT_COUNT, Integer.highestOneBit(MAX_TOTAL_SLOT_COUNT / loopCount));
        slots = new int[slotCount * SLOT_LENGTH];
        slotMask = slotCount - 1;
        this.clock = clock;
    }

    /** Returns the time since the last response for {@code url}, or {@link Long#MAX_VALUE} if none is remembered. */
    public long getResponseAgeMillis(DocumentUrl url) {
        int slot = getSlot(url);
        return slots[slot + URL_HASH] == url.hashCode() ? getAgeMillis(slot + RESPONSE_TIME) : Long.MAX_VALUE;
    }

    /** Reads the slot of the URL with {@code urlHashCode}, and returns a value for a prefetcher. */
    public int loadSlot(int urlHashCode) {
        return slots[getSlot(urlHashCode)];
    }

    public Visibility getVisibility(DocumentUrl url) {
        int slot = getSlot(url);
        return slots[slot + URL_HASH] == url.hashCode() ? VISIBILITIES[slots[slot + VISIBILITY]] : Visibility.UNKNOWN;
    }

    /** Returns whether the known visibility of {@code url} is due for another check, which then counts as made. */
    public boolean tryBeginRecheck(DocumentUrl url) {
        int index = getSlot(url) + VISIBILITY_TIME;
        boolean isDue = getAgeMillis(index) > NANOSECONDS.toMillis(HINT_LIFETIME_NANOS);
        if (isDue) {
            slots[index] = getNowMillis();
        }
        return isDue;
    }

    /** Returns whether {@code response}, not yet recorded, is large or likely to be requested again while usable. */
    public boolean predictsReuse(DocumentUrl url, PodResponse response) {
        long usableMillis = Math.max(
                REUSE_LIFETIME_COUNT * SECONDS.toMillis(response.directives().lifetimeSeconds()), REPETITION_WINDOW_MS);
        return (response.scope().isAnonymous() && getResponseAgeMillis(url) < usableMillis)
                || response.getBodyLength() >= ALWAYS_CACHED_BYTES;
    }

    /** Records {@code response}, unless it is private and so gives no hint. */
    public void recordResponse(DocumentUrl url, PodResponse response) {
        CacheDirectives directives = response.directives();
        if (!directives.declaredPublic() && !response.scope().isAnonymous()) {
            return;
        }
        int slot = getSlot(url);
        Visibility previous = getVisibility(url);
        slots[slot + URL_HASH] = url.hashCode();
        slots[slot + RESPONSE_TIME] = getNowMillis();
        slots[slot + VISIBILITY] = previous.ordinal();
        // A credentialed response cannot show that a document is restricted: some servers mark them all private.
        if (response.scope().isAnonymous()) {
            if (response.canStandIn()) {
                setVisibility(slot, Visibility.SHARED);
            } else if (!(response.result() instanceof FetchResult.Missed)) {
                setVisibility(slot, response.isAnonymousDocument() ? Visibility.READABLE : Visibility.RESTRICTED);
            }
        } else if (directives.isShareable(response.rules())
                && response.result() instanceof FetchResult.Fetched
                && (previous == Visibility.UNKNOWN || getAgeMillis(slot + VISIBILITY_TIME) > REPETITION_WINDOW_MS)) {
            setVisibility(slot, Visibility.SHARED);
        }
    }

    private void setVisibility(int slot, Visibility visibility) {
        slots[slot + VISIBILITY] = visibility.ordinal();
        slots[slot + VISIBILITY_TIME] = getNowMillis();
    }

    private long getAgeMillis(int index) {
        return Integer.toUnsignedLong(getNowMillis() - slots[index]);
    }

    private int getNowMillis() {
        return (int) (clock.getNanos() / 1_000_000);
    }

    private int getSlot(DocumentUrl url) {
        return getSlot(url.hashCode());
    }

    private int getSlot(int urlHashCode) {
        return (HashCommon.mix(urlHashCode) & slotMask) * SLOT_LENGTH;
    }
}
