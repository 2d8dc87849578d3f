package io.ltq.engine.spi;

import io.ltq.api.Access;
import io.ltq.api.Reason;

/** The result of one request. Expected failures are values, so that the manifest can list them. */
public sealed interface FetchResult {
    /**
     * A whole body of an RDF media type, after content decoding. The arrays are shared and never modified.
     *
     * @param fetchedAtMillis the wall-clock time at which the request was sent
     * @param sentAtNanos a time on this process's monotonic clock that is not after the request was sent
     * @param sharedLifetimeNanos for how long after {@code sentAtNanos} this response may serve any query of any
     *     user, subject to that query's {@code maxAgeSeconds}; 0 if it may not
     */
    record Fetched(
            byte[] body,
            String contentType,
            byte[] sha256,
            Access access,
            long fetchedAtMillis,
            long sentAtNanos,
            long sharedLifetimeNanos)
            implements FetchResult {}

    /** A redirect to {@code location}, an absolute http(s) IRI without a fragment. */
    record Redirected(String location) implements FetchResult {}

    /** The pod refused this user. */
    record Denied(int httpStatus) implements FetchResult {}

    /** The pod answered 404 or 410. */
    record Absent(int httpStatus) implements FetchResult {}

    /** A successful response of a media type that is not RDF. */
    record NotRdf(String contentType) implements FetchResult {}

    /** The request failed or was skipped, as {@code reason} says; {@code httpStatus} is 0 without a response. */
    record Missed(Reason reason, int httpStatus) implements FetchResult {}
}
