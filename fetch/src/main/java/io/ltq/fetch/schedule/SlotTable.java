package io.ltq.fetch.schedule;

import static java.util.Objects.requireNonNull;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.credential.Credential;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.PodLocation;
import io.ltq.fetch.pod.PodLocator;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The state of requests in three flat arrays, listed by pod. The slot that was freed last is reused first. Confined to one event loop. */
final class SlotTable {
    static final int NONE = 0;

    // The int fields.
    static final int STATE = 0;
    static final int STREAM_ID = 1;
    static final int NEXT = 2;
    static final int URL_HASH = 3;
    private static final int PREVIOUS = 4;
    private static final int REQUEST_ID = 5;
    private static final int PRIORITY = 6;
    private static final int HAS_REQUESTED_SPELLING = 7;

    // The long fields.
    static final int JOINED_AT_NANOS = 0;
    /** On the running clock: the promotion of a queued slot, and then as {@link PodExchange#startNanos}. */
    static final int TIME_NANOS = 1;

    static final int SENT_AT_NANOS = 2;
    static final int SENT_AT_MILLIS = 3;

    // The reference fields.
    static final int CARRIER = 0;
    private static final int URL = 1;
    private static final int REQUESTER = 2;
    private static final int POD = 3;
    private static final int LOCATOR = 4;
    private static final int LOCATION = 5;
    private static final int CREDENTIAL = 6;

    private static final int STRIDE = 8;
    private static final int LONG_STRIDE = 4;
    private static final FetchPriority[] PRIORITIES = FetchPriority.values();

    private final IntArrayList freeSlots = new IntArrayList();
    private int[] ints = new int[STRIDE];
    private long[] longs = new long[LONG_STRIDE];
    private @Nullable Object[] references = new Object[STRIDE];
    private int slotCount = 1;

    /** {@code credential} is the one that the request carries. */
    int addSlot(Pod pod, Waiter waiter, @Nullable Credential credential) {
        int slot = freeSlots.isEmpty() ? slotCount++ : freeSlots.popInt();
        if (slot * STRIDE == ints.length) {
            ints = Arrays.copyOf(ints, 2 * ints.length);
            longs = Arrays.copyOf(longs, 2 * longs.length);
            references = Arrays.copyOf(references, 2 * references.length);
        }
        setInt(slot, REQUEST_ID, waiter.requestId);
        setInt(slot, PRIORITY, waiter.priority.ordinal());
        setInt(slot, HAS_REQUESTED_SPELLING, waiter.hasRequestedSpelling ? 1 : 0);
        setInt(slot, URL_HASH, waiter.url.hashCode());
        setLong(slot, JOINED_AT_NANOS, waiter.joinedAtNanos);
        setReference(slot, URL, waiter.url);
        setReference(slot, REQUESTER, waiter.requester);
        setReference(slot, POD, pod);
        setReference(slot, LOCATOR, waiter.locator);
        setReference(slot, LOCATION, waiter.location);
        setReference(slot, CREDENTIAL, credential);
        setInt(slot, NEXT, NONE);
        setInt(slot, PREVIOUS, pod.lastSlot);
        if (pod.lastSlot == NONE) {
            pod.firstSlot = slot;
        } else {
            setInt(pod.lastSlot, NEXT, slot);
        }
        pod.lastSlot = slot;
        return slot;
    }

    void unlinkSlot(int slot) {
        Pod pod = getPod(slot);
        int previous = getInt(slot, PREVIOUS);
        int next = getInt(slot, NEXT);
        if (previous == NONE) {
            pod.firstSlot = next;
        } else {
            setInt(previous, NEXT, next);
        }
        if (next == NONE) {
            pod.lastSlot = previous;
        } else {
            setInt(next, PREVIOUS, previous);
        }
    }

    void freeSlot(int slot) {
        Arrays.fill(references, slot * STRIDE, (slot + 1) * STRIDE, null);
        freeSlots.add(slot);
    }

    Waiter loadWaiter(int slot, @Nullable Waiter previous) {
        Waiter waiter = Waiter.reuseOrCreate(
                previous,
                getRequester(slot),
                getInt(slot, REQUEST_ID),
                getUrl(slot),
                getLocator(slot),
                getLocation(slot),
                PRIORITIES[getInt(slot, PRIORITY)]);
        waiter.hasRequestedSpelling = getInt(slot, HAS_REQUESTED_SPELLING) == 1;
        waiter.joinedAtNanos = getLong(slot, JOINED_AT_NANOS);
        return waiter;
    }

    int getInt(int slot, int field) {
        return ints[slot * STRIDE + field];
    }

    void setInt(int slot, int field, int value) {
        ints[slot * STRIDE + field] = value;
    }

    long getLong(int slot, int field) {
        return longs[slot * LONG_STRIDE + field];
    }

    void setLong(int slot, int field, long value) {
        longs[slot * LONG_STRIDE + field] = value;
    }

    Object getReference(int slot, int field) {
        return requireNonNull(references[slot * STRIDE + field]);
    }

    void setReference(int slot, int field, @Nullable Object value) {
        references[slot * STRIDE + field] = value;
    }

    DocumentUrl getUrl(int slot) {
        return (DocumentUrl) getReference(slot, URL);
    }

    Requester getRequester(int slot) {
        return (Requester) getReference(slot, REQUESTER);
    }

    Pod getPod(int slot) {
        return (Pod) getReference(slot, POD);
    }

    PodLocator getLocator(int slot) {
        return (PodLocator) getReference(slot, LOCATOR);
    }

    PodLocation getLocation(int slot) {
        return (PodLocation) getReference(slot, LOCATION);
    }

    @Nullable
    Credential getCredential(int slot) {
        return (Credential) references[slot * STRIDE + CREDENTIAL];
    }
}
