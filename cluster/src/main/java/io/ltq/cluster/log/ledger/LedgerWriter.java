package io.ltq.cluster.log.ledger;

import static java.util.Objects.requireNonNull;

import io.ltq.api.LtqException;
import io.ltq.cluster.log.metadata.LedgerOwner;
import io.ltq.cluster.log.metadata.LogFailures;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.bookkeeper.client.api.WriteAdvHandle;
import org.jspecify.annotations.Nullable;

/**
 * Writes the logs of many queries to one ledger, by group commit.
 *
 * <p>A fence lasts only as long as its ledger, so the bookies would accept entries from a writer that was paused for
 * longer than the retention period. Invariant: a record is acknowledged only within half that period of a metadata read
 * that found the ledger open (the lease). A failure is final.
 *
 * <p>Thread-safe: callers queue commands, and the commit thread owns the packer and the commits in flight.
 */
final class LedgerWriter {
    static final int MAX_IN_FLIGHT_BYTES = 2 << 20;
    /** A query id has 16 bits for the slot. Ledgers are replaced long before, unless ZooKeeper is unreachable. */
    private static final int MAX_SLOT_COUNT = 1 << 14;

    private record Commit(CompletableFuture<Void> write, int byteCount, List<CompletableFuture<Void>> completions) {}

    private final WriteAdvHandle handle;
    private final LedgerOwner owner;
    private final WriterContext context;
    private final AtomicReference<@Nullable LtqException> failure = new AtomicReference<>();
    private volatile long leaseStartNanos;

    // Guarded by this.
    private List<Runnable> commands = new ArrayList<>();
    private boolean isCommitScheduled;
    private boolean isIdle = true;
    private boolean isSealed;
    private int slotCount;
    private final Set<SlotLog> openLogs = new HashSet<>();

    // Confined to the commit thread.
    private final EntryPacker packer = new EntryPacker();
    private final Queue<Commit> commitsInFlight = new ArrayDeque<>();
    private int inFlightBytes;

    // Also read by confirmLastCommit, so that it wakes the commit thread only for a confirmation.
    private final AtomicBoolean hasRecentCommit = new AtomicBoolean();
    private volatile boolean needsConfirmation;

    LedgerWriter(WriteAdvHandle handle, LedgerOwner owner, WriterContext context, long leaseStartNanos) {
        this.handle = handle;
        this.owner = owner;
        this.context = context;
        this.leaseStartNanos = leaseStartNanos;
    }

    WriteAdvHandle getHandle() {
        return handle;
    }

    LedgerOwner getOwner() {
        return owner;
    }

    @Nullable
    LtqException getFailure() {
        return failure.get();
    }

    synchronized int getSlotCount() {
        return slotCount;
    }

    synchronized boolean acceptsLogs() {
        return !isSealed && failure.get() == null && slotCount < MAX_SLOT_COUNT;
    }

    synchronized Optional<SlotLog> openLog() {
        if (!acceptsLogs()) {
            return Optional.empty();
        }
        SlotLog log = new SlotLog(this, slotCount++);
        openLogs.add(log);
        return Optional.of(log);
    }

    /** Returns whether only the open logs keep the ledger, and with it some closed logs, from expiring. */
    synchronized boolean retainsClosedLogs() {
        return isSealed && openLogs.size() < slotCount;
    }

    private synchronized List<SlotLog> listOpenLogs() {
        return List.copyOf(openLogs);
    }

    /** Refuses new logs; the open ones continue. */
    synchronized void sealLedger() {
        isSealed = true;
    }

    /** Returns whether the ledger is sealed, all its logs are closed and all their records are acknowledged. */
    synchronized boolean isFinished() {
        return isSealed && openLogs.isEmpty() && isIdle;
    }

    CompletableFuture<Void> appendRecord(int slot, byte[] record) {
        CompletableFuture<Void> completion = new CompletableFuture<>();
        context.counters().records().increment();
        context.counters().bytes().add(record.length);
        if (!submitCommand(() -> packer.addRecord(slot, record, completion))) {
            completion.completeExceptionally(failure.get());
        }
        return completion;
    }

    void expediteAppends() {
        context.commitScheduler().expediteCommits();
    }

    synchronized void closeLog(SlotLog log) {
        openLogs.remove(log);
        submitCommand(() -> packer.closeSlot(log.getLocation().slot()));
    }

    /** Writes an entry even if no record is pending, unless the ledger is unused. */
    synchronized void requestEntry() {
        if (slotCount > 0) {
            submitCommand(packer::requestEntry);
        }
    }

