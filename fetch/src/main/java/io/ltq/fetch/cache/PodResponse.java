package io.ltq.fetch.cache;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.credential.CredentialScope;
import io.ltq.fetch.pod.OriginRules;
import io.netty.handler.codec.http.HttpResponseStatus;
import org.jspecify.annotations.Nullable;

/**
 * A pod's answer, with the rules that decide whom it may serve. Every result that reaches a query from a response, by
 * coalescing or from the cache, passes {@link #canServe}. Immutable.
 *
 * @param scope the credential that the request carried
 * @param rules those of the origin when the request was sent
 * @param sentAtNanos when the request was sent, on the process's monotonic clock
 * @param transferredAtNanos when the request was sent that brought the body; earlier than {@code sentAtNanos} after a 304
 */
public record PodResponse(
        FetchResult result,
        CredentialScope scope,
        OriginRules rules,
        int status,
        @Nullable CharSequence entityTag,
        CacheDirectives directives,
        long sentAtNanos,
        long transferredAtNanos) {

    /** Returns whether this response may answer a request that {@code context} would send under {@code requestScope}. */
    public boolean canServe(CredentialScope requestScope, FetchContext context, long nowNanos) {
        if (!scope.equals(requestScope) && !canStandIn()) {
            return false;
        }
        if (sentAtNanos - context.acceptedAtNanos() >= 0) {
            return transferredAtNanos == sentAtNanos || canRevalidate(context, sentAtNanos);
        }
        return (context.cacheUse() == FetchContext.CacheUse.ALL || result instanceof FetchResult.Fetched)
                && nowNanos - sentAtNanos < SECONDS.toNanos(directives.lifetimeSeconds())
                && nowNanos - getAgeOriginNanos(directives, sentAtNanos, transferredAtNanos)
                        < SECONDS.toNanos(context.maxAgeSeconds());
    }

    /** Returns whether this is an anonymous response that may replace a request with any credential. */
    public boolean canStandIn() {
        return canStandIn(scope, rules, status, directives);
    }

    /** Returns whether this is a document that can serve any user as an anonymous copy. */
    public boolean isAnonymousDocument() {
        return status == HttpResponseStatus.OK.code() && scope.isAnonymous() && result instanceof FetchResult.Fetched;
    }

    static boolean canStandIn(CredentialScope scope, OriginRules rules, int status, CacheDirectives directives) {
        return status == HttpResponseStatus.OK.code() && scope.isAnonymous() && directives.isShareable(rules);
    }

    /** Returns the time from which {@code maxAgeSeconds} counts. */
    static long getAgeOriginNanos(CacheDirectives directives, long sentAtNanos, long transferredAtNanos) {
        return sentAtNanos
                - Math.max(
                        sentAtNanos - transferredAtNanos,
                        SECONDS.toNanos(directives.fields().ageSeconds()));
    }

    /** Servers keep entity tags across edits, so a 304 extends the use of a body only up to {@code maxAgeSeconds}. */
    public boolean canRevalidate(FetchContext context, long nowNanos) {
        return nowNanos - transferredAtNanos < SECONDS.toNanos(context.maxAgeSeconds());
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

    /** Returns this response, whose result is a document, with {@code body} as the pod's body. */
    public PodResponse withBody(byte[] body) {
        FetchResult document = ((FetchResult.Fetched) result).withBody(body, null);
        return new PodResponse(document, scope, rules, status, entityTag, directives, sentAtNanos, transferredAtNanos);
    }

    /** Returns the total length of what this response retains of its header fields. */
    int getFieldBytes() {
        int targetLength = result instanceof FetchResult.Redirected redirected
                ? redirected.location().length()
                : 0;
        return targetLength
                + (result instanceof FetchResult.Fetched fetched
                        ? fetched.contentType().length()
                        : 0)
                + (entityTag == null ? 0 : entityTag.length())
                + directives.fields().getValueBytes();
    }

    int getBodyLength() {
        return result instanceof FetchResult.Fetched fetched ? fetched.body().length : 0;
    }
}
