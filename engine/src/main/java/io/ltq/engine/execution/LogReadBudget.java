package io.ltq.engine.execution;

import io.ltq.engine.memory.MemoryAccount;
import io.ltq.engine.record.RecordReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap of the logs that a node reads, decodes and copies at once. The size of a log shows only while it is read,
 * so a reservation grows, and a read that finds no room fails with {@code unavailable}.
 *
 * <p>Large logs leave half of the budget to small ones. One log at a time may exceed the budget, with the memory that
 * running queries leave unused, so a log of any size can be read. Thread-safe.
 */
public final class LogReadBudget {
    private static final int QUERY_BYTES_PER_BUDGET_BYTE = 4;
    private static final long MAX_SMALL_RESERVATION_BYTES = 4L << 20;
    private static final long RESERVATION_INCREMENT_BYTES = 64L << 10;

    private final long maxRunningBytes;
    private final long maxBytes;
    private final EngineStatistics statistics;
    private final ResumedQueries resumedQueries;
    private final MemoryAccount memory;
    /** Without the exempt reservation, which {@link #memory} includes. */
    private long usedBytes;

    private @Nullable Reservation exemptReservation;

    LogReadBudget(EngineConfig config, EngineStatistics statistics, ResumedQueries resumedQueries) {
        maxRunningBytes = config.maxTotalMemoryBytes();
        maxBytes = maxRunningBytes / QUERY_BYTES_PER_BUDGET_BYTE;
        memory = MemoryAccount.ofWorkingMemory("log_reads", maxBytes / 4, maxBytes);
        this.statistics = statistics;
        this.resumedQueries = resumedQueries;
    }

    MemoryAccount getMemoryAccount() {
        return memory;
    }

    Reservation openReservation() {
        return new Reservation();
    }

    private synchronized void growReservation(Reservation reservation, long newBytes) {
        long limitBytes = memory.getLimitBytes() / (newBytes <= MAX_SMALL_RESERVATION_BYTES ? 1 : 2);
        if (!reservation.equals(exemptReservation)) {
            if (usedBytes + newBytes - reservation.reservedBytes <= limitBytes) {
                usedBytes += newBytes - reservation.reservedBytes;
                setReservedBytes(reservation, newBytes);
                return;
            }
            if (exemptReservation != null) {
                throw createUnavailable("the reading of other query logs");
            }
            exemptReservation = reservation;
            usedBytes -= reservation.reservedBytes;
        }
        if (statistics.getRetainedBytes() + Math.min(newBytes, maxRunningBytes) > maxRunningBytes + maxBytes) {
            throw createUnavailable("running queries");
        }
        setReservedBytes(reservation, newBytes);
    }

    private void setReservedBytes(Reservation reservation, long newBytes) {
        memory.addUsage(newBytes - reservation.reservedBytes);
        reservation.reservedBytes = newBytes;
    }

    private synchronized void releaseReservation(Reservation reservation) {
        if (reservation.equals(exemptReservation)) {
            exemptReservation = null;
        } else {
            usedBytes -= reservation.reservedBytes;
        }
        setReservedBytes(reservation, 0);
    }

    private static CapacityException createUnavailable(String holder) {
        return new CapacityException("the query needs memory that this node uses for " + holder);
    }

    /** The memory for one log, from its first read until a takeover's executor has it. One thread at a time uses it. */
    public final class Reservation implements AutoCloseable {
        private long reservedBytes;
        private long recordBytes;
        private long decodedBytes;

        private Reservation() {}

        /** Reports {@code byteCount} more bytes of records, which exist twice while their chunks are joined. */
        public void addRecordBytes(long byteCount) {
            recordBytes += byteCount;
            reserveBytes(2 * recordBytes);
        }

        /** Decodes the log as {@link QueryEngine#readQuery} does. Shared prefixes can make that far larger than the records. */
        public QueryHandle readQuery(List<byte[]> records) {
            QueryHandle query = QueryState.ofStoppedQuery(RecordReader.readRecords(records, this::setDecodedBytes));
            setDecodedBytes(decodedBytes + query.getRetainedBytes());
            return query;
        }

        /** Throws {@code unavailable} unless {@code query}, a result of {@link #readQuery}, fits beside the running ones. */
        public void requireRoomForTakeover(QueryHandle query) {
            if (!resumedQueries.hasRoom(query.getAccepted().id(), decodedBytes)) {
                throw createUnavailable("running queries");
            }
        }

        @Override
        public void close() {
            releaseReservation(this);
        }

        private void setDecodedBytes(long byteCount) {
            decodedBytes = byteCount;
            reserveBytes(recordBytes + decodedBytes);
        }

        private void reserveBytes(long byteCount) {
            if (byteCount > reservedBytes) {
                growReservation(this, byteCount + RESERVATION_INCREMENT_BYTES);
            }
        }
    }
}
