package io.ltq.fetch.schedule;

import static java.util.Objects.requireNonNull;

import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.cache.PodResponse;
import io.ltq.fetch.cache.ResponseInterpreter.SentRequest;
import io.ltq.fetch.http.Body;
import io.ltq.fetch.http.Exchange;
import io.ltq.fetch.http.Failure;
import io.ltq.fetch.http.HeaderField;
import io.ltq.fetch.http.ResponseHead;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.OriginRules;
import io.ltq.fetch.schedule.PodRequest.State;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Carries a request that holds a permit through the HTTP client: the last check before the write, then its outcome. */
final class PodExchange implements Exchange {
    final PodRequest request;
    private final PodScheduler scheduler;
    private final Pod pod;
    private final List<HeaderField> headerFields;
    /** The stored response whose entity tag the request carries. */
    private final @Nullable PodResponse revalidated;

    /** When it was sent, or until then when it got its permit, on the running clock. */
    long startNanos;

    boolean answered;
    boolean hedged;
    private long sentAtMillis;
    private long latestArrivalNanos;
    private @Nullable Handle handle;
    private @Nullable ResponseHead documentHead;
    private UndiscoveredOrigin.@Nullable Arrival undiscoveredArrival;

    PodExchange(PodScheduler scheduler, PodRequest request, List<HeaderField> credentialFields) {
        this.scheduler = scheduler;
        this.request = request;
        pod = request.pod;
        startNanos = scheduler.clock.getNanos();
        List<HeaderField> fields = credentialFields;
        String validator = request.revalidated == null ? null : request.revalidated.findValidator();
        if (validator != null) {
            fields = new ArrayList<>(fields);
            fields.add(new HeaderField(HeaderField.Name.IF_NONE_MATCH, validator));
        }
        headerFields = fields;
        revalidated = validator == null ? null : request.revalidated;
    }

    @Override
    public DocumentUrl getUrl() {
        return request.url;
    }

    @Override
    public OriginRules getRules() {
        return request.location.rules();
    }

    @Override
    public String getUser() {
        return request.user;
    }

    @Override
    public List<HeaderField> getHeaderFields() {
        return headerFields;
    }

    @Override
    public FetchPriority getPriority() {
        return request.priority;
    }

    @Override
    public boolean requiresNewConnection() {
        return request.requiresNewConnection;
    }

    @Override
    public boolean requiresOwnConnection() {
        return request.requiresOwnConnection;
    }

    @Override
    public boolean isNeeded() {
        return request.isNeeded();
    }

    @Override
    public long getWaitNanos() {
        return scheduler.clock.getNanos() - startNanos;
    }

    /** A process without authority may itself be cut off from the network, so its requests start again later. */
    @Override
    public boolean reviewWait(long silenceNanos) {
        boolean authorized = isAuthorized();
        if (authorized) {
            scheduler.stragglers.applyConnectTimeouts(request, Math.min(silenceNanos, getWaitNanos()));
        }
        if (!authorized || !request.isNeeded()) {
            withdrawExchange();
            return false;
        }
        return true;
    }

    @Override
    public void onPoolDelay(long delayNanos) {
        long waitNanos = Math.min(delayNanos, scheduler.clock.getNanos() - startNanos);
        request.forEachWaiter(
                waiter -> waiter.requester.recordPoolDelay(waitNanos, scheduler.clock.getMonotonicNanos()));
    }

    /**
     * The process can be paused between this check and the write, for longer than its lease. So only one request per
     * pod is let into that gap, and a successor holds one permit back for it.
     */
    @Override
    public WriteDecision beginWrite(Handle exchangeHandle) {
        if (pod.writeInProgress) {
            return WriteDecision.DEFER;
        }
        long nowNanos = scheduler.clock.updateTime();
        // The policy is read after the permits, because it changes before permits are granted under it.
        int permitCount = getPermitCount();
        boolean permitted = request.locator.equals(scheduler.host.getLocator())
                && request.isNeeded()
                && nowNanos >= pod.pausedUntilNanos
                && !scheduler.discovery.belongsToOtherPod(request)
                && pod.limiter.tryUseReservation(permitCount, nowNanos);
        if (!permitted) {
            withdrawExchange();
            return WriteDecision.WITHDRAW;
        }
        handle = exchangeHandle;
        startNanos = nowNanos;
        sentAtMillis = scheduler.clock.getEpochMillis();
        request.state = State.SENT;
        request.sentAtNanos = scheduler.clock.getMonotonicNanos();
        pod.writeInProgress = true;
        pod.openExchanges.add(this);
        undiscoveredArrival = pod.undiscovered == null ? null : pod.undiscovered.recordRequest(request.url, nowNanos);
        scheduler.counters.addCount(FetchCounter.REQUESTS_SENT, 1);
        scheduler.stragglers.scheduleCheck(this);
        return WriteDecision.WRITE;
    }

