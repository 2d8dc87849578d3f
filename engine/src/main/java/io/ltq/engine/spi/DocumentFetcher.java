package io.ltq.engine.spi;

/** Fetches documents for queries, within the pod limit and the sharing rules. Thread-safe. */
public interface DocumentFetcher {
    FetchSession openSession(FetchContext context, FetchListener listener);
}
