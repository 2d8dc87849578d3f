package io.ltq.engine.execution;

import io.ltq.api.QueryEvent;
import io.ltq.engine.traversal.StragglerDetector;
import io.ltq.engine.traversal.Traversal;

/** Publishes the {@code settled} event, after the rows and the preview of all documents read. Confined to the query's thread. */
final class SettledPublisher {
    private final QueryContext context;
    private final Traversal traversal;
    private final PreviewPublisher previews;
    private boolean isPublished;

    SettledPublisher(QueryContext context, Traversal traversal, PreviewPublisher previews) {
        this.context = context;
        this.traversal = traversal;
        this.previews = previews;
    }

    /** Ends a slice that leaves no work while the query traverses. Returns whether another slice must follow. */
    boolean finishIdleSlice() {
        if (isPublished || !context.committer().areRequiredDocumentsDurable() || !areAllRequestsStragglers()) {
            return false;
        }
        if (traversal.isBackgroundPaused()) {
            // Responses may have arrived, and requests may be unsent.
            traversal.setBackgroundPaused(false);
            if (traversal.hasWork() || traversal.hasUnsentRequests()) {
                return true;
            }
        }
        int pendingCount = ExecutionSnapshot.ofDocuments(
                        traversal.getDocuments(), context.query().getRequest().maxDocuments(), 0)
                .pendingCount();
        // Each of these ends with a slice of its own.
        if (pendingCount > traversal.getOpenRequestCount()
                || traversal.hasUnsentRequests()
                || traversal.hasUnparsedBodies()
                || context.committer().getPendingBytes() > 0) {
            return false;
        }
        if (previews.expeditePreview()) {
            return true;
        }
        traversal.getStragglers().estimatePermitWaits(context.timings().getElapsedMillis());
        if (areAllRequestsStragglers()) {
            isPublished = true;
            traversal.getStragglers().disable();
            context.timings().recordMilestone("settled");
            context.state().publishSettled(new QueryEvent.Settled(pendingCount));
        }
        return false;
    }

    /** If not, ensures a slice at the time when they may be. */
    private boolean areAllRequestsStragglers() {
        QueryTimings timings = context.timings();
        int nowMillis = timings.getElapsedMillis();
        long settleMillis = traversal.getStragglers().findSettleMillis(nowMillis);
        if (settleMillis > nowMillis) {
            context.scheduler().wakeUpAt(timings.convertToNanos(settleMillis));
        }
        return settleMillis != StragglerDetector.NEVER && settleMillis <= nowMillis;
    }
}
