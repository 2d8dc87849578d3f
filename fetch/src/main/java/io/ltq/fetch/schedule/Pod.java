package io.ltq.fetch.schedule;

import io.ltq.fetch.RunningClock;
import io.ltq.fetch.pod.OriginRules;
import io.ltq.fetch.pod.PodLocation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One pod, from its first request until its permits are free again. Each component has one writer, which its comment
 * names; those that most pods never need are null. Times are on the {@link RunningClock}. Confined to the pod's event loop.
 */
final class Pod {
    final long keyHash;
    final PermitLimiter limiter;

    /** Written by {@link RequestDispatcher}; present only while requests wait for permits. */
    @Nullable
    PodQueue queue;

    /** Written by {@link PodQueue}, which it outlives, so that users keep their ranks between two backlogs. */
    @Nullable
    FairQueue fairQueue;

    /** Written by {@link ServerBacklog}; present while a background request waits for the pod's server. */
    ServerBacklog.@Nullable Entry backlogEntry;

    /** Written by {@link PauseKeeper}; present while the pod refuses requests. */
    @Nullable
    PodPauses pauses;

    /** Written by {@link StragglerMonitor}; present from a timeout or refusal until the next response. */
    @Nullable
    PodSilence silence;

    /** Written by {@link StorageDiscovery}; present while this stands for an origin's URLs of unknown storage root. */
    @Nullable
    UndiscoveredOrigin undiscovered;

    /** Written by {@link PodQueue}: its requests that yield to no others, so that most callers need not read the queue. */
    int foregroundCount;

    // Written by PodTable: the location of the latest waiter, and the parts of it that timers read.
    PodLocation location;
    int shard;
    OriginRules rules;

    // Written by DemandMeter.
    int demandSecond;
    int demandCount;
    boolean hot;

    // Written by BackgroundPacer.
    long nextBackgroundNanos;
    long lastRequesterId;
    boolean hasSeveralRequesters;

    /** Written by {@link TimingWheel}; a past tick if the pod is not scheduled. */
    long dueTick = -1;

    /** Written by {@link WriteGate}: whether a request is between its authority check and the end of its socket write. */
    boolean writeInProgress;

    /** Written by {@link RequestCoalescer}: until when queries are assumed to compete for the public documents. */
    long contendedUntilNanos;

    /** Written by {@link RequestDispatcher}: the earliest time for the next request that is {@link PodRequest#paced}. */
    long nextPacedNanos;

    // Written by StragglerMonitor.
    /** 0 before the first response. */
    long lastResponseNanos;

    /** The time before which no open exchange needs a check; reset with the last of them. */
    long nextCheckNanos = Long.MAX_VALUE;

    /** The key, unless it is that of {@link #location}. */
    private @Nullable String rootKey;

    /** The head of the list of the exchanges that were sent and have not ended. */
    private @Nullable PodExchange firstExchange;

    Pod(long keyHash, int requestRate, @Nullable String rootKey, PodLocation location) {
        this.keyHash = keyHash;
        limiter = new PermitLimiter(requestRate);
        setLocation(rootKey, location);
    }

    void setLocation(@Nullable String newRootKey, PodLocation newLocation) {
        rootKey = newRootKey;
        location = newLocation;
        shard = newLocation.shard();
        rules = newLocation.rules();
    }

    String getKey() {
        return rootKey == null ? location.podKey() : rootKey;
    }

    /** Returns whether dropping this state loses nothing that the limit or a waiter depends on. */
    boolean isUnused(long nowNanos) {
        return queue == null
                && pauses == null
                && firstExchange == null
                && !writeInProgress
                && limiter.isUnused(nowNanos);
    }

    /** Returns whether requests wait for permits, and not merely for the pacing of background requests. */
    boolean hasBacklog() {
        return foregroundCount > 0 || (queue != null && queue.faultDelayed);
    }

    void addExchange(PodExchange exchange) {
        exchange.nextOpen = firstExchange;
        if (firstExchange != null) {
            firstExchange.previousOpen = exchange;
        }
        firstExchange = exchange;
    }

    void removeExchange(PodExchange exchange) {
        PodExchange previous = exchange.previousOpen;
        PodExchange next = exchange.nextOpen;
        if (previous != null) {
            previous.nextOpen = next;
        } else if (exchange.equals(firstExchange)) {
            firstExchange = next;
        }
        if (next != null) {
            next.previousOpen = previous;
        }
        exchange.previousOpen = null;
        exchange.nextOpen = null;
        if (firstExchange == null) {
            nextCheckNanos = Long.MAX_VALUE;
        }
    }

    boolean hasExchanges() {
        return firstExchange != null;
    }

    /** Returns whether an open exchange was sent at or after {@code startNanos}. The newest is the list's head. */
    boolean hasExchangeSince(long startNanos) {
        return firstExchange != null && firstExchange.startNanos >= startNanos;
    }

    /** Returns a copy of the list of open exchanges, because ending one can reset a connection and so end others. */
    List<PodExchange> listExchanges() {
        List<PodExchange> exchanges = new ArrayList<>();
        for (PodExchange exchange = firstExchange; exchange != null; exchange = exchange.nextOpen) {
            exchanges.add(exchange);
        }
        return exchanges;
    }

    /** Returns a copy of the queue, in about the order of service. */
    List<PodRequest> listQueuedRequests() {
        return queue == null ? List.of() : queue.listRequests();
    }
}
