package io.ltq.cluster.log;

import io.ltq.cluster.log.MovableLog.Placement;
import io.ltq.cluster.log.QueryLogStore.LogWriter;
import io.ltq.cluster.log.ledger.CopyInspector;
import io.ltq.cluster.log.ledger.LedgerClient;
import io.ltq.cluster.log.ledger.LedgerRotation;
import io.ltq.cluster.log.ledger.LogReader;
import io.ltq.cluster.log.ledger.SlotLog;
import io.ltq.cluster.log.metadata.BookieRegistry;
import io.ltq.cluster.log.metadata.LogFailures;
import io.ltq.cluster.log.metadata.Registration;
import io.ltq.engine.spi.QueryLog;
import io.ltq.engine.spi.TimeSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.client.api.ReadHandle;
import org.apache.bookkeeper.net.BookieId;

/**
 * Moves the log of a long query into a ledger of its own, so that the former ledger can be closed, and thus repaired and
 * deleted. It does so when that ledger retains the logs of ended queries or has fewer copies, or copies in fewer zones, than a new one would.
 *
 * <p>A move is a takeover by the writer itself: it copies the records and then stores the next claim, so it cannot
 * succeed together with another node's takeover. Thread-safe. One thread calls {@link #moveLogs}, which blocks.
 */
final class LogMover {
    private static final int MAX_UNACKNOWLEDGED_BYTES = 4 << 20;

    /** Shortens the delay for a ledger on too few bookies, whose appends and recovery wait for any one that hangs. */
    private static final int SMALL_ENSEMBLE_DELAY_DIVISOR = 8;

    /** The parts of the log store that a move uses. */
    record Services(
            LedgerClient client,
            LedgerRotation rotation,
            LogReader reader,
            BookieRegistry registry,
            ClaimStore claims) {}

    private final Services services;
    private final CopyInspector inspector;
    private final TimeSource clock;
    private final Duration moveDelay;
    private final Set<MovableLog> openLogs = ConcurrentHashMap.newKeySet();

    /** The last confirmed entry of each ledger at the previous call. Even a lagging bookie should have it by now. */
    private Map<Long, Long> confirmedEntryIds = Map.of();

    LogMover(Services services, LogTuning tuning) {
        this.services = services;
        inspector = new CopyInspector(services.client());
        clock = tuning.clock();
        moveDelay = tuning.moveDelay();
    }

    QueryLog trackLog(QueryId id, SlotLog slot, LogWriter writer) {
        MovableLog log = new MovableLog(
                id, new Placement(slot, writer, clock.getNanos(), /* hasFailedMove= */ false), openLogs::remove);
        openLogs.add(log);
        return log;
    }

    void moveLogs() {
        Map<ReadHandle, List<MovableLog>> logsByLedger = openLogs.stream()
                .filter(log -> isOlderThan(log, getMoveDelay(log.getPlacement())))
                .collect(Collectors.groupingBy(log -> log.getPlacement().slot().getLedger()));
        Map<Long, Long> earlierEntryIds = confirmedEntryIds;
        confirmedEntryIds = logsByLedger.keySet().stream()
                .collect(Collectors.toMap(ReadHandle::getId, ReadHandle::getLastAddConfirmed));
        logsByLedger.forEach((ledger, logs) -> {
            int copyCount = countCopies(ledger.getLedgerMetadata(), earlierEntryIds.getOrDefault(ledger.getId(), -1L));
            for (MovableLog log : logs) {
                // A node may have been removed during the inspection or the previous move.
                boolean lacksCopy = copyCount < services.client().getNewEnsembleSize()
                        || services.client().lacksZone(ledger.getLedgerMetadata());
                boolean retainsLogs = isOlderThan(log, moveDelay.multipliedBy(2))
                        && log.getPlacement().slot().retainsClosedLogs();
                if ((lacksCopy || retainsLogs) && services.client().canCreateLedger() && openLogs.contains(log)) {
                    moveLog(log);
                }
            }
        });
    }

    private Duration getMoveDelay(Placement placement) {
        int ensembleSize = placement.slot().getLedger().getLedgerMetadata().getEnsembleSize();
        return ensembleSize < services.client().getNewEnsembleSize() && !placement.hasFailedMove()
                ? moveDelay.dividedBy(SMALL_ENSEMBLE_DELAY_DIVISOR)
                : moveDelay;
    }

    private boolean isOlderThan(MovableLog log, Duration age) {
        return clock.getNanos() - log.getPlacement().startNanos() >= age.toNanos();
    }

    /** Returns the least number of complete copies of any fragment. Waits up to 2 s for a silent bookie. */
    private int countCopies(LedgerMetadata ledger, long lastEntryId) {
        Set<BookieId> bookies = services.registry().selectBookies(Registration::isHealthy);
        return LogFailures.awaitResult("inspect a ledger", inspector.inspectEntries(ledger, lastEntryId, bookies))
                .stream()
                .mapToInt(fragment -> fragment.completeCopies().size())
                .min()
                .orElseThrow();
    }

    private void moveLog(MovableLog log) {
        SlotLog target = services.rotation().openDedicatedLog();
        Optional<CompletableFuture<Void>> earlierAppends = log.startMove();
        if (earlierAppends.isEmpty()) {
            target.close();
            openLogs.remove(log);
            return;
        }
        Placement source = log.getPlacement();
        SlotLog slot = source.slot();
        LogWriter writer = source.writer();
        try {
            LogFailures.awaitResult("move a log", earlierAppends.get());
            copyRecords(source.slot(), target);
            LogWriter successor = new LogWriter(writer.nodeId(), writer.incarnation(), writer.generation() + 1);
            services.claims().transferRetention(source.slot().getLocation(), target.getLocation());
            if (storeClaim(log, new ClaimStore.Claim(target.getLocation(), successor))) {
                slot = target;
                writer = successor;
            }
        } finally {
            // The new start time also delays the repetition of a failed move, and lets the other logs go first.
            log.finishMove(new Placement(slot, writer, clock.getNanos(), !slot.equals(target)));
            if (!slot.equals(target)) {
                target.close();
            }
        }
    }

    /** Fails {@code log} unless the claim is certainly stored. Both slots have all its records, so a resume finds them. */
    private boolean storeClaim(MovableLog log, ClaimStore.Claim claim) {
        boolean isStored = false;
        try {
            isStored = services.claims().storeClaim(log.getId(), claim);
            return isStored;
        } finally {
            if (!isStored) {
                log.failLog();
            }
        }
    }

    private void copyRecords(SlotLog source, SlotLog target) {
        List<CompletableFuture<Void>> appends = new ArrayList<>();
        AtomicLong byteCount = new AtomicLong();
        services.reader().forEachRecord(source, record -> {
            appends.add(target.appendRecord(record));
            if (byteCount.addAndGet(record.length) >= MAX_UNACKNOWLEDGED_BYTES) {
                LogFailures.awaitResults("move a log", appends);
                appends.clear();
                byteCount.set(0);
            }
        });
        LogFailures.awaitResults("move a log", appends);
    }
}
