package io.ltq.fetch.schedule;

import io.ltq.fetch.HashIndex;
import io.ltq.fetch.pod.DocumentUrl;
import org.jspecify.annotations.Nullable;

/**
 * The open requests of one event loop, by URL. Nearly every URL has none or one, so a lookup reads one slot whose address
 * is known from the waiter alone. The requests of one URL are chained, newest first. Confined to that loop.
 */
final class RequestIndex {
    private final HashIndex<PodRequest> newestByUrlHash = new HashIndex<>();

    int loadSlot(long urlHash) {
        return newestByUrlHash.loadSlot(urlHash);
    }

    /** Returns an open request to {@code pod} for {@code url}; {@link #findNextRequest} gives the others. */
    @Nullable
    PodRequest findFirstRequest(Pod pod, DocumentUrl url, long urlHash) {
        return findInChain(newestByUrlHash.get(urlHash), pod, url);
    }

    static @Nullable PodRequest findNextRequest(PodRequest request) {
        return findInChain(request.olderRequest, request.pod, request.url);
    }

    void addRequest(PodRequest request) {
        PodRequest older = newestByUrlHash.put(request.urlHash, request);
        request.olderRequest = older;
        if (older != null) {
            older.newerRequest = request;
        }
    }

    /** Removes {@code request}, which must have been added. */
    void removeRequest(PodRequest request) {
        PodRequest older = request.olderRequest;
        PodRequest newer = request.newerRequest;
        if (newer != null) {
            newer.olderRequest = older;
        } else if (older != null) {
            newestByUrlHash.put(request.urlHash, older);
        } else {
            newestByUrlHash.remove(request.urlHash);
        }
        if (older != null) {
            older.newerRequest = newer;
        }
        request.olderRequest = null;
        request.newerRequest = null;
    }

    private static @Nullable PodRequest findInChain(@Nullable PodRequest first, Pod pod, DocumentUrl url) {
        PodRequest request = first;
        while (request != null && !(request.pod.equals(pod) && request.url.equals(url))) {
            request = request.olderRequest;
        }
        return request;
    }
}
