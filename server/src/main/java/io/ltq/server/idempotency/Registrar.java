package io.ltq.server.idempotency;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.membership.Membership;
import io.ltq.engine.spi.TimeSource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * This node's share of the cluster's bindings, in memory and on disk. Thread-safe; no method blocks.
 *
 * <p>Invariant: it votes for a proposal only if it has no other valid binding of the key, its {@link Coverage} includes
 * the key, and the sender has the same registrars for it. The last condition and the comparison in {@link #readPage}
 * keep a former majority from binding a key after its successors have imported. A vote for a proposal waits for the disk.
 */
final class Registrar implements RegistrarCalls, AutoCloseable {
    /** About 300 KB, which an event loop encodes in a few milliseconds. */
    static final int PAGE_SIZE = 2_000;

    private final Membership membership;
    private final Executor pageReader;
    private final BindingStore store;
    private final MemberListFile memberListFile;
    private final Coverage coverage;

    /** {@code store} has loaded {@code directory}, and is closed with this registrar. Scans run on {@code pageReader}. */
    Registrar(Path directory, BindingStore store, Membership membership, Executor pageReader, TimeSource time) {
        this.store = store;
        this.membership = membership;
        this.pageReader = pageReader;
        memberListFile = new MemberListFile(directory);
        coverage = new Coverage(membership.getSelf(), memberListFile.readIdLists(), time);
    }

    /** A registrar that abstains stores the binding too, because the other two may accept it after its import. */
    @Override
    public synchronized CompletableFuture<KeyBinding> requestVote(Proposal proposal) {
        KeyBinding proposed = proposal.binding();
        proposal.staleIds().forEach(staleId -> storeBinding(new KeyBinding(proposed.key(), staleId, 0, 0)));
        List<KeyBinding> stored = store.table.listBindings(proposed.key());
        Optional<KeyBinding> rival = stored.stream()
                .filter(binding -> !binding.queryId().equals(proposed.queryId()))
                .min(KeyBinding.BY_AGE);
        if (rival.isPresent()) {
            return CompletableFuture.completedFuture(rival.get());
        }
        boolean isLookup = proposed.lifetimeMillis() == 0;
        if (!isLookup && stored.isEmpty() && !store.table.hasCapacity(proposed.userHash())) {
            return CompletableFuture.completedFuture(
                    new KeyBinding(proposed.key(), KeyBinding.NO_CAPACITY_ID, Long.MAX_VALUE, 0));
        }
        CompletableFuture<Void> synced =
                isLookup ? CompletableFuture.completedFuture(null) : store.commitBinding(proposed);
        MemberSet members = updateMembers();
        if (!membership.hasLease()
                || !proposal.registrarIds().equals(members.rendezvous().selectRegistrars(proposed.key()))
                || !coverage.coversKey(
                        proposed.key(), Duration.ofMillis(proposal.maxAgeMillis()), proposal.isStrict())) {
            return createRefusal("may lack a binding of this key");
        }
        return synced.thenApply(unused -> proposed)
                .exceptionallyCompose(failure -> createRefusal("cannot write its journal of keys"));
    }

    @Override
    public CompletableFuture<KeyBinding> addBinding(KeyBinding binding) {
        if (store.table.isFull()) {
            return createRefusal("has no room for another binding");
        }
        storeBinding(binding);
        return CompletableFuture.completedFuture(binding);
    }

    @Override
    public CompletableFuture<PageReply> readPage(PageRequest request) {
        MemberSet members;
        Map<String, Long> missedSources;
        boolean isAuthoritative;
        synchronized (this) {
            members = updateMembers();
            if (members.fingerprint() != request.memberFingerprint()) {
                return createRefusal("has other members");
            }
            missedSources = coverage.reportMissedSources();
            isAuthoritative = coverage.isAuthoritative();
        }
        return CompletableFuture.supplyAsync(() -> scanTable(request, members.rendezvous()), pageReader)
                .thenApply(page -> new PageReply(page, missedSources, isAuthoritative));
    }

    private BindingTable.Page scanTable(PageRequest request, Rendezvous current) {
        return store.table.readPage(
                request.position(),
                PAGE_SIZE,
                current.createImportFilter(request.registrarId(), request.departedIds()));
    }

    /** Adopts and returns the current members. */
    synchronized MemberSet updateMembers() {
        return coverage.updateMembers(membership.getMembers());
    }

    /** Completes the catch-up if that is due, and returns the imports that remain. */
    synchronized List<Coverage.Import> advanceCatchUp() {
        updateMembers();
        List<Rendezvous> idLists = coverage.completeCatchUp();
        if (idLists != null) {
            store.runAfterWrites(() -> memberListFile.writeIdLists(idLists));
        }
        return coverage.listPendingImports();
    }

    synchronized void recordImport(Coverage.Import completed, PageReply lastReply) {
        coverage.recordImport(completed, lastReply.missedSourceAgesMillis(), lastReply.isAuthoritative());
    }

    /** Takes no lock, because every new query asks. */
    boolean hasCaughtUp() {
        return coverage.hasCaughtUp();
    }

    synchronized List<String> listAwaitedSourceIds() {
        updateMembers();
        return coverage.listAwaitedSourceIds();
    }

    /** Synchronized, so that no binding appears between a vote's check and its own binding. */
    synchronized void storeBinding(KeyBinding binding) {
        store.applyBinding(binding);
    }

    @Override
    public void close() throws IOException {
        store.close();
    }

    private <T> CompletableFuture<T> createRefusal(String reason) {
        return CompletableFuture.failedFuture(new LtqException(
                ErrorCode.UNAVAILABLE, "node " + membership.getSelf().nodeId() + " " + reason));
    }
}
