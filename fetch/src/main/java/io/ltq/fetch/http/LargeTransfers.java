package io.ltq.fetch.http;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * One event loop's transfers whose bodies may exceed the initial window. Each tick stops those that no query needs, and offers the
 * others what the {@link BodyBudget} has regained on any loop. Confined to its event loop.
 */
final class LargeTransfers {
    private final Set<Transfer> transfers = new LinkedHashSet<>();

    void addTransfer(Transfer transfer) {
        transfers.add(transfer);
    }

    void reviewTransfers() {
        if (transfers.isEmpty()) {
            return;
        }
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
        transfers.removeIf(Transfer::isReceived);
    }
}
