package io.ltq.fetch.http;

import io.ltq.fetch.pod.OriginRules;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * The {@link ServerQueue} of each provider that the policy names. Peers exchange them, because a server may answer one node's whole
 * burst before the next one's. Times are on the monotonic clock. Thread-safe.
 */
public final class ServerQueues {
    /** The server of {@code provider} keeps answering late, and has reached a request that was sent {@code requestAgeNanos} ago. */
    public record Progress(String provider, long requestAgeNanos) {}

    private final Map<String, ServerQueue> queuesByProvider = new ConcurrentHashMap<>();
    private final AtomicLong lastSequenceNumber = new AtomicLong();

    /** Only the origins and providers that the policy names have pods on several event loops or nodes. */
    ServerQueue getQueue(OriginRules rules) {
        String provider = rules.named() ? rules.origin() : rules.provider();
        return provider == null
                ? new ServerQueue(() -> 0)
                : queuesByProvider.computeIfAbsent(
                        provider, key -> new ServerQueue(lastSequenceNumber::incrementAndGet));
    }

    /**
     * Passes this process's own new evidence to {@code consumer}.
     *
     * @param sequenceNumber 0, or what the previous call for that peer returned
     */
    public long exportProgress(long sequenceNumber, long nowNanos, Consumer<Progress> consumer) {
        long newSequenceNumber = lastSequenceNumber.get();
        if (newSequenceNumber != sequenceNumber) {
            queuesByProvider.forEach((provider, queue) -> queue.findRequestAgeNanos(sequenceNumber, nowNanos)
                    .ifPresent(ageNanos -> consumer.accept(new Progress(provider, ageNanos))));
        }
        return newSequenceNumber;
    }

    /** Ignores a provider to which this process has sent nothing. */
    public void addPeerProgress(Progress progress, long nowNanos) {
        ServerQueue queue = queuesByProvider.get(progress.provider());
        if (queue != null) {
            queue.recordPeerResponse(nowNanos - progress.requestAgeNanos(), nowNanos);
        }
    }
}
