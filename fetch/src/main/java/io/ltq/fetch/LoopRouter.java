package io.ltq.fetch;

import io.ltq.fetch.pod.PodLocator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Keeps the locator and the routes of the current policy, and the event loops to which they lead. Thread-safe. */
final class LoopRouter {
    /** What follows from one instance of the policy. */
    record Routing(FetchPolicy suppliedPolicy, PodLocator locator, LoopRoutes routes) {}

    private final List<FetchLoop> loops = new ArrayList<>();
    private final Supplier<FetchPolicy> policySupplier;
    private final int loopCount;
    private volatile Routing routing;

    LoopRouter(Supplier<FetchPolicy> policySupplier, int loopCount) {
        this.policySupplier = policySupplier;
        this.loopCount = loopCount;
        FetchPolicy policy = policySupplier.get();
        PodLocator locator = PodLocator.of(policy);
        routing = new Routing(policy, locator, new LoopRoutes(loopCount, locator.getNamedOriginCount()));
    }

    /** Registers a loop, before any request is routed. */
    void addLoop(FetchLoop loop) {
        loops.add(loop);
    }

    List<FetchLoop> getLoops() {
        return loops;
    }

    /** Returns the longest {@link FetchLoop#getLagNanos} if it is long enough to be a fault delay, else 0. */
    long getFaultLagNanos(long nowNanos) {
        long maxLagNanos = 0;
        for (int index = 0; index < loops.size(); index++) {
            maxLagNanos = Math.max(maxLagNanos, loops.get(index).getLagNanos(nowNanos));
        }
        return maxLagNanos >= FetchTimes.LATE_NANOS ? maxLagNanos : 0;
    }

    PodLocator getLocator() {
        return getRouting().locator();
    }

    @SuppressWarnings("ReferenceEquality") // This runs before every write; the supplier's instance marks a change.
    Routing getRouting() {
        Routing current = routing;
        return current.suppliedPolicy() == policySupplier.get() ? current : updateRouting();
    }

    private synchronized Routing updateRouting() {
        FetchPolicy policy = policySupplier.get();
        FetchPolicy previousPolicy = routing.suppliedPolicy();
        PodLocator locator = policy.equals(previousPolicy) ? routing.locator() : PodLocator.of(policy);
        LoopRoutes routes = policy.podPatterns().equals(previousPolicy.podPatterns())
                ? routing.routes()
                : new LoopRoutes(loopCount, locator.getNamedOriginCount());
        routing = new Routing(policy, locator, routes);
        return routing;
    }
}
