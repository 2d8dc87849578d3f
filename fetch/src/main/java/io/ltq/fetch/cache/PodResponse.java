package io.ltq.fetch.cache;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.http.ResponseHead;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/**
 * A pod's answer, with the rules that decide whom it may serve. Every result that reaches a query from a response, by
 * coalescing or from the cache, passes {@link #canServe}. Immutable.
 *
 * @param scope the credential that the request carried
 * @param sentAtNanos when the request was sent, on the process's monotonic clock
 */
public record PodResponse(
        FetchResult result, CredentialScope scope, ResponseHead head, CacheDirectives directives, long sentAtNanos) {
    /** Returns whether this response may answer a request that {@code context} would send under {@code requestScope}. */
    public boolean canServe(CredentialScope requestScope, FetchContext context, long nowNanos) {
        if (!scope.equals(requestScope) && !canStandIn()) {
            return false;
        }
        long maxAgeNanos = SECONDS.toNanos(Math.min(directives.lifetimeSeconds(), context.maxAgeSeconds()));
        return sentAtNanos - context.acceptedAtNanos() >= 0 || nowNanos - sentAtNanos < maxAgeNanos;
    }

    /** Returns whether this is an anonymous response that may replace a request with any credential. */
    public boolean canStandIn() {
        return canStandIn(scope, head, directives);
    }

    static boolean canStandIn(CredentialScope scope, ResponseHead head, CacheDirectives directives) {
        return directives.shareable() && head.getStatus() == HttpResponseStatus.OK.code() && scope.isAnonymous();
    }

    /** Returns the entity tag with which the body can be revalidated, if it has one that is safe to send back. */
    public @Nullable String findValidator() {
        String entityTag = head.getField(ResponseHead.Field.ETAG);
        boolean usable = result instanceof FetchResult.Fetched
                && entityTag != null
                && !entityTag.isEmpty()
                && entityTag.chars().allMatch(character -> character > ' ' && character <= '~');
        return usable ? entityTag : null;
    }

    int getBodyLength() {
        return result instanceof FetchResult.Fetched fetched ? fetched.body().length : 0;
    }
}
