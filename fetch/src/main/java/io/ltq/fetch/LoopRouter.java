package io.ltq.fetch;

import io.ltq.fetch.pod.PodLocator;
import io.ltq.fetch.schedule.Waiter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Assigns each pod to one event loop, under the current policy. With many origins, an origin's pods share a loop and
 * so its connections, which makes batches larger. With few, pods are hashed so that all loops work. Thread-safe.
 */
final class LoopRouter {
    private static final int MIN_ORIGINS_PER_LOOP = 2;

    private final List<FetchLoop> loops = new ArrayList<>();
    private final Supplier<FetchPolicy> policySupplier;
    private volatile PodLocator locator;
    private volatile FetchPolicy suppliedPolicy;

    LoopRouter(Supplier<FetchPolicy> policySupplier) {
        this.policySupplier = policySupplier;
        suppliedPolicy = policySupplier.get();
        locator = PodLocator.of(suppliedPolicy);
    }

    /** Registers a loop, before any request is routed. */
    void addLoop(FetchLoop loop) {
        loops.add(loop);
    }

    List<FetchLoop> getLoops() {
        return loops;
    }

    @SuppressWarnings("ReferenceEquality") // This runs before every write; the supplier's instance marks a change.
    PodLocator getLocator() {
        if (suppliedPolicy == policySupplier.get()) {
            return locator;
        }
        synchronized (this) {
            FetchPolicy policy = policySupplier.get();
            if (!locator.getPolicy().equals(policy)) {
                locator = PodLocator.of(policy);
            }
            suppliedPolicy = policy;
            return locator;
        }
    }

    /** Returns the index of the loop that decides where the pod's state lives. */
    int getHomeIndex(Waiter waiter) {
        return isRoutedByOrigin(waiter) ? waiter.getLocation().originIndex() % loops.size() : getHashIndex(waiter);
    }

    boolean isRoutedByOrigin(Waiter waiter) {
        return waiter.getLocator().getNamedOriginCount() >= MIN_ORIGINS_PER_LOOP * loops.size()
                && waiter.getLocation().originIndex() >= 0;
    }

    int getHashIndex(Waiter waiter) {
        return waiter.getLocation().shard() % loops.size();
    }
}
