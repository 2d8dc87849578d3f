package io.ltq.server.http;

import io.ltq.engine.memory.MemoryAccount;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The memory of the large rows that the responses of one event loop are sending. A term counts once however many rows
 * hold it. A row is decoded in mid-response, too late for a refusal, so beyond the limit the slowest readers close. One row
 * alone may exceed it. Confined to its event loop.
 */
final class RowBudget {
    private final class Row {
        final Map<Object, Long> bytesByObject;
        final LongSupplier sentBytes;
        final Runnable evictionAction;
        final long initialSentBytes;
        final long startedAtNanos = nanoClock.getAsLong();

        Row(Map<Object, Long> bytesByObject, LongSupplier sentBytes, Runnable evictionAction) {
            this.bytesByObject = bytesByObject;
            this.sentBytes = sentBytes;
            this.evictionAction = evictionAction;
            initialSentBytes = sentBytes.getAsLong();
        }

        /** Adds one second at the lowest fast rate, so that a new reader ranks between the slow and the fast ones. */
        double estimateBytesPerSecond(long nowNanos) {
            return (double) (sentBytes.getAsLong() - initialSentBytes + ResponseBudget.MIN_FAST_BYTES_PER_SECOND)
                    / (1 + (double) (nowNanos - startedAtNanos) / 1e9);
        }
    }

    private final MemoryAccount memory;
    private final LongSupplier nanoClock;
    private final Set<Row> rows = new LinkedHashSet<>();
    private final IdentityHashMap<Object, Integer> holderCounts = new IdentityHashMap<>();

    RowBudget(MemoryAccount memory, LongSupplier nanoClock) {
        this.memory = memory;
        this.nanoClock = nanoClock;
    }

    /** Returns the action that releases the row. An object must have the same size in every row. */
    Runnable chargeRow(Map<Object, Long> bytesByObject, LongSupplier sentBytes, Runnable evictionAction) {
        Row row = new Row(bytesByObject, sentBytes, evictionAction);
        rows.add(row);
        bytesByObject.forEach((object, byteCount) ->
                memory.addUsage(holderCounts.merge(object, 1, Integer::sum) == 1 ? byteCount : 0));
        while (!memory.hasRoom(0) && rows.size() > 1) {
            long nowNanos = nanoClock.getAsLong();
            Row slowest =
                    Collections.min(rows, Comparator.comparingDouble(other -> other.estimateBytesPerSecond(nowNanos)));
            releaseRow(slowest);
            slowest.evictionAction.run();
        }
        return () -> releaseRow(row);
    }

    private void releaseRow(Row row) {
        if (rows.remove(row)) {
            row.bytesByObject.forEach((object, byteCount) -> {
                if (holderCounts.merge(object, -1, Integer::sum) == 0) {
                    holderCounts.remove(object);
                    memory.addUsage(-byteCount);
                }
            });
        }
    }
}
