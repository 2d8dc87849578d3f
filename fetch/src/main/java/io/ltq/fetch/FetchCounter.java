package io.ltq.fetch;

import java.util.Locale;

/** The monotonic counters of a {@link PodFetcher}. */
public enum FetchCounter {
    DOCUMENTS_REQUESTED("Documents that queries, refreshes or storage discovery asked this owner for"),
    DOCUMENTS_ENDED("Requested documents that got a result or were withdrawn"),
    CACHE_HITS("Documents served from the owner's cache"),
    COALESCED("Documents that joined another query's request"),
    REQUESTS_SENT("HTTP requests sent to pods"),
    NOT_MODIFIED("Stored responses that a pod confirmed with status 304"),
    REFRESHES("Public documents requested before their stored response expired"),
    RETRIES("Documents requested again after a lost connection, a pause or a DPoP challenge"),
    HEDGES("Second requests for documents whose first was slow"),
    TIMEOUTS("Requests that exceeded a fetch timeout"),
    FAILURES("Requests that failed without a usable response, timeouts aside"),
    PAUSES("Responses that asked for a pause: status 429, or 503 with Retry-After"),
    SKIPPED_RATE_LIMIT("Documents skipped as pod_rate_limit"),
    ANONYMOUS_COPIES("Documents read anonymously because the pod limit prevented the request with the credential"),
    SKIPPED_UNAVAILABLE("Documents skipped as pod_unavailable"),
    CONNECTIONS_OPENED("Connections established to pod servers"),
    SOCKET_FLUSHES("Batches of requests passed to the network"),
    REQUEST_BYTES("Bytes of requests before encryption"),
    BODY_BYTES("Bytes of documents after content decoding");

    private final String description;

    FetchCounter(String description) {
        this.description = description;
    }

    public String getMetricName() {
        return "ltq_fetch_" + name().toLowerCase(Locale.ROOT);
    }

    public String getDescription() {
        return description;
    }
}
