package io.ltq.fetch.schedule;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.PodLocation;
import io.ltq.fetch.pod.PodLocator;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** New requests of one session for one event loop, in flat arrays. It belongs to one thread at a time. */
public final class RequestBatch {
    private static final FetchPriority[] PRIORITIES = FetchPriority.values();

    private final Requester requester;
    private final PodLocator locator;
    private int[] numbers = new int[8];
    private Object[] references = new Object[8];
    private int size;
    private boolean urgent;

    public RequestBatch(Requester requester, PodLocator locator) {
        this.requester = requester;
        this.locator = locator;
    }

    public void addRequest(int requestId, String iri, DocumentUrl url, PodLocation location, FetchPriority priority) {
        if (2 * size == numbers.length) {
            numbers = Arrays.copyOf(numbers, 4 * size);
            references = Arrays.copyOf(references, 4 * size);
        }
        numbers[2 * size] = requestId;
        numbers[2 * size + 1] = 2 * priority.ordinal() + (iri.equals(url.text()) ? 1 : 0);
        references[2 * size] = url;
        references[2 * size + 1] = location;
        urgent |= priority == FetchPriority.URGENT;
        size++;
    }

    public int size() {
        return size;
    }

    public boolean isUrgent() {
        return urgent;
    }

    public PodLocator getLocator() {
        return locator;
    }

    /** Returns the request at {@code index} as a waiter, which is {@code previous} if nothing refers to that any more. */
    public Waiter loadWaiter(int index, @Nullable Waiter previous) {
        int flags = numbers[2 * index + 1];
        Waiter waiter = Waiter.reuseOrCreate(
                previous,
                requester,
                numbers[2 * index],
                (DocumentUrl) references[2 * index],
                locator,
                (PodLocation) references[2 * index + 1],
                PRIORITIES[flags / 2]);
        waiter.hasRequestedSpelling = flags % 2 == 1;
        return waiter;
    }
}
