package io.ltq.cluster.peer;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchSession;
import java.util.function.IntConsumer;

/** Fetches from the pods that this node owns. Thread-safe. */
@FunctionalInterface
public interface LocalFetcher {
    /** The id of a request whose pod belongs to another node goes to {@code returnListener} instead of a result. */
    FetchSession openSession(FetchContext context, FetchListener listener, IntConsumer returnListener);
}
