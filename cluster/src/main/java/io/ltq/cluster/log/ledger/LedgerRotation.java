package io.ltq.cluster.log.ledger;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.log.metadata.LedgerAttributes;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.LedgerOwner;
import io.ltq.cluster.log.metadata.LogFailures;
import io.ltq.cluster.log.metadata.Registration;
import java.io.Closeable;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.client.api.WriteAdvHandle;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a ledger open for this node's new queries, and closes the earlier ones when their queries have ended. The
 * successor of a ledger is created before the ledger is sealed, so a new query does not wait for ZooKeeper.
 *
 * <p>Thread-safe. One thread calls {@link #maintainLedgers}, which blocks.
 */
public final class LedgerRotation implements Closeable {

    private static final Logger LOG = LoggerFactory.getLogger(LedgerRotation.class);
    /** Every entry has 4 bytes of directory per slot. */
    private static final int TARGET_SLOT_COUNT = 1024;

    /** A bookie creates, and never deletes, an index directory for each value of the low 16 bits of a ledger id. */
    private static final long LEDGER_ID_MASK = 0x7FFF_FFFF_FFFF_0000L;

    private static final SecureRandom RANDOM = new SecureRandom();

    private final LedgerClient client;
    private final LedgerCatalog catalog;
    private final WriterContext context;
    private final Supplier<LedgerOwner> owners;
    private final Set<LedgerWriter> writers = ConcurrentHashMap.newKeySet();
    /** The ledgers without a writer that may still be open. */
    private final Set<Long> unclosedLedgerIds = ConcurrentHashMap.newKeySet();

    private volatile @Nullable LedgerWriter current;
    private volatile CompletableFuture<Void> nextRotation = new CompletableFuture<>();
    private volatile boolean isClosed;
    /** Whether a write has failed and no probe has succeeded since. Registered bookies need not be reachable. */
    private volatile boolean hasWriteFailure;

    private CompletableFuture<Void> probe = CompletableFuture.completedFuture(null);
    private long segmentStartNanos;
    private long lastRenewalNanos;
    private Set<Registration> knownRegistrations = Set.of();

    public LedgerRotation(
            LedgerClient client, LedgerCatalog catalog, WriterContext context, Supplier<LedgerOwner> owners) {
        this.client = client;
        this.catalog = catalog;
        this.context = context;
        this.owners = owners;
        lastRenewalNanos = context.clock().getNanos();
    }

    public boolean isReady() {
        LedgerWriter writer = current;
        return writer != null && writer.acceptsLogs() && client.canCreateLedger() && !hasWriteFailure;
    }

    /** Returns a new log; the future is already complete unless a failed ledger is being replaced. */
    public CompletableFuture<SlotLog> openLog() {
        CompletableFuture<Void> rotation = nextRotation;
        Optional<SlotLog> log = Optional.ofNullable(current).flatMap(LedgerWriter::openLog);
        if (log.isPresent()) {
            return CompletableFuture.completedFuture(log.get());
        }
        if (isClosed || !client.canCreateLedger()) {
            return CompletableFuture.failedFuture(new LtqException(
                    ErrorCode.UNAVAILABLE,
                    "Too few nodes with free disk space are running to replicate the query log"));
        }
        return rotation.copy()
                .orTimeout(ClusterTimes.COORDINATOR_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .exceptionallyCompose(cause ->
                        CompletableFuture.failedFuture(LogFailures.createUnavailable("create a ledger", cause)))
                .thenCompose(ignored -> openLog());
    }

    /** Only a member, as {@code isMember} says, creates ledgers. */
    public void maintainLedgers(boolean isMember) {
        long nowNanos = context.clock().getNanos();
        if (nowNanos - lastRenewalNanos
                >= Math.min(
                        LedgerCatalog.POLL_INTERVAL.toNanos(),
                        context.retention().toNanos() / 8)) {
            writers.forEach(this::renewLease);
            List.copyOf(unclosedLedgerIds).forEach(id -> trackClose(id, client.recoverLedger(id)));
            lastRenewalNanos = nowNanos;
        }
        writers.forEach(this::removeIfDone);
        writers.forEach(LedgerWriter::confirmLastCommit);
        notifyRestartedBookies();
        if (hasWriteFailure && probe.isDone()) {
            Optional.ofNullable(current).flatMap(LedgerWriter::openLog).ifPresent(this::startProbe);
        }
        if (isClosed || !isRotationDue(nowNanos)) {
            return;
        }
        if (isMember && client.canCreateLedger()) {
            rotateLedger(nowNanos);
        } else {
            // Without a successor the ledger must still expire, which may be what frees the disks for one.
            Optional.ofNullable(current).ifPresent(LedgerWriter::sealLedger);
        }
    }

    private void startProbe(SlotLog log) {
        probe = log.appendRecord(new byte[1]).thenRun(() -> hasWriteFailure = false);
        log.close();
    }

    /** A restarted bookie counts toward a recovery's quorum once it has received an entry; see {@code RestartGuard}. */
    private void notifyRestartedBookies() {
        Set<Registration> registrations = client.getRegistrations();
        if (!knownRegistrations.equals(registrations) && !knownRegistrations.containsAll(registrations)) {
            writers.forEach(LedgerWriter::requestEntry);
        }
        knownRegistrations = registrations;
    }

    private void renewLease(LedgerWriter writer) {
        long startNanos = context.clock().getNanos();
        if (catalog.findLedger(writer.getHandle().getId())
                .filter(ledger -> ledger.getValue().getState() == LedgerMetadata.State.OPEN)
                .isPresent()) {
            writer.renewLease(startNanos);
        } else {
            writer.failLedger(new BKException.BKLedgerFencedException());
        }
    }

    private void removeIfDone(LedgerWriter writer) {
        long ledgerId = writer.getHandle().getId();
        LtqException failure = writer.getFailure();
        if (failure != null && writers.remove(writer)) {
            LOG.warn("{}; its unfinished queries continue when their clients resume them", failure.getMessage());
            context.counters().failedLedgers().increment();
            if (BKException.getExceptionCode(failure) != BKException.Code.LedgerFencedException) {
                hasWriteFailure = true;
            }
            unclosedLedgerIds.add(ledgerId);
        } else if (writer.isFinished() && writers.remove(writer)) {
            trackClose(ledgerId, writer.getHandle().closeAsync());
        }
    }

    private void trackClose(long ledgerId, CompletableFuture<?> close) {
        unclosedLedgerIds.remove(ledgerId);
        close.whenComplete((result, cause) -> {
            if (cause != null
                    && BKException.getExceptionCode(cause)
                            != BKException.Code.NoSuchLedgerExistsOnMetadataServerException) {
                unclosedLedgerIds.add(ledgerId);
            }
        });
    }

    private boolean isRotationDue(long nowNanos) {
        LedgerWriter writer = current;
        if (writer == null
                || !writer.acceptsLogs()
                || !client.isWellPlaced(writer.getHandle().getLedgerMetadata())) {
            return true;
        }
        if (writer.getSlotCount() == 0) {
            segmentStartNanos = nowNanos;
        }
        return writer.getSlotCount() >= TARGET_SLOT_COUNT
                || nowNanos - segmentStartNanos
                        >= Math.min(
                                ClusterTimes.LOG_SEGMENT_DURATION.toNanos(),
                                context.retention().toNanos() / 2);
    }

    /** Returns a new log in a ledger that no other log shares. Blocks. */
    public SlotLog openDedicatedLog() {
        LedgerWriter writer = createWriter();
        SlotLog log = writer.openLog().orElseThrow();
        writer.sealLedger();
        writers.add(writer);
        return log;
    }

    private LedgerWriter createWriter() {
        long startNanos = context.clock().getNanos();
        // A random id needs no coordination, and is not used again even if ZooKeeper's data is reset.
        long ledgerId = RANDOM.nextLong() & LEDGER_ID_MASK;
        LedgerOwner owner = owners.get();
        try {
            WriteAdvHandle handle = LogFailures.awaitResult(
                    "create a ledger",
                    client.createLedger(ledgerId, LedgerAttributes.createAttributes(owner, context.retention())));
            return new LedgerWriter(handle, owner, context, startNanos);
        } catch (RuntimeException e) {
            // A creation that reports a failure may have taken effect.
            unclosedLedgerIds.add(ledgerId);
            throw e;
        }
    }

    private void rotateLedger(long nowNanos) {
        LedgerWriter previous = current;
        LedgerWriter successor = createWriter();
        writers.add(successor);
        current = successor;
        segmentStartNanos = nowNanos;
        if (previous != null) {
            previous.sealLedger();
        }
        CompletableFuture<Void> rotation = nextRotation;
        nextRotation = new CompletableFuture<>();
        rotation.complete(null);
    }

    /** Closes the ledgers at their last acknowledged entries. Other nodes close those for which that fails. */
    @Override
    public void close() {
        isClosed = true;
        List<CompletableFuture<?>> closes = new ArrayList<>();
        List<LedgerWriter> openWriters = List.copyOf(writers);
        writers.clear();
        for (LedgerWriter writer : openWriters) {
            closes.add(writer.failLedger(new BKException.BKClientClosedException())
                    .thenCompose(ignored -> writer.getHandle().closeAsync()));
        }
        CompletableFuture.allOf(closes.toArray(CompletableFuture<?>[]::new))
                .orTimeout(ClusterTimes.SILENCE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                .exceptionally(cause -> null)
                .join();
    }
}
