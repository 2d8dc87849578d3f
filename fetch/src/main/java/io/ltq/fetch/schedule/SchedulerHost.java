package io.ltq.fetch.schedule;

import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.http.Exchange;
import io.ltq.fetch.pod.PodLocator;

/** What a {@link PodScheduler} needs from its event loop. No method calls back into the scheduler. */
public interface SchedulerHost {
    /** Returns the current policy: the same instance until it changes. */
    PodLocator getLocator();

    void sendExchange(Exchange exchange);

    /** Passes {@code waiter} to {@link PodScheduler#submitWaiter} soon. Called from any thread. */
    void resubmitWaiter(Waiter waiter);

    /** Reports {@code result} to {@code requester}, whose listener takes batches. */
    default void postResult(Requester requester, int requestId, FetchResult result, boolean isUrgent) {
        requester.reportResult(requestId, result);
    }
}