    /** Records that a metadata read which began at {@code startNanos} found the ledger open. */
    void renewLease(long startNanos) {
        leaseStartNanos = startNanos;
        context.commitThread().execute(this::acknowledgeCommits);
    }

    /** Fails all open logs, with their pending and later appends; the future completes once the pending ones have failed. */
    CompletableFuture<Void> failLedger(Throwable cause) {
        failure.compareAndSet(null, LogFailures.createUnavailable("write ledger " + handle.getId(), cause));
        return CompletableFuture.runAsync(this::failPendingRecords, context.commitThread());
    }

    private void failPendingRecords() {
        LtqException cause = requireNonNull(failure.get());
        for (Commit commit : commitsInFlight) {
            commit.completions().forEach(completion -> completion.completeExceptionally(cause));
        }
        commitsInFlight.clear();
        takeCommands().forEach(Runnable::run);
        packer.failRecords(cause);
        listOpenLogs().forEach(SlotLog::reportFailure);
    }

    private synchronized boolean submitCommand(Runnable command) {
        if (failure.get() != null) {
            return false;
        }
        commands.add(command);
        isIdle = false;
        if (!isCommitScheduled) {
            isCommitScheduled = true;
            context.commitScheduler().scheduleCommit(this::runCommands);
        }
        return true;
    }

    private synchronized List<Runnable> takeCommands() {
        List<Runnable> taken = commands;
        commands = new ArrayList<>();
        isCommitScheduled = false;
        return taken;
    }

    private void runCommands() {
        takeCommands().forEach(Runnable::run);
        commitChanges();
    }

    private void commitChanges() {
        if (packer.hasChanges() && inFlightBytes < MAX_IN_FLIGHT_BYTES) {
            needsConfirmation = true;
            writeCommit();
        }
    }

    /** Writes one entry, and more while there are changes and the limit on bytes in flight allows. */
    private void writeCommit() {
        if (failure.get() != null) {
            return;
        }
        List<CompletableFuture<?>> writes = new ArrayList<>();
        List<CompletableFuture<Void>> completions = new ArrayList<>();
        int byteCount = 0;
        try {
            do {
                EntryPacker.PackedEntry packed =
                        packer.packEntry(context.clusterClock().createTimestamp());
                completions.addAll(packed.completions());
                ByteBuf buffer = packed.entry().encodeEntry(ByteBufAllocator.DEFAULT);
                byteCount += buffer.readableBytes();
                writes.add(handle.writeAsync(packed.entryId(), buffer));
            } while (packer.hasChanges() && inFlightBytes + byteCount < MAX_IN_FLIGHT_BYTES);
        } catch (RuntimeException | OutOfMemoryError e) {
            // The executor would discard the failure, such as exhausted direct memory, and no append would complete.
            writes.add(CompletableFuture.failedFuture(e));
        }
        context.counters().entries().add(writes.size());
        inFlightBytes += byteCount;
        hasRecentCommit.set(true);
        CompletableFuture<Void> write = CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new));
        commitsInFlight.add(new Commit(write, byteCount, completions));
        write.whenCompleteAsync((result, cause) -> acknowledgeCommits(), context.commitThread());
    }

    private void acknowledgeCommits() {
        while (failure.get() == null
                && !commitsInFlight.isEmpty()
                && commitsInFlight.element().write().isDone()) {
            try {
                commitsInFlight.element().write().join();
            } catch (CompletionException e) {
                failLedger(e);
                return;
            }
            if (context.clock().getNanos() - leaseStartNanos
                    > context.retention().toNanos() / 2) {
                return;
            }
            Commit commit = commitsInFlight.remove();
            inFlightBytes -= commit.byteCount();
            commit.completions().forEach(completion -> completion.complete(null));
        }
        commitChanges();
        updateIdleState();
    }

    /** Readers learn that an entry is durable only from a later one, so this adds an empty one if none was written since the last call. */
    void confirmLastCommit() {
        if (hasRecentCommit.getAndSet(false) || !needsConfirmation) {
            return;
        }
        context.commitThread().execute(() -> {
            if (updateIdleState() && needsConfirmation) {
                needsConfirmation = false;
                writeCommit();
                updateIdleState();
            }
        });
    }

    private synchronized boolean updateIdleState() {
        isIdle = !isCommitScheduled && commitsInFlight.isEmpty();
        return isIdle;
    }
}
