package io.ltq.fetch.schedule;

import io.ltq.fetch.http.Exchange;
import io.ltq.fetch.http.HeaderField;
import io.ltq.fetch.http.SlotExchanges;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.OriginRules;
import io.ltq.fetch.pod.PodLocator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link PodScheduler} needs from its event loop. No method calls back into the scheduler. */
public interface SchedulerHost {
    /** Returns the current policy: the same instance until it changes. */
    PodLocator getLocator();

    void sendExchange(Exchange exchange);

    /** Returns an established HTTP/2 connection that can take the request as a slot, if there is one. */
    default SlotExchanges.@Nullable Carrier findCarrier(OriginRules rules, DocumentUrl url, List<HeaderField> fields) {
        return null;
    }

    /** Passes {@code waiter} to {@link PodScheduler#submitWaiter} soon. Called from any thread. */
    void resubmitWaiter(Waiter waiter);
}
