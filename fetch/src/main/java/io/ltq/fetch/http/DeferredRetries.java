package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The transfers that were reset as {@link BodyBuffer#OVERDRAWN}. Each exchange learns of its failure, and so is repeated, only when
 * a window is reserved for its body. The repeated request takes that window. Confined to its event loop.
 */
final class DeferredRetries {

    private record Retry(Transfer transfer, BodyBuffer buffer) {}

    private record Key(String user, String url) {
        Key(Exchange exchange) {
            this(exchange.getUser(), exchange.getUrl().text());
        }
    }

    /** It expires: a retry may be served by the cache, need no window, or wait for a connection that a blocked transfer holds. */
    private record Reservation(BodyBuffer buffer, long expiryNanos) {}

    private final ArrayDeque<Retry> retries = new ArrayDeque<>();
    private final Map<Key, Reservation> reservations = new HashMap<>();

    boolean isEmpty() {
        return retries.isEmpty() && reservations.isEmpty();
    }

    /** {@code buffer} is that of the ended {@code transfer}, without its content. */
    void addRetry(Transfer transfer, BodyBuffer buffer) {
        retries.add(new Retry(transfer, buffer));
    }

    Stream<Transfer> streamTransfers() {
        return retries.stream().map(Retry::transfer);
    }

    /** Returns the buffer that holds a window for {@code exchange}, if any. The caller must adopt that window. */
    @Nullable
    BodyBuffer takeReservation(Exchange exchange) {
        Reservation reservation = reservations.isEmpty() ? null : reservations.remove(new Key(exchange));
        return reservation == null ? null : reservation.buffer;
    }

    void reviewRetries(long nowNanos) {
        reservations.values().removeIf(reservation -> {
            boolean expired = nowNanos >= reservation.expiryNanos;
            if (expired) {
                reservation.buffer.releaseReservation();
            }
            return expired;
        });
        for (int count = retries.size(); count > 0; count--) {
            Retry retry = retries.remove();
            if (!tryEndWait(retry, nowNanos)) {
                retries.add(retry);
            }
        }
    }

    private boolean tryEndWait(Retry retry, long nowNanos) {
        Exchange exchange = retry.transfer.exchange;
        if (!exchange.isNeeded()) {
            exchange.onFailure(Failure.UNNEEDED);
            return true;
        }
        retry.transfer.recordBlockedTime();
        retry.buffer.tryExtendWindow();
        if (!retry.buffer.hasReservedWindow()) {
            retry.buffer.tryExtendWindowByExemption();
        }
        if (!retry.buffer.hasReservedWindow()) {
            return false;
        }
        Reservation replaced =
                reservations.put(new Key(exchange), new Reservation(retry.buffer, nowNanos + SILENCE_NANOS));
        if (replaced != null) {
            replaced.buffer.releaseReservation();
        }
        exchange.onFailure(BodyBuffer.OVERDRAWN);
        return true;
    }
}