    @Override
    public void endWrite() {
        pod.writeInProgress = false;
    }

    @Override
    public boolean isAuthorized() {
        return getPermitCount() > 0;
    }

    @Override
    public void prefetchState(Prefetcher prefetcher) {
        pod.prefetchState(prefetcher);
        request.prefetchWaiter(prefetcher);
    }

    @Override
    public void onArrivalBounded(long delayNanos) {
        latestArrivalNanos = scheduler.clock.updateTime() + delayNanos;
        pod.limiter.recordArrival(latestArrivalNanos);
        scheduler.dispatcher.onArrivalBounded(pod, latestArrivalNanos);
        if (undiscoveredArrival != null) {
            undiscoveredArrival.recordArrival(latestArrivalNanos);
        }
    }

    @Override
    public void onUnread(long silenceNanos) {
        scheduler.stragglers.recordUnreadRequest(this, silenceNanos);
    }

    @Override
    public boolean onHead(ResponseHead head) {
        answered = true;
        pod.recordResponse(
                scheduler.clock.getNanos() - startNanos, latestArrivalNanos - startNanos, scheduler.clock.getNanos());
        boolean retried = scheduler.retries.tryRetryResponse(request, headerFields, head);
        scheduler.discovery.inspectResponse(request, head);
        if (retried) {
            return false;
        }
        if (scheduler.interpreter.hasRdfBody(request.url, head)) {
            documentHead = head;
            return true;
        }
        PodResponse response = scheduler.interpreter.interpretHead(describeRequest(), head, revalidated);
        if (response.result() instanceof FetchResult.Fetched) {
            scheduler.counters.addCount(FetchCounter.NOT_MODIFIED, 1);
        }
        scheduler.coalescer.publishResponse(request, response);
        return false;
    }

    @Override
    public void onComplete(@Nullable Body body) {
        releaseExchange();
        if (body != null && documentHead != null) {
            scheduler.counters.addCount(FetchCounter.BODY_BYTES, body.bytes().length);
            scheduler.coalescer.publishResponse(
                    request, scheduler.interpreter.interpretDocument(describeRequest(), documentHead, body));
        }
    }

    @Override
    public void onFailure(Failure failure) {
        releaseExchange();
        scheduler.retries.handleFailure(request, failure);
    }

    /** Returns whether the pod has sent its whole response. */
    boolean isReceived() {
        return requireNonNull(handle).isReceived();
    }

    boolean hasTimedOut(long timeoutNanos) {
        return requireNonNull(handle).hasTimedOut(timeoutNanos);
    }

    /** Abandons a sent request for which no open session waits. */
    void cancelExchange() {
        requireNonNull(handle).cancelExchange();
        releaseExchange();
        scheduler.coalescer.endRequest(request, scheduler.outcomes::discardWaiter);
    }

    private void withdrawExchange() {
        releaseExchange();
        scheduler.coalescer.endRequest(request, scheduler.outcomes::resubmitWaiter);
    }

    private void releaseExchange() {
        if (handle != null) {
            pod.openExchanges.remove(this);
        } else {
            pod.limiter.cancelReservation();
            scheduler.wheel.schedulePod(pod, scheduler.clock.getNanos());
        }
    }

    private int getPermitCount() {
        return scheduler.getPermitCount(request.location.shard());
    }

    private SentRequest describeRequest() {
        return new SentRequest(request.url, getRules(), request.scope, request.sentAtNanos, sentAtMillis);
    }
}
