package io.ltq.engine.traversal.refresh;

import io.ltq.engine.spi.FetchResult;

/**
 * The result of one request, as a later query may reuse it.
 *
 * @param fetchedAtMillis the manifest's {@code fetchedAt}
 * @param fetchedAtNanos the same time on the monotonic clock, by which the age is judged
 */
record RetainedDocument(FetchResult result, long fetchedAtMillis, long fetchedAtNanos) {
    /** This record, the result with its hash and media type, the URL's string and a map entry. */
    private static final int OVERHEAD_BYTES = 320;

    /** Estimates the heap of {@code result} in a map by {@code url}. */
    static long measureResult(String url, FetchResult result) {
        long contentBytes = 0;
        if (result instanceof FetchResult.Fetched fetched) {
            contentBytes = (long) fetched.body().length + fetched.contentType().length();
        } else if (result instanceof FetchResult.Redirected redirect) {
            contentBytes = redirect.location().length();
        } else if (result instanceof FetchResult.NotRdf notRdf) {
            contentBytes = notRdf.contentType().length();
        } else if (result instanceof FetchResult.Missed missed && missed.detail() != null) {
            contentBytes = missed.detail().length();
        }
        return OVERHEAD_BYTES + url.length() + contentBytes;
    }
}
