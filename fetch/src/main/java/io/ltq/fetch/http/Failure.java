package io.ltq.fetch.http;

/** Why an exchange ended without a usable response. */
public enum Failure {
    /** The host resolves to no address that the address guard permits. */
    BLOCKED_ADDRESS,
    /** No connection could be established, or the server ended it or the stream before the end of the response. */
    UNREACHABLE,
    /** A reused connection ended before a response began; the server may have closed it while it was idle. */
    STALE_CONNECTION,
    /** The connection was lost or the stream refused for a reason that need not concern this request. */
    INTERRUPTED,
    /** TCP gave up on the connection although the origin still answers: the path or its listen backlog is full. */
    CONGESTION,
    /** This process reset the connection because it lost the authority for one of its requests. */
    AUTHORITY_LOST,
    /** Other large bodies in transfer use up the memory for them. */
    NO_BUFFER_SPACE,
    MALFORMED_RESPONSE,
    TOO_LARGE
}
