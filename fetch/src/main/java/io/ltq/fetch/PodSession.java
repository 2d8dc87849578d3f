package io.ltq.fetch;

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
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects a query's requests into one foreground and one background batch per event loop. */
final class PodSession implements FetchSession {
    private final Requester requester;
    private final FetchListener listener;
    private final LoopRouter router;
    private final CredentialRegistry credentials;
    private final TimeSource timeSource;
    private final List<@Nullable List<Waiter>> batches;

    PodSession(
            Requester requester,
            FetchListener listener,
            LoopRouter router,
            CredentialRegistry credentials,
            TimeSource timeSource) {
        this.credentials = credentials;
        this.requester = requester;
        this.listener = listener;
        this.router = router;
        this.timeSource = timeSource;
        batches = new ArrayList<>(Collections.nCopies(2 * router.getLoops().size(), null));
    }

    @Override
    public void requestDocument(int requestId, String iri, FetchPriority priority) {
        DocumentUrl url = DocumentUrl.parse(iri);
        if (url == null) {
            listener.onResult(
                    requestId, new FetchResult.Missed(Reason.BLOCKED_ADDRESS, 0, DocumentUrl.describeRejection(iri)));
            return;
        }
        LoopRouter.Routing routing = router.getRouting();
        Waiter waiter = new Waiter(requester, requestId, url, routing.locator(), priority);
        waiter.setRequestedIri(iri);
        int batchIndex = 2 * routing.routes().getLoopIndex(waiter.getLocation()) + (priority.isBackground() ? 1 : 0);
        List<Waiter> batch = batches.get(batchIndex);
        if (batch == null) {
            batch = new ArrayList<>();
            batches.set(batchIndex, batch);
        }
        batch.add(waiter);
    }

    @Override
    public void flushRequests() {
        for (int batchIndex = 0; batchIndex < batches.size(); batchIndex++) {
            List<Waiter> batch = batches.set(batchIndex, null);
            if (batch != null) {
                router.getLoops().get(batchIndex / 2).submitWaiters(batch);
            }
        }
    }

    @Override
    public long getFaultDelayNanos() {
        return requester.wasFaultDelayed() ? requester.getFaultDelayNanos(timeSource.getNanos()) : 0;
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
