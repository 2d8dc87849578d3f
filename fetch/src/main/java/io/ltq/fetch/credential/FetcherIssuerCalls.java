package io.ltq.fetch.credential;

import io.ltq.api.ErrorCode;
import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchTimes;
import io.ltq.fetch.credential.TokenEndpointClient.GrantException;
import io.ltq.fetch.credential.TokenEndpointClient.Response;
import io.ltq.fetch.pod.DocumentUrl;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Calls one client's issuer through a fetcher, one request at a time. The address guard, the pod limit and the fetcher's
 * handling of faults thus apply. A skipped request fails with {@code busy} or {@code unavailable}. Thread-safe.
 */
final class FetcherIssuerCalls implements TokenEndpointClient.IssuerCalls {
    private final DocumentFetcher fetcher;
    private final String user;
    private final Executor loop;
    private final TimeSource time;
    private volatile @Nullable FetchSession openSession;
    private volatile long endedDelayNanos;

    FetcherIssuerCalls(DocumentFetcher fetcher, String user, Executor loop, TimeSource time) {
        this.loop = loop;
        this.fetcher = fetcher;
        this.user = user;
        this.time = time;
    }

    @Override
    public CompletableFuture<Response> sendRequest(DocumentUrl url, PodCredential.@Nullable Dpop authentication) {
        // The caller may be a listener, which must not call the fetcher.
        return CompletableFuture.supplyAsync(() -> fetchResult(url, authentication), loop)
                .thenCompose(started -> started)
                .thenApply(FetcherIssuerCalls::toResponse);
    }

    /** Returns the total fault delay of the calls so far. */
    long getFaultDelayNanos() {
        long endedNanos = endedDelayNanos;
        FetchSession session = openSession;
        return endedNanos + (session == null ? 0 : session.getFaultDelayNanos());
    }

    private CompletableFuture<FetchResult> fetchResult(DocumentUrl url, PodCredential.@Nullable Dpop authentication) {
        long nowNanos = time.getNanos();
        int timeoutMs = (int) TokenEndpointClient.RESPONSE_TIMEOUT.toMillis();
        CompletableFuture<FetchResult> response = new CompletableFuture<>();
        FetchSession session = fetcher.openSession(
                new FetchContext(
                                user,
                                authentication,
                                nowNanos,
                                nowNanos + FetchTimes.QUERY_LIFETIME_NANOS,
                                timeoutMs,
                                0)
                        .withRepresentation(url.representation()),
                (requestId, result) -> response.complete(result));
        openSession = session;
        session.requestDocument(0, url.text(), FetchPriority.URGENT);
        session.flushRequests();
        return response.whenCompleteAsync(
                (result, failure) -> {
                    long delayNanos = getFaultDelayNanos();
                    openSession = null;
                    endedDelayNanos = delayNanos;
                    session.close();
                },
                loop);
    }

    private static Response toResponse(FetchResult result) {
        if (result instanceof FetchResult.Fetched document) {
            return new Response(200, document.body());
        }
        if (result instanceof FetchResult.Denied denied) {
            return new Response(denied.httpStatus(), new byte[0]);
        }
        if (result instanceof FetchResult.Absent absent) {
            return new Response(absent.httpStatus(), new byte[0]);
        }
        if (!(result instanceof FetchResult.Missed missed)) {
            throw new GrantException("the issuer answered with a redirect or without content");
        }
        String detail = missed.reason().getWireName()
                + (missed.httpStatus() == 0 ? "" : ", HTTP status " + missed.httpStatus());
        if (missed.reason() == Reason.POD_RATE_LIMIT || missed.httpStatus() == 429) {
            throw new GrantException(ErrorCode.BUSY, detail);
        }
        throw missed.reason() == Reason.POD_UNAVAILABLE
                ? new GrantException(ErrorCode.UNAVAILABLE, detail)
                : new GrantException(detail);
    }
}
