package io.ltq.fetch;

import io.ltq.fetch.schedule.Waiter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Collects waiters into one foreground and one background batch per fetch loop. A peer's packet has about two requests for
 * each of many sessions, so the sessions of one event loop share an instance. One thread at a time uses it.
 */
final class WaiterOutbox {
    private final List<FetchLoop> loops;
    private final List<@Nullable List<Waiter>> batches;
    private boolean hasWaiters;

    WaiterOutbox(List<FetchLoop> loops) {
        this.loops = loops;
        batches = new ArrayList<>(Collections.nCopies(2 * loops.size(), null));
    }

    void addWaiter(int loopIndex, Waiter waiter) {
        int batchIndex = 2 * loopIndex + (waiter.isBackground() ? 1 : 0);
        List<Waiter> batch = batches.get(batchIndex);
        if (batch == null) {
            batch = new ArrayList<>();
            batches.set(batchIndex, batch);
        }
        batch.add(waiter);
        hasWaiters = true;
    }

    void flushWaiters() {
        for (int batchIndex = 0; hasWaiters && batchIndex < batches.size(); batchIndex++) {
            List<Waiter> batch = batches.set(batchIndex, null);
            if (batch != null) {
                loops.get(batchIndex / 2).submitWaiters(batch);
            }
        }
        hasWaiters = false;
    }
}
