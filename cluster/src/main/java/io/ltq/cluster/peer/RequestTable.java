package io.ltq.cluster.peer;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.TimeSource;
import io.netty.buffer.ByteBuf;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * The requests of one session, in flat arrays by slot, so that an open request is no object for the collector to trace. The
 * slot travels with the request and its result. Slots are consecutive and never reused.
 *
 * <p>Invariant: at most one component holds a request: the local fetcher, or one connection. Only the holder can release
 * it, which is why it gets one result. A request without a holder is on its way to one, or has its result.
 *
 * <p>Lock-free. One thread at a time calls {@link #addRequest}; the other methods are thread-safe.
 */
final class RequestTable {
    static final int NO_HOLDER = 0;

    private static final VarHandle FIELDS = MethodHandles.arrayElementVarHandle(int[].class);
    private static final FetchPriority[] PRIORITIES = FetchPriority.values();
    private static final int PAGE_SLOT_COUNT = 256;
    private static final int INITIAL_URL_BYTES = 64 * PAGE_SLOT_COUNT;

    // The fields of a slot.
    private static final int HOLDER = 0;
    private static final int REQUEST_ID = 1;
    private static final int URL_HASH = 2;
    private static final int URL_END = 3;
    private static final int PRIORITY = 4;
    private static final int HELD_SINCE_MILLIS = 5;
    private static final int FIELD_COUNT = 6;

    private static final class Page {
        final int[] fields = new int[PAGE_SLOT_COUNT * FIELD_COUNT];
        volatile byte[] urls = new byte[INITIAL_URL_BYTES];
    }

    /** Pages never move, so growth cannot lose a concurrent release. */
    private volatile Page[] pages = {};

    private int slotCount;

    /** Adds a request without a holder, and returns its slot. */
    int addRequest(int requestId, byte[] urlBytes, int urlHash, FetchPriority priority) {
        int slot = slotCount++;
        if (slot % PAGE_SLOT_COUNT == 0) {
            Page[] grown = Arrays.copyOf(pages, pages.length + 1);
            grown[grown.length - 1] = new Page();
            pages = grown;
        }
        Page page = getPage(slot);

        int urlStart = getUrlStart(slot);
        int urlEnd = Math.addExact(urlStart, urlBytes.length);
        if (urlEnd > page.urls.length) {
            page.urls = Arrays.copyOf(page.urls, Math.max(urlEnd, page.urls.length / 2 * 3));
        }
        System.arraycopy(urlBytes, 0, page.urls, urlStart, urlBytes.length);
        page.fields[toIndex(slot, REQUEST_ID)] = requestId;
        page.fields[toIndex(slot, URL_HASH)] = urlHash;
        page.fields[toIndex(slot, URL_END)] = urlEnd;
        page.fields[toIndex(slot, PRIORITY)] = priority.ordinal();
        return slot;
    }

    void holdRequest(int slot, int holderId, int nowMillis) {
        int[] fields = getPage(slot).fields;
        fields[toIndex(slot, HELD_SINCE_MILLIS)] = nowMillis;
        FIELDS.setVolatile(fields, toIndex(slot, HOLDER), holderId);
    }

    /** Returns whether {@code holderId} held the request, which is true for only one of several concurrent callers. */
    boolean releaseRequest(int slot, int holderId) {
        return FIELDS.compareAndSet(getPage(slot).fields, toIndex(slot, HOLDER), holderId, NO_HOLDER);
    }

    /** Returns a value for a prefetcher. */
    int loadSlot(int slot) {
        return getField(slot, HOLDER) + getField(slot, URL_HASH);
    }

    int getHolderId(int slot) {
        return (int) FIELDS.getVolatile(getPage(slot).fields, toIndex(slot, HOLDER));
    }

    IntStream streamHeldSlots() {
        return IntStream.range(0, pages.length * PAGE_SLOT_COUNT).filter(slot -> getHolderId(slot) != NO_HOLDER);
    }

    int getRequestId(int slot) {
        return getField(slot, REQUEST_ID);
    }

    FetchPriority getPriority(int slot) {
        return PRIORITIES[getField(slot, PRIORITY)];
    }

    /** Returns a time for {@link #holdRequest}. Only differences of these values have a meaning. */
    static int readClockMillis(TimeSource time) {
        return (int) TimeUnit.NANOSECONDS.toMillis(time.getNanos());
    }

    int getHeldSinceMillis(int slot) {
        return getField(slot, HELD_SINCE_MILLIS);
    }

    /** Returns the URL's {@link String#hashCode}. */
    int getUrlHash(int slot) {
        return getField(slot, URL_HASH);
    }

    String getUrl(int slot) {
        int start = getUrlStart(slot);
        return new String(getPage(slot).urls, start, getField(slot, URL_END) - start, UTF_8);
    }

    byte[] copyUrl(int slot) {
        return Arrays.copyOfRange(getPage(slot).urls, getUrlStart(slot), getField(slot, URL_END));
    }

    /** Writes the URL as a string of the peer protocol. */
    void writeUrl(int slot, ByteBuf output) {
        int start = getUrlStart(slot);
        int length = getField(slot, URL_END) - start;
        output.writeInt(length).writeBytes(getPage(slot).urls, start, length);
    }

    private int getUrlStart(int slot) {
        return slot % PAGE_SLOT_COUNT == 0 ? 0 : getField(slot - 1, URL_END);
    }

    private int getField(int slot, int field) {
        return getPage(slot).fields[toIndex(slot, field)];
    }

    private Page getPage(int slot) {
        return pages[slot / PAGE_SLOT_COUNT];
    }

    private static int toIndex(int slot, int field) {
        return slot % PAGE_SLOT_COUNT * FIELD_COUNT + field;
    }
}
