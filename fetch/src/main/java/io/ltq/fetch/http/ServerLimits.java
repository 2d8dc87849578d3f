package io.ltq.fetch.http;

/**
 * What one origin's HTTP/2 server is known to accept. Servers enforce limits that they do not announce, by ending the connection
 * with everyone's streams, so the limits are learned. See journal/http-bystanders.md. Confined to its event loop.
 */
final class ServerLimits {
    private int maxHeadBytes = RequestSize.UNIVERSAL_BYTES;
    private int maxFieldBytes = RequestSize.UNIVERSAL_BYTES;
    private boolean hasAnnouncedSize;
    private long maxStreamCount = Integer.MAX_VALUE;
    private int maxRequestCount = Integer.MAX_VALUE;

    /** Returns whether {@code exchange} is too small to make the server end a connection. */
    boolean acceptsSize(Exchange exchange) {
        int headBytes = RequestSize.countHeadBytes(exchange);
        return headBytes <= maxHeadBytes
                && (headBytes <= maxFieldBytes || RequestSize.countLargestFieldBytes(exchange) <= maxFieldBytes);
    }

    void recordAcceptedSize(Exchange exchange) {
        maxHeadBytes = Math.max(maxHeadBytes, RequestSize.countHeadBytes(exchange));
        maxFieldBytes = Math.max(maxFieldBytes, RequestSize.countLargestFieldBytes(exchange));
    }

    /** Records that the server rejected {@code exchange} alone. If it seemed small enough, the limits were too high. */
    void recordRejectedSize(Exchange exchange) {
        if (acceptsSize(exchange)) {
            maxHeadBytes = RequestSize.countHeadBytes(exchange) / 2;
            maxFieldBytes = RequestSize.countLargestFieldBytes(exchange) / 2;
        }
    }

    long getMaxStreamCount() {
        return maxStreamCount;
    }

    void setMaxStreamCount(long streamCount) {
        maxStreamCount = streamCount;
    }

    /** Applies SETTINGS_MAX_HEADER_LIST_SIZE, unless an earlier connection has. */
    void recordAnnouncedSize(long announcedBytes) {
        if (!hasAnnouncedSize) {
            hasAnnouncedSize = true;
            maxHeadBytes = (int) Math.min(announcedBytes, Integer.MAX_VALUE);
            maxFieldBytes = maxHeadBytes;
        }
    }

    /** Returns how many requests a connection may carry in its lifetime. */
    int getMaxRequestCount() {
        return maxRequestCount;
    }

    /** Records a GOAWAY that left the requests after the first {@code processedCount} unprocessed. */
    void recordRequestLimit(int processedCount) {
        maxRequestCount = Math.max(1, processedCount);
    }

    /** Records a response, without a preceding GOAWAY, to a connection's request number {@code requestNumber}. */
    void recordAnswer(int requestNumber) {
        if (requestNumber >= maxRequestCount) {
            maxRequestCount = (int) Math.min(2L * maxRequestCount, Integer.MAX_VALUE);
        }
    }

    /** Returns how many new connections take {@code requestCount} requests at once. */
    int countConnections(int requestCount) {
        long capacity = Math.min(maxStreamCount, maxRequestCount);
        return (int) ((requestCount + capacity - 1) / capacity);
    }
}
