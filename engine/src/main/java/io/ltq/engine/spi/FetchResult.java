package io.ltq.engine.spi;

import io.ltq.api.Access;
import io.ltq.api.Reason;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.rdf.SourceDocument;
import io.ltq.engine.rdf.TripleBlockWriter;
import org.jspecify.annotations.Nullable;

/** The result of one request. Expected failures are values, so that the manifest can list them. */
public sealed interface FetchResult {
    /**
     * A whole body of an RDF media type, after content decoding. The arrays are shared and never modified.
     *
     * @param contentType the Content-Type field, with any {@link io.ltq.engine.rdf.ResponseLinks}
     * @param fetchedAtMillis the wall-clock time at which the request was sent
     * @param sentAtNanos the time on this process's monotonic clock from which its age counts: not after the request
     *     that brought the body was sent, and earlier by the response's Age
     * @param sharedLifetimeNanos for how long after {@code sentAtNanos} this response may serve any query of any
     *     user, subject to that query's {@code maxAgeSeconds}; 0 if it may not
     * @param projection if present, {@code body} is not the pod's but a block of its triples with these predicates, which
     *     are those of the session's context; {@code sha256} is always that of the pod's body
     * @param isAnonymousCopy whether this anonymous response replaces one to a credential that the pod limit prevented
     */
    record Fetched(
            byte[] body,
            String contentType,
            byte[] sha256,
            Access access,
            long fetchedAtMillis,
            long sentAtNanos,
            long sharedLifetimeNanos,
            @Nullable PredicateSet projection,
            boolean isAnonymousCopy)
            implements FetchResult {
        /** Creates a result with the pod's body. */
        public Fetched(
                byte[] body,
                String contentType,
                byte[] sha256,
                Access access,
                long fetchedAtMillis,
                long sentAtNanos,
                long sharedLifetimeNanos) {
            this(body, contentType, sha256, access, fetchedAtMillis, sentAtNanos, sharedLifetimeNanos, null, false);
        }

        /** Returns this document, found at {@code url}, as a block of triples if {@code writer} can write one. */
        public Fetched projectTriples(String url, @Nullable PredicateSet predicates, TripleBlockWriter writer) {
            byte[] block = predicates == null
                    ? null
                    : writer.writeBlock(new SourceDocument(url, contentType, body), predicates);
            return block == null ? this : withBody(block, predicates);
        }

        public Fetched withBody(byte[] newBody, @Nullable PredicateSet newProjection) {
            return new Fetched(
                    newBody,
                    contentType,
                    sha256,
                    access,
                    fetchedAtMillis,
                    sentAtNanos,
                    sharedLifetimeNanos,
                    newProjection,
                    isAnonymousCopy);
        }

        /** Returns this document as a copy for one query, which no cache may share. */
        public Fetched asAnonymousCopy() {
            return new Fetched(body, contentType, sha256, access, fetchedAtMillis, sentAtNanos, 0, projection, true);
        }
    }

    /** A redirect to {@code location}, an absolute http(s) IRI without a fragment. */
    record Redirected(String location) implements FetchResult {}

    /** The pod refused this user. */
    record Denied(int httpStatus) implements FetchResult {}

    /** The pod answered 404 or 410. */
    record Absent(int httpStatus) implements FetchResult {}

    /** A successful response of a media type that is not RDF. */
    record NotRdf(String contentType) implements FetchResult {}

    /**
     * The request failed or was skipped, as {@code reason} says.
     *
     * @param httpStatus 0 without a response
     * @param detail the cause of a failure, for the query's user
     */
    record Missed(Reason reason, int httpStatus, @Nullable String detail) implements FetchResult {
        public Missed(Reason reason, int httpStatus) {
            this(reason, httpStatus, null);
        }
    }
}
