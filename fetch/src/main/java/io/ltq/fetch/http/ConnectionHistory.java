package io.ltq.fetch.http;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The origins of the last failed and the last successful connection attempt of all event loops. Thread-safe. */
final class ConnectionHistory {
    private volatile @Nullable String failedOrigin;
    private volatile @Nullable String connectedOrigin;

    /** Records an attempt that failed or was abandoned with {@code error}. An address that the policy blocks is no evidence. */
    void recordFailure(String origin, Throwable error) {
        if (!(error instanceof Connector.BlockedAddressException)) {
            failedOrigin = origin;
        }
    }

    void recordConnection(String origin) {
        connectedOrigin = origin;
        clearFailure();
    }

    /** Runs for each response, so it avoids a write to the shared cache line. */
    void clearFailure() {
        if (failedOrigin != null) {
            failedOrigin = null;
        }
    }

    List<String> listSuspectOrigins() {
        String failed = failedOrigin;
        return failed == null
                ? List.of()
                : Stream.of(failed, connectedOrigin)
                        .filter(Objects::nonNull)
                        .distinct()
                        .toList();
    }
}
