package io.ltq.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.credential.CredentialRegistry;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.schedule.Requester;
import io.ltq.fetch.schedule.Waiter;

/** Turns a query's requests into waiters for the event loops of their pods. */
final class PodSession implements FetchSession {
    private final Requester requester;
    private final FetchListener listener;
    private final LoopRouter router;
    private final CredentialRegistry credentials;
    private final TimeSource timeSource;
    private final WaiterOutbox outbox;

    PodSession(
            Requester requester,
            FetchListener listener,
            LoopRouter router,
            WaiterOutbox outbox,
            CredentialRegistry credentials,
            TimeSource timeSource) {
        this.credentials = credentials;
        this.requester = requester;
        this.listener = listener;
        this.router = router;
        this.timeSource = timeSource;
        this.outbox = outbox;
    }

    @Override
    public void requestDocument(int requestId, String iri, FetchPriority priority) {
        requestEncodedUrl(requestId, iri.getBytes(UTF_8), priority);
    }

    @Override
    public void requestEncodedUrl(int requestId, byte[] iri, FetchPriority priority) {
        DocumentUrl url = DocumentUrl.parse(iri);
        if (url == null) {
            listener.onResult(
                    requestId,
                    new FetchResult.Missed(
                            Reason.BLOCKED_ADDRESS, 0, DocumentUrl.describeRejection(new String(iri, UTF_8))));
            return;
        }
        LoopRouter.Routing routing = router.getRouting();
        Waiter waiter = new Waiter(requester, requestId, url, routing.locator(), priority);
        waiter.setRequestedIri(iri);
        outbox.addWaiter(routing.routes().getLoopIndex(waiter.getLocation()), waiter);
    }

    @Override
    public void flushRequests() {
        outbox.flushWaiters();
    }

    /** An event loop that lags cannot report that itself, so its lag is counted here, for as long as the caller polls. */
    @Override
    public long getFaultDelayNanos() {
        long nowNanos = timeSource.getNanos();
        long lagNanos = router.getFaultLagNanos(nowNanos);
        if (lagNanos > 0) {
            requester.recordLoopLag(lagNanos, nowNanos);
        }
        return requester.wasFaultDelayed() ? requester.getFaultDelayNanos(nowNanos) : 0;
    }

    @Override
    public boolean hasPoolDelay() {
        return requester.hasPoolDelay();
    }

    @Override
    public void updateDeadline(long deadlineNanos) {
        requester.setDeadlineNanos(deadlineNanos);
    }

    @Override
    public void updateCredential(PodCredential credential) {
        requester.setCredential(credentials.prepareCredential(credential));
    }

    @Override
    public void close() {
        requester.closeSession();
    }
}
