package io.ltq.server.idempotency;

import com.google.common.util.concurrent.MoreExecutors;
import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.ltq.engine.spi.TimeSource;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * This node's share of the cluster's bindings, in memory and on disk. Thread-safe; only its own thread does I/O.
 *
 * <p>Invariant: it votes for a proposal only if it has no other valid binding of the key, its {@link Coverage} includes
 * the key, and the sender has the same registrars for it. The last condition and the comparison in {@link #readPage}
 * keep a former majority from binding a key after its successors have imported.
 */
final class Registrar implements RegistrarCalls, AutoCloseable {
    /** A binding takes about 320 bytes, so the table takes at most a sixteenth of the heap. */
    private static final long HEAP_BYTES_PER_BINDING = 16 * 320;

    /** About 300 KB, which an event loop encodes in a few milliseconds. */
    static final int PAGE_SIZE = 2_000;

    private final Membership membership;
    private final Executor pageReader;
    private final BindingTable table;
    private final BindingJournal journal;
    private final MemberListFile memberListFile;
    private final Coverage coverage;
    private final ScheduledExecutorService journalThread = new ScheduledThreadPoolExecutor(
            1, new DefaultThreadFactory("ltq-key-journal", true), new ThreadPoolExecutor.DiscardPolicy());

    /** Loads {@code directory}. Scans of the table run on {@code pageReader}. */
    Registrar(Path directory, Membership membership, Executor pageReader, TimeSource time) throws IOException {
        this.membership = membership;
        this.pageReader = pageReader;
        long maxSize = Math.min(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_BINDING, Integer.MAX_VALUE);
        table = new BindingTable((int) maxSize, time);
        journal = new BindingJournal(directory, time, table::applyBinding);
        memberListFile = new MemberListFile(directory);
        coverage = new Coverage(membership.getSelf(), memberListFile.readIdLists(), time);
        journalThread.scheduleWithFixedDelay(this::expireBindings, 1, 1, TimeUnit.SECONDS);
    }

    /** A registrar that abstains stores the binding too, because the other two may accept it after its import. */
    @Override
    public synchronized CompletableFuture<KeyBinding> requestVote(Proposal proposal) {
        KeyBinding proposed = proposal.binding();
        proposal.staleIds().forEach(staleId -> storeBinding(new KeyBinding(proposed.key(), staleId, 0, 0)));
        Optional<KeyBinding> rival = table.listBindings(proposed.key()).stream()
                .filter(binding -> !binding.queryId().equals(proposed.queryId()))
                .min(KeyBinding.BY_AGE);
        if (rival.isPresent()) {
            return CompletableFuture.completedFuture(rival.get());
        }
        storeBinding(proposed);
        updateMembers();
        return membership.hasLease()
                        && proposal.registrarIds()
                                .equals(Rendezvous.selectRegistrars(proposed.key(), coverage.getMemberIds()))
                        && coverage.coversKey(
                                proposed.key(), Duration.ofMillis(proposal.maxAgeMillis()), proposal.isStrict())
                ? CompletableFuture.completedFuture(proposed)
                : createRefusal("may lack a binding of this key");
    }

    @Override
    public CompletableFuture<KeyBinding> addBinding(KeyBinding binding) {
        storeBinding(binding);
        return CompletableFuture.completedFuture(binding);
    }

    @Override
    public CompletableFuture<PageReply> readPage(PageRequest request) {
        Set<String> memberIds;
        Map<String, Long> missedSources;
        synchronized (this) {
            if (!Set.copyOf(updateMembers()).equals(Set.copyOf(request.members()))) {
                return createRefusal("has other members");
            }
            memberIds = coverage.getMemberIds();
            missedSources = coverage.reportMissedSources();
        }
        return CompletableFuture.supplyAsync(
                        () -> table.readPage(
                                request.position(),
                                PAGE_SIZE,
                                key -> Rendezvous.isRegistrar(request.nodeId(), key, memberIds)
                                        && !Rendezvous.isRegistrar(request.nodeId(), key, request.importedIds())),
                        pageReader)
                .thenApply(page -> new PageReply(page, missedSources));
    }

    /** Adopts and returns the current members. */
    synchronized List<Member> updateMembers() {
        coverage.updateMembers(List.copyOf(membership.getMembers()));
        return coverage.getMembers();
    }

    /** Completes the catch-up if that is due, and returns the imports that remain. */
    synchronized List<Coverage.Import> advanceCatchUp() {
        updateMembers();
        List<Set<String>> idLists = coverage.completeCatchUp();
        if (idLists != null) {
            journalThread.execute(() -> memberListFile.writeIdLists(idLists));
        }
        return coverage.listPendingImports();
    }

    synchronized void recordImport(Coverage.Import completed, Map<String, Long> missedSourceAgesMillis) {
        coverage.recordImport(completed, missedSourceAgesMillis);
    }

    /** Takes no lock, because every new query asks. */
    boolean hasCaughtUp() {
        return coverage.hasCaughtUp();
    }

    synchronized List<String> listAwaitedSourceIds() {
        updateMembers();
        return coverage.listAwaitedSourceIds();
    }

    /** Synchronized, so that the journal has the bindings of a key in the order of the table. */
    synchronized void storeBinding(KeyBinding binding) {
        if (table.applyBinding(binding)) {
            journalThread.execute(() -> journal.appendBinding(binding));
        }
    }

    @Override
    public void close() throws IOException {
        MoreExecutors.shutdownAndAwaitTermination(journalThread, 2, TimeUnit.SECONDS);
        journal.close();
    }

    private void expireBindings() {
        table.evictBindings();
        journal.maintainSegments();
    }

    private <T> CompletableFuture<T> createRefusal(String reason) {
        return CompletableFuture.failedFuture(new LtqException(
                ErrorCode.UNAVAILABLE, "node " + membership.getSelf().nodeId() + " " + reason));
    }
}
