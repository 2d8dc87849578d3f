package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.OriginRules;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * An anonymous request to a {@link SharedServer} for another request's path, under a random host that the provider does not have.
 * It shows how the server answers that path for hosts that it lacks. It addresses no pod, so it takes no permit. Confined to the
 * client's event loop.
 */
final class ControlRequest implements Exchange {
    private final CompletableFuture<ResponseKind> result = new CompletableFuture<>();
    private final Exchange cause;
    private final DocumentUrl url;
    private final OriginRules rules;
    private @Nullable Handle handle;

    private ControlRequest(Exchange cause) {
        this.cause = cause;
        // A short label of letters and digits, so that a server does not reject it as an invalid user name.
        String label = "ltq" + HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits());
        String causeOrigin = cause.getUrl().getOrigin();
        String origin = "https://" + label + causeOrigin.substring(causeOrigin.indexOf('.'));
        url = new DocumentUrl(origin + cause.getUrl().text().substring(causeOrigin.length()), origin.length())
                .withRepresentation(cause.getUrl().representation());
        // Blocked, so that the request fails instead of connecting to its own host if sharing stops.
        rules = new OriginRules(origin, true, false, false, false, false, false, null);
    }

    /** Returns the kind of the response, or {@link ResponseKind#FAILURE} after 3 s without one. The future completes on the event loop. */
    static CompletableFuture<ResponseKind> sendRequest(PodHttpClient client, SharedServer server, Exchange cause) {
        ControlRequest request = new ControlRequest(cause);
        Future<?> timer = client.eventLoop.schedule(request::cancelRequest, SILENCE_NANOS, NANOSECONDS);
        client.submitToServer(request, server);
        request.result.thenRun(() -> timer.cancel(false));
        return request.result;
    }

    private void cancelRequest() {
        if (result.complete(ResponseKind.FAILURE) && handle != null) {
            handle.cancelExchange();
        }
    }

    @Override
    public DocumentUrl getUrl() {
        return url;
    }

    @Override
    public OriginRules getRules() {
        return rules;
    }

    @Override
    public OriginRules getOtherRules(String origin) {
        return cause.getOtherRules(origin);
    }

    @Override
    public String getUser() {
        return cause.getUser();
    }

    @Override
    public List<HeaderField> getHeaderFields() {
        return List.of();
    }

    @Override
    public boolean requiresNewConnection() {
        return false;
    }

    @Override
    public boolean requiresOwnConnection() {
        return false;
    }

    @Override
    public boolean requiresHttp1() {
        return false;
    }

    @Override
    public boolean followsFormerOwner() {
        return false;
    }

    @Override
    public boolean isNeeded() {
        return !result.isDone();
    }

    @Override
    public FetchPriority getPriority() {
        return cause.getPriority();
    }

    @Override
    public long getWaitNanos() {
        return 0;
    }

    @Override
    public boolean reviewWait(long silenceNanos) {
        return isNeeded();
    }

    @Override
    public boolean reviewServerSilence(long silenceNanos) {
        result.complete(ResponseKind.FAILURE);
        return false;
    }

    @Override
    public void onPoolDelay(long delayNanos) {}

    @Override
    public WriteDecision beginWrite(Handle exchangeHandle) {
        handle = exchangeHandle;
        return isNeeded() ? WriteDecision.WRITE : WriteDecision.WITHDRAW;
    }

    @Override
    public void endWrite() {}

    @Override
    public boolean isAuthorized() {
        return cause.isAuthorized();
    }

    @Override
    public boolean mayStayBuffered() {
        return cause.mayStayBuffered();
    }

    @Override
    public void onArrivalBounded(long delayNanos) {}

    @Override
    public void onUnread(long silenceNanos) {}

    @Override
    public boolean onUnanswered() {
        return false;
    }

    @Override
    public void onUnansweredRead() {}

    @Override
    public void onBackendSilence(long silenceNanos) {}

    @Override
    public void onServerRecovery() {}

    @Override
    public boolean onHead(ResponseHead head) {
        result.complete(ResponseKind.of(head));
        return false;
    }

    @Override
    public void onComplete(@Nullable Body body) {}

    @Override
    public void onFailure(Failure failure) {
        result.complete(ResponseKind.FAILURE);
    }
}
