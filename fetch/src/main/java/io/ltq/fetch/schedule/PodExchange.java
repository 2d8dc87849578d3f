package io.ltq.fetch.schedule;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.http.Body;
import io.ltq.fetch.http.Exchange;
import io.ltq.fetch.http.Failure;
import io.ltq.fetch.http.HeaderField;
import io.ltq.fetch.http.ResponseHead;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.OriginRules;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request that holds a permit, as the HTTP client sees it. It passes each of the client's calls to the part that is
 * responsible. Confined to the pod's event loop.
 */
final class PodExchange implements Exchange {
    /** The parts of one scheduler that an exchange calls. */
    record Handlers(PermitSource permits, WriteGate gate, StragglerMonitor stragglers, ResponseHandler responses) {}

    final PodRequest request;

    // Written by WriteGate, on the running clock except for sentAtMillis.
    /** When it was sent, or until then when it got its permit. */
    long startNanos;

    long sentAtMillis;
    boolean arrivalBounded;
    boolean unanswered;

    /** Whether the server's process has read the request while it was {@link #unanswered}. */
    boolean readWhileUnanswered;

    /** When this process last had at most half of the pod's permits while the request was {@link #unanswered}; 0 if never. */
    long lastPermitShortageNanos;

    long latestArrivalNanos;
    UndiscoveredOrigin.@Nullable Arrival undiscoveredArrival;

    /** Present from the write. */
    @Nullable
    Handle handle;

    // Written by StragglerMonitor.
    boolean answered;
    boolean hedged;

    // Written by Pod.
    @Nullable
    PodExchange previousOpen;

    @Nullable
    PodExchange nextOpen;

    private final Handlers handlers;
    private final List<HeaderField> headerFields;

    /** The head of a response whose body is needed. */
    private @Nullable ResponseHead documentHead;

    PodExchange(Handlers handlers, PodRequest request, List<HeaderField> headerFields, long nowNanos) {
        this.handlers = handlers;
        this.request = request;
        this.headerFields = headerFields;
        startNanos = nowNanos;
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
    public OriginRules getOtherRules(String origin) {
        return request.locator.getRules(origin);
    }

    @Override
    public List<HeaderField> getHeaderFields() {
        return headerFields;
    }

    @Override
    public String getUser() {
        return request.user;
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
    public boolean requiresHttp1() {
        return request.requiresHttp1;
    }

    @Override
    public boolean followsFormerOwner() {
        return handlers.permits().countUnreadRequests(request.location.shard(), request.location.rules()) > 0;
    }

    @Override
    public boolean isNeeded() {
        return request.isNeeded();
    }

    @Override
    public boolean isAuthorized() {
        return handlers.gate().isAuthorized(request);
    }

    @Override
    public boolean mayStayBuffered() {
        return handlers.permits().allowsBuffering(request.location);
    }

    @Override
    public long getWaitNanos() {
        return handlers.gate().getWaitNanos(this);
    }

    /** A process without authority may itself be cut off from the network, so its requests start again later. */
    @Override
    public boolean reviewWait(long silenceNanos) {
        boolean authorized = isAuthorized();
        if (authorized) {
            handlers.stragglers().applyConnectTimeouts(request, Math.min(silenceNanos, getWaitNanos()));
        }
        if (!authorized || !request.isNeeded()) {
            handlers.gate().withdrawExchange(this);
            return false;
        }
        return true;
    }

    @Override
    public boolean reviewServerSilence(long silenceNanos) {
        if (isAuthorized()) {
            handlers.stragglers().skipForServerSilence(request, silenceNanos);
        }
        return reviewWait(0);
    }

    @Override
    public void onPoolDelay(long delayNanos) {
        handlers.stragglers().recordPoolDelay(this, Math.min(delayNanos, getWaitNanos()));
    }

    @Override
    public void onServerRecovery() {
        handlers.stragglers().recordServerRecovery(this);
    }

    @Override
    public WriteDecision beginWrite(Handle exchangeHandle) {
        WriteDecision decision = handlers.gate().beginWrite(this, exchangeHandle);
        if (decision == WriteDecision.WRITE) {
            handlers.stragglers().scheduleCheck(this);
        }
        return decision;
    }

    @Override
    public void endWrite() {
        handlers.gate().endWrite(this);
    }

    @Override
    public void onArrivalBounded(long delayNanos) {
        handlers.gate().recordArrival(this, delayNanos);
    }

    @Override
    public void onUnread(long silenceNanos) {
        handlers.stragglers().recordUnreadRequest(this, silenceNanos);
    }

    /** All pods of unknown storage root share their origin's permits, which one hung pod must not keep from the others. */
    @Override
    public boolean onUnanswered() {
        if (StorageDiscovery.isUndiscovered(request)) {
            return false;
        }
        handlers.gate().recordUnanswered(this);
        return true;
    }

    @Override
    public void onUnansweredRead() {
        handlers.gate().recordUnansweredRead(this);
    }

    @Override
    public void onBackendSilence(long silenceNanos) {
        long blockingNanos = handlers.gate().measureBlockingSilenceNanos(this, silenceNanos);
        if (blockingNanos > 0) {
            handlers.stragglers().recordServerSilence(request.pod, blockingNanos);
        }
    }

    @Override
    public boolean onHead(ResponseHead head) {
        handlers.stragglers().recordResponse(this);
        handlers.permits().recordResponse(request);
        if (arrivalBounded) {
            request.pod.limiter.recordArrivalDelay(latestArrivalNanos - startNanos);
        }
        documentHead = handlers.responses().acceptHead(this, head) ? head : null;
        return documentHead != null;
    }

    @Override
    public void onComplete(@Nullable Body body) {
        handlers.gate().releaseExchange(this);
        if (body != null && documentHead != null) {
            handlers.responses().acceptDocument(this, documentHead, body);
        }
    }

    @Override
    public void onFailure(Failure failure) {
        handlers.gate().releaseExchange(this);
        handlers.responses().acceptFailure(request, failure, isAuthorized());
    }
}
