package io.ltq.fetch.http;

import static io.ltq.fetch.SendAuthority.MAX_SERVER_PAUSE_NANOS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One origin's requests that a proxy may have queued for a stalled backend: they were cancelled without a response, or got a 504.
 * A proxy answers a PING or a {@link ReadProbe} itself, so only a response shows that the backend reads.
 *
 * <p>Invariant: each keeps its permit until the origin has answered it or a later request, or for the longest assumed pause of a
 * server. An outage of this process's own network explains the silence too, and ends the wait. The newest stays open, so that a backend that resumes gives that evidence without another permit. See
 * journal/bugs/stalled-backend-behind-proxy.md.
 *
 * <p>Times are on the running clock. Confined to the client's event loop.
 */
final class UnansweredRequests {
    private final List<SentRequest> requests = new ArrayList<>();
    private @Nullable Transfer openTransfer;

    void addRequest(SentRequest request) {
        requests.add(request);
    }

    /** Keeps {@code transfer}, which was added, open unless a newer one is. */
    void offerTransfer(Transfer transfer) {
        Transfer previous = openTransfer;
        if (previous != null && previous.isOpenAfterCancellation() && previous.sentNanos > transfer.sentNanos) {
            transfer.closeAfterCancellation();
            return;
        }
        openTransfer = transfer;
        if (previous != null) {
            previous.closeAfterCancellation();
        }
    }

    /** Records that the backend has answered, or has dropped, a request that was sent at {@code sentNanos}. */
    void recordBackendResponse(long sentNanos) {
        releaseRequests(request -> request.sentNanos <= sentNanos);
    }

    /** Returns whether any request still awaits evidence. */
    boolean reviewRequests(long nowNanos) {
        releaseRequests(request -> nowNanos - request.sentNanos >= MAX_SERVER_PAUSE_NANOS || request.precedesOutage());
        requests.forEach(request -> request.reportBackendSilence(nowNanos));
        return !requests.isEmpty();
    }

    private void releaseRequests(Predicate<SentRequest> isReleased) {
        List<SentRequest> released = requests.stream().filter(isReleased).toList();
        requests.removeIf(isReleased);
        released.forEach(SentRequest::releaseHold);
        Transfer transfer = openTransfer;
        if (transfer != null && isReleased.test(transfer)) {
            openTransfer = null;
            transfer.closeAfterCancellation();
        }
    }
}
