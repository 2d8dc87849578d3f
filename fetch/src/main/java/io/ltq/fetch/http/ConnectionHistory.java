package io.ltq.fetch.http;

import io.ltq.fetch.RouteMonitor.Scope;
import io.ltq.fetch.pod.OriginRules;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The outcomes of the connection attempts of all event loops, as the suspects of each {@link Scope}. Thread-safe. */
final class ConnectionHistory {
    /** Each response searches {@link #failedNamedOrigins}. An origin that finds no room is recorded at a later failure. */
    private static final int MAX_FAILED_NAMED_COUNT = 8;

    /** Some may be down for all members, which then need another to confirm that this process has no route. */
    private static final int MAX_FAILED_COUNT = 4;

    private final CopyOnWriteArrayList<String> failedOrigins = new CopyOnWriteArrayList<>();
    private final CopyOnWriteArrayList<String> failedNamedOrigins = new CopyOnWriteArrayList<>();
    private final Set<String> listedIssuerOrigins = ConcurrentHashMap.newKeySet();
    private final AtomicInteger pathFailureCount = new AtomicInteger();
    private volatile @Nullable String connectedOrigin;

    /** Makes {@code origin} count as named. Only the operator's issuers and their key sets have such origins. */
    void addListedIssuerOrigin(String origin) {
        listedIssuerOrigins.add(origin);
    }

    /** Records an attempt that failed or was abandoned with {@code error}. An address that the policy blocks is no evidence. */
    void recordFailure(OriginRules rules, Throwable error) {
        if (error instanceof Connector.BlockedAddressException) {
            return;
        }
        if (failedOrigins.size() < MAX_FAILED_COUNT) {
            failedOrigins.addIfAbsent(rules.origin());
        }
        if ((rules.named() || listedIssuerOrigins.contains(rules.origin()))
                && failedNamedOrigins.size() < MAX_FAILED_NAMED_COUNT) {
            failedNamedOrigins.addIfAbsent(rules.origin());
        }
    }

    /** Records that TCP has given up on a connection. */
    void recordPathFailure() {
        pathFailureCount.incrementAndGet();
    }

    int getPathFailureCount() {
        return pathFailureCount.get();
    }

    void recordConnection(String origin) {
        connectedOrigin = origin;
        recordResponse(origin);
    }

    /** Runs for each response, so it avoids writes to the shared cache lines. */
    void recordResponse(String origin) {
        if (!failedOrigins.isEmpty()) {
            failedOrigins.clear();
        }
        if (!failedNamedOrigins.isEmpty()) {
            failedNamedOrigins.remove(origin);
        }
    }

    void clearSuspectOrigins(Scope scope, List<String> origins) {
        switch (scope) {
            case ALL_ORIGINS -> failedOrigins.clear();
            case NAMED_ORIGIN -> failedNamedOrigins.removeAll(origins);
        }
    }

    List<String> listSuspectOrigins(Scope scope) {
        if (scope == Scope.NAMED_ORIGIN) {
            return failedNamedOrigins.stream().limit(1).toList();
        }
        List<String> failed = List.copyOf(failedOrigins);
        return failed.isEmpty()
                ? List.of()
                : Stream.concat(failed.stream(), Stream.ofNullable(connectedOrigin))
                        .distinct()
                        .toList();
    }
}
