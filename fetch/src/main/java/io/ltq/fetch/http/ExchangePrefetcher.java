package io.ltq.fetch.http;

import java.util.List;

/** Loads the state behind a batch of exchanges into the processor's cache. It changes nothing and retains no argument. */
public interface ExchangePrefetcher {
    /** A batch's state, about 1 KB per element, must stay in the second-level cache until it is used. More are ignored. */
    int MAX_BATCH_SIZE = 128;

    /** Precedes the writing of the requests. */
    void prefetchWrites(List<Exchange> batch);

    /** Precedes the reports of arrivals that are known before their responses. */
    void prefetchArrivals(List<Exchange> batch);

    /** Precedes the reports of the responses. */
    void prefetchResponses(List<Exchange> batch);
}
