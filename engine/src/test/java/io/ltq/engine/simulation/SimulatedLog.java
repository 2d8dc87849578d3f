package io.ltq.engine.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.QueryLog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** One executor's access to an in-memory log, with an optional crash at a given append. */
public final class SimulatedLog implements QueryLog {
    private final SimulatedScheduler scheduler;
    private final List<byte[]> records;
    private int latencyMillis = 3;
    private int crashIndex = Integer.MAX_VALUE;
    private boolean isCrashRecordDurable;
    private int appendCount;
    private final List<Integer> expeditedAppendCounts = new ArrayList<>();
    private boolean isClosed;
    private Runnable failureListener = () -> {};

    public SimulatedLog(SimulatedScheduler scheduler, List<byte[]> earlierRecords) {
        this.scheduler = scheduler;
        records = new ArrayList<>(earlierRecords);
    }

    /** Fails this executor's appends from number {@code appendIndex} on. That one may reach the log nonetheless. */
    public void setCrash(int appendIndex, boolean isRecordDurable) {
        crashIndex = appendIndex;
        isCrashRecordDurable = isRecordDurable;
    }

    /** Tells the executor that it has lost the query, as a fence does while no append is pending. */
    public void reportFailure() {
        failureListener.run();
    }

    @Override
    public void addFailureListener(Runnable listener) {
        failureListener = listener;
    }

    public void setLatencyMillis(int latencyMillis) {
        this.latencyMillis = latencyMillis;
    }

    /** Returns the durable records, those of earlier executors included. */
    public List<byte[]> getRecords() {
        return List.copyOf(records);
    }

    public int getByteCount() {
        return records.stream().mapToInt(record -> record.length).sum();
    }

    public boolean isClosed() {
        return isClosed;
    }

    /** Returns the log as the next executor claims it. */
    public SimulatedLog createSuccessor() {
        return new SimulatedLog(scheduler, records);
    }

    @Override
    public CompletableFuture<Void> appendRecord(byte[] record) {
        assertThat(isClosed).as("append after close").isFalse();
        int appendIndex = appendCount++;
        return CompletableFuture.runAsync(
                () -> storeRecord(appendIndex, record),
                task -> scheduler.schedule(task, latencyMillis, TimeUnit.MILLISECONDS));
    }

    @Override
    public void expediteAppends() {
        expeditedAppendCounts.add(appendCount);
    }

    /** Returns the number of appends before each call of {@link #expediteAppends}. */
    public List<Integer> getExpeditedAppendCounts() {
        return List.copyOf(expeditedAppendCounts);
    }

    @Override
    public void close() {
        isClosed = true;
    }

    private void storeRecord(int appendIndex, byte[] record) {
        if (appendIndex < crashIndex || (appendIndex == crashIndex && isCrashRecordDurable)) {
            records.add(record);
        }
        if (appendIndex >= crashIndex) {
            throw new IllegalStateException("simulated crash at append " + crashIndex);
        }
    }
}
