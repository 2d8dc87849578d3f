package io.ltq.cluster.peer;

import io.ltq.engine.rdf.Prefetcher;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one session that await an owner's reply, by slot. The slot travels with the request and its result, so
 * a result needs no hash lookup. Slots are consecutive and never reused: a batch of requests writes adjacent memory,
 * whichever owners it goes to.
 *
 * <p>Lock-free. One thread at a time calls {@link #allocateSlot}; the other methods are thread-safe.
 */
final class RequestTable {
    private static final VarHandle SLOTS = MethodHandles.arrayElementVarHandle(OpenRequest[].class);
    private static final int PAGE_SIZE = 1024;

    /** Pages never move, so growth cannot lose a concurrent removal. */
    private volatile OpenRequest[][] pages = {};

    private int slotCount;

    int allocateSlot() {
        if (slotCount % PAGE_SIZE == 0) {
            OpenRequest[][] grown = Arrays.copyOf(pages, pages.length + 1);
            grown[grown.length - 1] = new OpenRequest[PAGE_SIZE];
            pages = grown;
        }
        return slotCount++;
    }

    /** Adds a request that {@code sender} holds, or the local fetcher if that is null. */
    void addRequest(OpenRequest request, @Nullable RequestSender sender, long sentNanos) {
        request.sender = sender;
        request.sentNanos = sentNanos;
        SLOTS.setVolatile(pages[request.slot / PAGE_SIZE], request.slot % PAGE_SIZE, request);
    }

    void prefetchRequest(int slot, Prefetcher prefetcher) {
        OpenRequest request = pages[slot / PAGE_SIZE][slot % PAGE_SIZE];
        if (request != null) {
            prefetcher.consumeValue(request.url.hashCode());
        }
    }

    /** Empties {@code slot} and returns its request, which only one of several concurrent callers receives. */
    @Nullable
    OpenRequest removeRequest(int slot) {
        return (OpenRequest) SLOTS.getAndSet(pages[slot / PAGE_SIZE], slot % PAGE_SIZE, (OpenRequest) null);
    }

    /** Returns the requests in slot order, reading each page only when the stream reaches it. */
    Stream<OpenRequest> streamRequests() {
        return Arrays.stream(pages).mapMulti((page, consumer) -> {
            for (int index = 0; index < PAGE_SIZE; index++) {
                OpenRequest request = (OpenRequest) SLOTS.getVolatile(page, index);
                if (request != null) {
                    consumer.accept(request);
                }
            }
        });
    }
}
