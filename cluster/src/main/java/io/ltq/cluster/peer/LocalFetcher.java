package io.ltq.cluster.peer;

import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchSession;
import io.ltq.fetch.PodFetcher;
import io.ltq.fetch.SharedPauses;
import io.ltq.fetch.SharedStorageRoots;
import io.ltq.fetch.http.ServerQueues;
import java.util.function.IntConsumer;

/** Fetches from the pods that this node owns. Thread-safe. */
public interface LocalFetcher {
    /** The id of a request whose pod belongs to another node goes to {@code returnListener} instead of a result. */
    FetchSession openSession(FetchContext context, FetchListener listener, IntConsumer returnListener);

    /** Returns the number of requests of all sessions that have no result yet. */
    long getOpenRequestCount();

    /** Returns how many of the open requests wait for this node's CPU rather than for their pod. */
    long getBacklogCount();

    /** See {@link PodFetcher#isLagging}. */
    boolean isLagging();

    SharedStorageRoots getSharedRoots();

    SharedPauses getSharedPauses();

    ServerQueues getServerQueues();

    static LocalFetcher of(PodFetcher podFetcher) {
        return new LocalFetcher() {
            @Override
            public FetchSession openSession(FetchContext context, FetchListener listener, IntConsumer returnListener) {
                return podFetcher.openSession(context, listener, returnListener);
            }

            @Override
            public long getOpenRequestCount() {
                return podFetcher.getOpenDocumentCount();
            }

            @Override
            public long getBacklogCount() {
                return podFetcher.getBacklogCount();
            }

            @Override
            public boolean isLagging() {
                return podFetcher.isLagging();
            }

            @Override
            public SharedStorageRoots getSharedRoots() {
                return podFetcher.getSharedRoots();
            }

            @Override
            public ServerQueues getServerQueues() {
                return podFetcher.getServerQueues();
            }

            @Override
            public SharedPauses getSharedPauses() {
                return podFetcher.getSharedPauses();
            }
        };
    }
}
