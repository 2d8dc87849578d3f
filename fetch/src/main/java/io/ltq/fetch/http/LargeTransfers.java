package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.LATE_NANOS;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One event loop's transfers whose bodies may exceed the initial window. Each tick stops those that no query needs, and offers the
 * others what the {@link BodyBudget} has regained on any loop. It also reports the {@link BodyBacklog}.
 * Confined to its event loop.
 */
final class LargeTransfers {
    final DeferredRetries deferredRetries = new DeferredRetries();
    private final Set<Transfer> transfers = new LinkedHashSet<>();
    private final PodHttpClient client;
    private long lastReportNanos;
    private long receivedBytes;
    private boolean idle = true;

    LargeTransfers(PodHttpClient client) {
        this.client = client;
    }

    void addTransfer(Transfer transfer) {
        transfers.add(transfer);
    }

    void reviewTransfers() {
        if (transfers.isEmpty() && deferredRetries.isEmpty()) {
            if (!idle) {
                idle = true;
                client.resources.reportBodyBacklog(client, BodyBacklog.NONE);
            }
            return;
        }
        idle = false;
        Transfer smallestBlocked = null;
        for (Transfer transfer : List.copyOf(transfers)) {
            transfer.reviewLargeBody();
            if (transfer.isBlocked()
                    && (smallestBlocked == null || transfer.getMaxBodyBytes() < smallestBlocked.getMaxBodyBytes())) {
                smallestBlocked = transfer;
            }
        }
        if (smallestBlocked != null) {
            smallestBlocked.tryUnblockByExemption();
        }
        transfers.removeIf(transfer -> {
            receivedBytes += transfer.isReceived() ? transfer.getReservedReceivedBytes() : 0;
            return transfer.isReceived();
        });
        long nowNanos = client.clock.getNanos();
        if (nowNanos - lastReportNanos >= LATE_NANOS) {
            reportBacklog(nowNanos);
        }
    }

    private void reportBacklog(long nowNanos) {
        Set<String> users = Stream.concat(
                        transfers.stream().filter(Transfer::isBlocked), deferredRetries.streamTransfers())
                .filter(transfer -> nowNanos - transfer.sentNanos >= LATE_NANOS)
                .map(transfer -> transfer.exchange.getUser())
                .collect(Collectors.toSet());
        client.resources.reportBodyBacklog(
                client, new BodyBacklog(users, 1e9 * (double) receivedBytes / (double) (nowNanos - lastReportNanos)));
        lastReportNanos = nowNanos;
        receivedBytes = 0;
    }
}
