package io.ltq.engine.traversal.loading;

import io.ltq.engine.rdf.TripleCursor;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import io.ltq.engine.traversal.loading.DocumentIndexCache.SharedIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Copies one query's projection out of shared document indexes, in bounded steps. A projection above
 * {@link #MAX_TRIPLES_WITHOUT_PERMIT} waits for the query's permit from {@link ExpansionPermits}; smaller
 * ones pass it. Confined to the query's thread.
 */
final class IndexedDocumentReader {
    private static final int MAX_TRIPLES_WITHOUT_PERMIT = 50_000;
    private static final int TRIPLES_PER_CALL = 1024;

    private record Copy(
            int documentIndex,
            DocumentOutcome outcome,
            SharedIndex index,
            Queue<TripleCursor> cursors,
            IntArrayList triples,
            boolean isLarge) {}

    private final TripleProjection projection;
    private final LoaderResources resources;
    private final Executor queryThread;
    private final LoadListener listener;
    private final Consumer<SharedIndex> indexReleaser;
    private final Queue<Copy> runnableCopies = new ArrayDeque<>();
    private final WaitTimer permitWait;
    private final String user;
    private ExpansionPermits.@Nullable Permit permit;
    private int largeCopyCount;

    /** {@code indexReleaser} is called with each index whose triples have been copied. */
    IndexedDocumentReader(
            TripleProjection projection,
            LoaderResources resources,
            String user,
            Executor queryThread,
            LoadListener listener,
            Consumer<SharedIndex> indexReleaser) {
        this.projection = projection;
        this.resources = resources;
        this.user = user;
        this.queryThread = queryThread;
        this.listener = listener;
        this.indexReleaser = indexReleaser;
        permitWait = new WaitTimer(resources.timeSource());
    }

    void readDocument(int documentIndex, DocumentOutcome outcome, SharedIndex index) {
        Queue<TripleCursor> cursors = projection.findTriples(index.getDocument());
        boolean isLarge =
                cursors.stream().mapToLong(TripleCursor::getRemainingCount).sum() > MAX_TRIPLES_WITHOUT_PERMIT;
        Copy copy = new Copy(documentIndex, outcome, index, cursors, new IntArrayList(), isLarge);
        if (!isLarge) {
            runnableCopies.add(copy);
        } else {
            largeCopyCount++;
            requestPermit().thenRunAsync(() -> runnableCopies.add(copy), queryThread);
        }
    }

    boolean hasWork() {
        return !runnableCopies.isEmpty();
    }

    /** Continues the oldest copy and returns the number of steps done. Requires {@link #hasWork}. */
    int copyTriples() {
        Copy copy = runnableCopies.element();
        int stepCount = 0;
        for (; stepCount < TRIPLES_PER_CALL && !copy.cursors().isEmpty(); stepCount++) {
            TripleCursor cursor = copy.cursors().element();
            if (cursor.moveNext()) {
                copy.triples().add(cursor.getSubject());
                copy.triples().add(cursor.getPredicate());
                copy.triples().add(cursor.getObject());
            } else {
                copy.cursors().remove();
            }
        }
        if (copy.cursors().isEmpty()) {
            runnableCopies.remove();
            largeCopyCount -= copy.isLarge() ? 1 : 0;
            indexReleaser.accept(copy.index());
            listener.onDocumentLoaded(
                    copy.documentIndex(), copy.outcome(), copy.triples().toIntArray());
        }
        return stepCount;
    }

    /** Returns how long the query has waited for its permit, including a wait still in progress. */
    long getPermitWaitNanos() {
        return permitWait.getTotalNanos();
    }

    void discardCopies() {
        runnableCopies.clear();
    }

    /** Has no effect while a large document is yet to be copied. */
    void resizePermit(long expectedBytes) {
        if (permit != null && largeCopyCount == 0) {
            resources.permits().resizePermit(permit, expectedBytes);
        }
    }

    void releasePermit() {
        if (permit != null) {
            resources.permits().releasePermit(permit);
            permit = null;
        }
    }

    private CompletableFuture<Void> requestPermit() {
        if (permit == null) {
            permitWait.setWaitShare(1);
            permit = resources.permits().requestPermit(user);
            permit.grant.thenRun(() -> permitWait.setWaitShare(0));
        } else {
            resources.permits().resizePermit(permit, ExpansionPermits.MAX_PERMIT_BYTES);
        }
        return permit.grant;
    }
}
