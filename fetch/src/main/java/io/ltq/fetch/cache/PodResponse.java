package io.ltq.fetch.cache;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.credential.CredentialScope;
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
        FetchResult result,
        CredentialScope scope,
        int status,
        @Nullable CharSequence entityTag,
        CacheDirectives directives,
        long sentAtNanos) {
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
        return canStandIn(scope, status, directives);
    }

    static boolean canStandIn(CredentialScope scope, int status, CacheDirectives directives) {
        return directives.shareable() && status == HttpResponseStatus.OK.code() && scope.isAnonymous();
    }

    /** Returns the entity tag with which the body can be revalidated, if it has one that is safe to send back. */
    public @Nullable String findValidator() {
        if (entityTag == null || entityTag.isEmpty() || !(result instanceof FetchResult.Fetched)) {
            return null;
        }
        for (int index = 0; index < entityTag.length(); index++) {
            if (entityTag.charAt(index) <= ' ' || entityTag.charAt(index) > '~') {
                return null;
            }
        }
        return entityTag.toString();
    }

    /** Returns the total length of what this response retains of its header fields. */
    int getFieldBytes() {
        int targetLength = result instanceof FetchResult.Redirected redirected
                ? redirected.location().length()
                : 0;
        return targetLength
                + (entityTag == null ? 0 : entityTag.length())
                + directives.fields().getValueBytes();
    }

    int getBodyLength() {
        return result instanceof FetchResult.Fetched fetched ? fetched.body().length : 0;
    }
}
