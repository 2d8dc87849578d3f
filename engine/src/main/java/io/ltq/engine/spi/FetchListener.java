package io.ltq.engine.spi;

/** Receives the results of a session on any thread, concurrently, also inside a session call. It must not block. */
@FunctionalInterface
public interface FetchListener {
    void onResult(int requestId, FetchResult result);
}
