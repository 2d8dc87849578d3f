package io.ltq.fetch.http;

/**
 * Why an exchange ended without a usable response.
 *
 * @param httpStatus 0 without a response
 * @param detail the cause, for the query's user; it has no credential and no resolved address
 * @param attemptAgeNanos how long ago the connection attempt that failed had begun; 0 for any other failure
 */
public record Failure(Kind kind, int httpStatus, String detail, long attemptAgeNanos) {
    /** Who is responsible, which decides whether the request is repeated. */
    public enum Kind {
        /** The host resolves to no address that the address guard permits. */
        BLOCKED_ADDRESS,
        /** No connection could be established, or the server ended it or the stream before the end of the response. */
        UNREACHABLE,
        /** The server rejected this very request, or its response is malformed. That says nothing about its pod. */
        PROTOCOL_ERROR,
        TOO_LARGE,
        /** TCP gave up on the connection, and the origin is silent. */
        PATH_FAILED,
        /** A reused connection ended before a response began; the server may have closed it while it was idle. */
        STALE_CONNECTION,
        /** A shared connection or its stream ended for a reason that any of its requests may have caused. */
        INTERRUPTED,
        /** The server did not process the request, or congestion on the path or in this process ended it. */
        REFUSED,
        /** The server asks for this request over HTTP/1.1. */
        HTTP_1_REQUIRED,
        /** This process ended the exchange: it lost its authority, or no query needs the response. */
        WITHDRAWN
    }

    static final Failure CLOSED_BY_CLIENT = new Failure(Kind.INTERRUPTED, "The client closed the connection");
    static final Failure AUTHORITY_LOST = new Failure(Kind.WITHDRAWN, "The node no longer owns the pod");
    static final Failure UNNEEDED = new Failure(Kind.WITHDRAWN, "No query needs the response");

    public Failure(Kind kind, int httpStatus, String detail) {
        this(kind, httpStatus, detail, 0);
    }

    public Failure(Kind kind, String detail) {
        this(kind, 0, detail);
    }

    static Failure createTooLarge(int maxBytes) {
        return new Failure(Kind.TOO_LARGE, "The body exceeds the limit of " + maxBytes + " bytes");
    }
}
