package io.ltq.fetch.cache;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.RunningClock;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.pod.DocumentUrl;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * What recent responses suggest about a URL: whether to fetch it anonymously and whether to cache it. A direct-mapped
 * table of hashes, so a document that is read once costs one store and no allocation. A collision yields a wrong hint,
 * which may cost a request but never decides who is served. Confined to one event loop.
 */
public final class UrlHistory {
    /** Whether an anonymous response is expected to stand in for a request with a credential. */
    public enum Visibility {
        UNKNOWN,
        PUBLIC,
        RESTRICTED
    }

    /** A response within this time of the previous one counts as a repetition, whatever its lifetime. */
    public static final int REPETITION_WINDOW_MS = 2000;

    /** For how long a failed anonymous attempt prevents the next, unless the server declares the document public. */
    private static final int RESTRICTED_HINT_MS = 30_000;
    /** A body of this size costs more to transfer again than to store. */
    private static final int ALWAYS_CACHED_BYTES = 64 * 1024;

    /**
     * A document that is fetched again within this many lifetimes is worth storing. It exceeds 1, because a document in
     * constant demand is fetched just after each lifetime.
     */
    private static final int REUSE_LIFETIME_COUNT = 2;

    private static final int SLOT_COUNT = 1 << 18;
    private static final Visibility[] VISIBILITIES = Visibility.values();

    // The offsets of a slot's fields. Times are milliseconds modulo 2^32.
    private static final int URL_HASH = 0;
    private static final int RESPONSE_TIME = 1;
    private static final int FLAGS = 2;
    private static final int VISIBILITY_TIME = 3;
    private static final int SLOT_LENGTH = 4;

    // The bits of the field FLAGS.
    private static final int VISIBILITY_MASK = 3;
    private static final int STORED_ANONYMOUS = 4;
    private static final int STORED_CREDENTIALED = 8;

    private final int[] slots = new int[SLOT_COUNT * SLOT_LENGTH];
    private final RunningClock clock;

    public UrlHistory(RunningClock clock) {
        this.clock = clock;
    }

    /** Returns the time since the last response for {@code url}, or {@link Long#MAX_VALUE} if none is remembered. */
    public long getResponseAgeMillis(DocumentUrl url) {
        int slot = getSlot(url);
        return slots[slot + URL_HASH] == url.getCacheKey().hashCode()
                ? getAgeMillis(slot + RESPONSE_TIME)
                : Long.MAX_VALUE;
    }

    /** Returns whether a response for {@code url} is remembered as stored: an anonymous one if {@code scope} is, else another. */
    public boolean wasStored(DocumentUrl url, CredentialScope scope) {
        int slot = getSlot(url);
        return slots[slot + URL_HASH] == url.getCacheKey().hashCode()
                && (slots[slot + FLAGS] & getStoredFlag(scope)) != 0;
    }

    public void prefetchSlot(DocumentUrl url, Prefetcher prefetcher) {
        prefetcher.consumeValue(slots[getSlot(url)]);
    }

    public Visibility getVisibility(DocumentUrl url) {
        int slot = getSlot(url);
        Visibility visibility = VISIBILITIES[slots[slot + FLAGS] & VISIBILITY_MASK];
        boolean expired =
                visibility == Visibility.RESTRICTED && getAgeMillis(slot + VISIBILITY_TIME) > RESTRICTED_HINT_MS;
        return expired || slots[slot + URL_HASH] != url.getCacheKey().hashCode() ? Visibility.UNKNOWN : visibility;
    }

    /** Returns whether {@code response}, not yet recorded, is large or likely to be requested again while usable. */
    public boolean predictsReuse(DocumentUrl url, PodResponse response) {
        long usableMillis = Math.max(
                REUSE_LIFETIME_COUNT * SECONDS.toMillis(response.directives().lifetimeSeconds()), REPETITION_WINDOW_MS);
        return (response.scope().isAnonymous() && getResponseAgeMillis(url) < usableMillis)
                || response.getBodyLength() >= ALWAYS_CACHED_BYTES;
    }

    /** Records {@code response}, unless it is private and not {@code stored}, and so gives no hint. */
    public void recordResponse(DocumentUrl url, PodResponse response, boolean stored) {
        CacheDirectives directives = response.directives();
        if (!stored && !directives.declaredPublic() && !response.scope().isAnonymous()) {
            return;
        }
        int slot = getSlot(url);
        Visibility previous = getVisibility(url);
        int storedFlags =
                slots[slot + URL_HASH] == url.getCacheKey().hashCode() ? slots[slot + FLAGS] & ~VISIBILITY_MASK : 0;
        slots[slot + URL_HASH] = url.getCacheKey().hashCode();
        slots[slot + RESPONSE_TIME] = getNowMillis();
        slots[slot + FLAGS] = previous.ordinal() | storedFlags | (stored ? getStoredFlag(response.scope()) : 0);
        // A credentialed response cannot show that a document is restricted: some servers mark them all private.
        if (response.scope().isAnonymous()) {
            if (!(response.result() instanceof FetchResult.Missed)) {
                setVisibility(slot, response.canStandIn() ? Visibility.PUBLIC : Visibility.RESTRICTED);
            }
        } else if (directives.declaredPublic()
                && directives.isShareable(response.rules())
                && response.result() instanceof FetchResult.Fetched
                && (previous != Visibility.RESTRICTED || getAgeMillis(slot + VISIBILITY_TIME) > REPETITION_WINDOW_MS)) {
            setVisibility(slot, Visibility.PUBLIC);
        }
    }

    private void setVisibility(int slot, Visibility visibility) {
        slots[slot + FLAGS] = (slots[slot + FLAGS] & ~VISIBILITY_MASK) | visibility.ordinal();
        slots[slot + VISIBILITY_TIME] = getNowMillis();
    }

    private long getAgeMillis(int index) {
        return Integer.toUnsignedLong(getNowMillis() - slots[index]);
    }

    private int getNowMillis() {
        return (int) (clock.getNanos() / 1_000_000);
    }

    private static int getStoredFlag(CredentialScope scope) {
        return scope.isAnonymous() ? STORED_ANONYMOUS : STORED_CREDENTIALED;
    }

    private static int getSlot(DocumentUrl url) {
        return (HashCommon.mix(url.getCacheKey().hashCode()) & (SLOT_COUNT - 1)) * SLOT_LENGTH;
    }
}
