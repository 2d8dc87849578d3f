package io.ltq.fetch.schedule;

import io.ltq.engine.rdf.Prefetcher;
import io.ltq.fetch.cache.UrlHistory;
import java.util.List;

/**
 * Loads what the admission of a batch of waiters reads, so that its cache misses overlap. The shorter a loop, the more
 * of them are in flight. It changes no state. Confined to the scheduler's event loop. See journal/owner-cost.md.
 */
final class WaiterPrefetcher {
    private final Prefetcher prefetcher = new Prefetcher();
    private final PodTable pods;
    private final UrlHistory history;

    WaiterPrefetcher(PodTable pods, UrlHistory history) {
        this.pods = pods;
        this.history = history;
    }

    void prefetchWaiters(List<Waiter> waiters) {
        for (Waiter waiter : waiters) {
            prefetcher.consumeValue(
                    waiter.url.text().length() + waiter.location.podKey().length());
        }
        for (Waiter waiter : waiters) {
            prefetcher.consumeValue(waiter.requester.context.fetchTimeoutMs() + waiter.scope.hashCode());
        }
        for (Waiter waiter : waiters) {
            history.prefetchSlot(waiter.url, prefetcher);
        }
        for (Waiter waiter : waiters) {
            pods.prefetchPod(waiter.location.podKey(), prefetcher);
        }
        for (Waiter waiter : waiters) {
            if (waiter.credential != null && waiter.credential.bearerToken() != null) {
                waiter.credential.bearerToken().prefetchValue(prefetcher);
            }
        }
    }
}
