package io.ltq.fetch.schedule;

import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.http.Exchange;
import io.ltq.fetch.http.SendQuota;
import io.ltq.fetch.pod.OriginRules;
import io.ltq.fetch.pod.PodLocator;
import org.jspecify.annotations.Nullable;

/** What a {@link PodScheduler} needs from its event loop. No method calls back into the scheduler. */
public interface SchedulerHost {
    /** Returns the current policy: the same instance until it changes. */
    PodLocator getLocator();

    void sendExchange(Exchange exchange);

    /** Returns the quota of the server that would receive a request to the origin of {@code rules}, if it has one. */
    default @Nullable SendQuota findQuota(OriginRules rules) {
        return null;
    }

    /** Passes {@code waiter} to {@link PodScheduler#submitWaiter} soon. Called from any thread. */
    void resubmitWaiter(Waiter waiter);

    /** Reports {@code result} to {@code requester}, whose listener takes batches. */
    default void postResult(Requester requester, int requestId, FetchResult result, boolean isUrgent) {
        requester.reportResult(requestId, result);
    }
}
