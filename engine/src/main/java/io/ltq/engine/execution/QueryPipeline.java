package io.ltq.engine.execution;

import io.ltq.api.Completeness;
import io.ltq.api.CriticalPath;
import io.ltq.api.ErrorCode;
import io.ltq.api.IncompletePattern;
import io.ltq.api.LtqException;
import io.ltq.api.Outcome;
import io.ltq.api.QueryDelay;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.engine.evaluation.Evaluator;
import io.ltq.engine.evaluation.syntax.PatternFormatter;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.reachability.CompiledRule;
import io.ltq.engine.record.LoggedQuery;
import io.ltq.engine.record.ManifestWriter;
import io.ltq.engine.record.QueryEnding;
import io.ltq.engine.spi.DelayAccount;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.traversal.RequestTimes;
import io.ltq.engine.traversal.Traversal;
import io.ltq.engine.traversal.TraversalPlan;
import io.ltq.engine.traversal.graph.DocumentTable;
import io.ltq.engine.traversal.refresh.QueryRefresh;
import io.ltq.engine.traversal.refresh.RefreshPlan;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.IntCollection;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.shared.PrefixMapping;
import org.apache.jena.sparql.core.TriplePath;

/**
 * Moves one query's data from traversal through evaluation to the log, in bounded rounds. It holds all of the query's
 * working memory. Confined to the query's thread.
 */
final class QueryPipeline {
    private static final int STEPS_PER_ROUND = 2048;
    private static final long DEADLINE_UPDATE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    /** With more steps than this and {@link #MAX_ORDINARY_STEPS_PER_URL} allow, evaluation is the query's main cost. */
    private static final long MAX_ORDINARY_STEPS = 64L * STEPS_PER_ROUND;

    private static final long MAX_ORDINARY_STEPS_PER_URL = 1024;

    /** The same for parsing. The largest body does not count, because it may be a hub whose URLs are not yet known. */
    private static final long MAX_ORDINARY_BODY_BYTES = 8 << 20;

    private static final long MAX_ORDINARY_BODY_BYTES_PER_URL = 16 << 10;

    private static final String OUTDATED_LOG_HINT = "An earlier release started this query, and its log may lack links "
            + "that this release's rule follows. Submit the query again for a complete answer.";

    /** Fewer documents do not predict what the others need. */
    private static final int MIN_PROJECTED_DOCUMENT_COUNT = 1_000;

    private enum Phase {
        /** Only pinned documents are evaluated, so the logged rows are found again before any other. */
        RESTORING,
        /** Documents are requested and read, and rows stream. */
        TRAVERSING,
        /** Fetching has stopped; the documents read are still being processed, and rows still stream. */
        DRAINING,
        /** The document set is closed. Rows wait for the record that also holds the manifest. */
        CLOSING,
        /** The manifest is encoded. */
        FINISHED
    }

    private final QueryContext context;
    private final QueryTimings timings;
    private final TermDictionary dictionary;
    private final Evaluator evaluator;
    private final BatchPacer pacer;
    private final ParserWait parserWait;
    private final Traversal traversal;
    private final PreviewPublisher previews;
    private final SettledPublisher settled;
    private final Int2LongMap reusedEntries;
    private final ManifestWriter manifest;
    private final EvaluationDeadline evaluationDeadline;
    private final EvaluationDeadline guardDeadline;
    private final boolean hasPinnedDocuments;
    private final EngineConfig config;
    private final EngineStatistics statistics;
    /** If so, new rows wait for the end, at which it is known whether the logged rows belong to the same answer. */
    private final boolean isLogOutdated;

    private final long restorationBytes;
    private Phase phase = Phase.RESTORING;
    private boolean hasEvaluatorWork = true;
    private boolean hasFoundRow;
    private boolean hasStartedTimers;
    private int streamedRowCount;
    private long fullRoundCount;
    private long baseDeadlineNanos;
    private final DelayAccount delays;
    private long engineDelayNanos;
    private long deadlineUpdatedAtNanos;

    QueryPipeline(EngineServices services, QueryContext context, LoggedQuery logged, RefreshPlan refreshPlan) {
        this.context = context;
        delays = new DelayAccount(
                services.getTimeSource(),
                context.query().getRequest().isBatch() ? QueryDelay.MAX_BATCH_TOTAL : QueryDelay.MAX_TOTAL);
        context.state().publishDelays(delays);
        timings = context.timings();
        config = services.config();
        statistics = services.statistics();
        dictionary = logged.dictionary();
        PreparedQuery query = context.query();
        evaluator =
                query.getPlan().createEvaluator(dictionary, logged.header().acceptedAtMillis(), context.committer());
        isLogOutdated = logged.isOutdated();
        hasPinnedDocuments = !logged.pinnedDocuments().isEmpty();
        if (isLogOutdated) {
            evaluator.matchRestoredKeysByValue();
        }
        long initialBytes = evaluator.getRetainedBytes();
        logged.rows().forEach(row -> requireLoggedRows(evaluator.restoreRow(row.terms(), row.sortKey()) == row.rank()));
        restorationBytes = evaluator.getRetainedBytes() - initialBytes;
        reusedEntries = logged.reusedEntries();
        DocumentFetcher fetcher = services.loaderResources().fetcher();
        QueryRefresh refresh = refreshPlan.isEmpty()
                ? null
                : new QueryRefresh(
                        refreshPlan,
                        fetcher,
                        query.getRule().scope(),
                        query.getSeeds(),
                        services.getTimeSource(),
                        services.podKeys(),
                        dictionary,
                        reusedEntries,
                        context.scheduler()::wakeUp);
        long startEpochMillis = services.getTimeSource().getEpochMillis() - timings.getElapsedMillis() + 1;
        int settleMs = Objects.requireNonNullElse(query.getRequest().settleMs(), QueryRequest.DEFAULT_SETTLE_MS);
        TraversalPlan plan = new TraversalPlan(
                query.getRule(),
                query.getRequest().maxDocuments(),
                services.config().linkPriority(),
                context.createFetchContext(),
                logged.header().acceptedAtMillis(),
                startEpochMillis,
                settleMs,
                services.podKeys(),
                refresh);
        SliceScheduler scheduler = context.scheduler();
        traversal = new Traversal(
                plan,
                services.createLoaderResources(refresh == null ? fetcher : refresh),
                dictionary,
                evaluator,
                logged.pinnedDocuments(),
                scheduler::wakeUp);
        pacer = new BatchPacer(scheduler, timings, traversal);
        parserWait = new ParserWait(traversal, timings, services.statistics());
        previews = new PreviewPublisher(evaluator, dictionary, context.state(), scheduler, timings);
        settled = new SettledPublisher(context, traversal, previews);
        manifest = new ManifestWriter(traversal.getDocuments(), dictionary, reusedEntries);
        evaluationDeadline = new EvaluationDeadline(timings, query.getRequest().timeoutMs());
        guardDeadline = new EvaluationDeadline(timings, query.getRequest().timeoutMs());
        if (evaluator.hasDerivedRestoredRows()) {
            startTimers();
        }
    }

    /** Until the logged rows are derived again, the query repeats the work of earlier executors, perhaps more slowly. */
    private void startTimers() {
        if (!hasStartedTimers) {
            hasStartedTimers = true;
            evaluationDeadline.startTimer(context.getTimeoutNanos());
            guardDeadline.startTimer(context.getTimeoutNanos());
        }
    }

    void startSlice() {
        parserWait.startSlice();
    }

    /** Returns whether the fetcher throttles this query now. If so, a slice starts when it may continue. */
    boolean pauseIfThrottled() {
        long throttledNanos = phase == Phase.TRAVERSING ? traversal.reserveSlice() : 0;
        if (throttledNanos > 0) {
            context.scheduler().wakeUpAt(timings.getNowNanos() + throttledNanos);
        }
        return throttledNanos > 0;
    }

    /** Does a bounded amount of computation, and returns whether more remains. */
    boolean runRound() {
        if (context.committer().isCommitting()) {
            context.committer().continueCommit();
            timings.finishActivity(QueryTimings.Activity.LOGGING);
            return true;
        }
        pacer.resumeBackgroundIfDue();
        if (traversal.hasWork()) {
            traversal.setTime(timings.getElapsedMillis());
            traversal.runSteps(STEPS_PER_ROUND);
            timings.finishActivity(QueryTimings.Activity.TRAVERSAL);
            hasEvaluatorWork = true;
            previews.markStale();
            checkOrdinaryCost(traversal.getGuardStepCount());
        }
        if (hasEvaluatorWork) {
            runEvaluator();
        }
        if (phase == Phase.CLOSING && !hasEvaluatorWork) {
            phase = manifest.writeEntries(STEPS_PER_ROUND) ? Phase.CLOSING : Phase.FINISHED;
            timings.finishActivity(QueryTimings.Activity.LOGGING);
        }
        return hasWork();
    }

    /** Sends the requests and rows of the preceding rounds as batches, and returns whether another slice has work. */
    boolean finishSlice(boolean isCancelRequested) {
        if (evaluator.hasDerivedRestoredRows()) {
            startTimers();
        }
        // An earlier executor has done the work of a restoration, and the rows that it sent need their manifest.
        boolean isCancelled = isCancelRequested && !(phase == Phase.RESTORING && hasPinnedDocuments);
        if (hasEvaluatorWork) {
            evaluationDeadline.checkDeadline(isCancelled, evaluator.getStepCount(), traversal.getStepCount());
        }
        if (!context.committer().hasStartedRequiredCommit()) {
            commitRequiredDocuments();
        }
        guardDeadline.checkDeadline(isCancelled, traversal.getGuardStepCount(), traversal.getStepCount());
        if (context.committer().isCommitting()) {
            return true;
        }
        if (phase == Phase.RESTORING && !hasWork() && isLogOutdated) {
            traversal.addUnrestoredDocuments();
        }
        if (phase == Phase.RESTORING && !hasWork()) {
            startTraversal();
        }
        boolean hasUnsentRequests = phase == Phase.TRAVERSING && controlTraversal(isCancelRequested);
        if (phase == Phase.TRAVERSING
                && context.committer().areRequiredDocumentsDurable()
                && previews.updatePreview(!hasEvaluatorWork)) {
            // Most previews are declined or small, and need no slice of their own.
            runEvaluator();
            previews.updatePreview(!hasEvaluatorWork);
        }
        if (previews.hasPublishedRows()) {
            context.committer().recordPreview();
        }
        if (phase == Phase.DRAINING && !hasWork()) {
            phase = Phase.CLOSING;
            streamedRowCount = context.state().getRows().getSize();
            evaluator.closeInput();
            hasEvaluatorWork = true;
        }
        if (context.committer().getPendingBytes() > 0 && context.committer().hasStartedRequiredCommit()) {
            commitRows();
        }
        pacer.paceResponses(phase == Phase.TRAVERSING && (hasFoundRow || previews.hasPublishedRows()));
        parserWait.finishSlice();
        return hasUnsentRequests || hasWork() || (phase == Phase.TRAVERSING && settled.finishIdleSlice());
    }

    boolean isFinished() {
        return phase == Phase.FINISHED;
    }

    /** Returns the size of the evaluator's copy of the rows that earlier executors have logged. */
    long getRestorationBytes() {
        return restorationBytes;
    }

    /** See {@link Traversal#resizePermit}. */
    void resizePermit(long expectedBytes) {
        traversal.resizePermit(expectedBytes);
    }

    long takeParserCpuNanos() {
        return traversal.takeParserCpuNanos();
    }

    ExecutionSnapshot takeSnapshot() {
        long workingBytes = context.query().estimateRetainedBytes()
                + previews.getRetainedBytes()
                + dictionary.getRetainedBytes()
                + traversal.getRetainedBytes()
                + evaluator.getRetainedBytes()
                + context.committer().getPendingBytes();
        return ExecutionSnapshot.ofDocuments(
                traversal.getDocuments(), context.query().getRequest().maxDocuments(), workingBytes);
    }

    /** Builds the end event and hands over the manifest. Requires {@link #isFinished}. */
    QueryEnding buildEnding(long nowMillis) {
        DocumentTable documents = traversal.getDocuments();
        ExecutionSnapshot snapshot = takeSnapshot();
        requireLoggedRows(evaluator.hasDerivedRestoredRows());
        boolean mayLackLinks =
                isLogOutdated && context.query().getReachability().rule() != Reachability.Rule.NONE;
        boolean isComplete = documents.isComplete() && !mayLackLinks;
        int rowCount = context.state().getRows().getSize();
        List<String> hints = mayLackLinks
                ? List.of(OUTDATED_LOG_HINT)
                : new MissingRowHints(context.query(), traversal).listHints(rowCount);
        QueryEvent.End end = new QueryEvent.End(
                isComplete ? Completeness.COMPLETE : Completeness.PARTIAL,
                rowCount,
                snapshot.getCounts(),
                documents.getReasonCounts(),
                context.query().getSeeds().stream()
                        .filter(seed -> !documents.isSeedRead(seed))
                        .toList(),
                evaluator.listUnmatchedPatterns(),
                isComplete ? List.of() : listIncompletePatterns(),
                Stream.concat(traversal.findRequiredPathHint().stream(), hints.stream())
                        .toList(),
                context.query().getRequest().previous() == null ? null : reusedEntries.size(),
                documents.countSpeculativeReasons());
        timings.recordMilestone("end");
        String description = "Probe orders:\n" + evaluator.describeExecution().indent(2)
                + "Traversal: " + documents.getSize() + " URLs, " + traversal.getStepCount()
                + " steps, deadline extended by " + QueryTimings.formatMillis(engineDelayNanos) + "\n"
                + timings.describeTimings();
        RequestTimes times = traversal.getTimes();
        List<CriticalPath.Step> endChain = times.findLastChain();
        CriticalPath criticalPath = new CriticalPath(
                rowCount > streamedRowCount
                        ? endChain
                        : times.findLastChain(context.committer().getLastRowDocuments()),
                endChain);
        return new QueryEnding(end, nowMillis, description, manifest.takeManifest(), criticalPath);
    }

    void close() {
        traversal.close();
    }

    private boolean hasWork() {
        return hasEvaluatorWork
                || traversal.hasWork()
                || phase == Phase.CLOSING
                || context.committer().isCommitting();
    }

    private void runEvaluator() {
        hasEvaluatorWork = evaluator.runSlice(STEPS_PER_ROUND);
        if (!hasEvaluatorWork) {
            traversal.onEvaluatorIdle();
        } else {
            checkOrdinaryCost(++fullRoundCount * STEPS_PER_ROUND);
        }
        boolean isPreview = phase == Phase.TRAVERSING && previews.isComputing();
        timings.finishActivity(isPreview ? QueryTimings.Activity.PREVIEWS : QueryTimings.Activity.EVALUATION);
    }

    private void commitRequiredDocuments() {
        IntCollection documentIndexes = traversal.findRequiredDocuments();
        if (documentIndexes != null) {
            context.committer().startRequiredCommit(isLogOutdated ? IntList.of() : documentIndexes, traversal);
        }
    }

    private List<IncompletePattern> listIncompletePatterns() {
        CompiledRule rule = context.query().getRule();
        PrefixMapping prefixes = context.query().getPlan().getSyntax().getPrefixMapping();
        List<TriplePath> patterns = rule.patterns().getPatterns();
        int[] counts = traversal.getDocuments().getLosses().countDocuments(patterns.size(), rule::getRemainingPatterns);
        return IntStream.range(0, counts.length)
                .filter(index -> counts[index] > 0)
                .mapToObj(index -> new IncompletePattern(
                        PatternFormatter.formatPattern(patterns.get(index), prefixes), counts[index]))
                .toList();
    }

    private void checkOrdinaryCost(long stepCount) {
        int urlCount = traversal.getDocuments().getSize();
        if (stepCount > MAX_ORDINARY_STEPS + MAX_ORDINARY_STEPS_PER_URL * urlCount
                || traversal.getBodyBytesExceptLargest()
                        > MAX_ORDINARY_BODY_BYTES + MAX_ORDINARY_BODY_BYTES_PER_URL * urlCount) {
            context.state().markComputeBound();
        }
    }

    private void commitRows() {
        if (!hasFoundRow) {
            hasFoundRow = true;
            timings.recordMilestone("first row");
        }
        boolean isStreaming = !isLogOutdated && phase != Phase.CLOSING && phase != Phase.FINISHED;
        if (isStreaming && context.committer().mayStartCommit() && pacer.tryStartCommit()) {
            context.committer().startCommit(traversal);
            timings.finishActivity(QueryTimings.Activity.LOGGING);
        }
    }

    /** Rows that were sent cannot be withdrawn, so the query fails if this release contradicts them. */
    private void requireLoggedRows(boolean areReproduced) {
        if (isLogOutdated && !areReproduced) {
            throw new LtqException(
                    ErrorCode.INTERNAL_ERROR,
                    "an earlier release sent rows whose values or order this release corrects; submit the query again");
        }
    }

    private void startTraversal() {
        if (traversal.hasUnrestoredDocuments()) {
            throw new IllegalStateException("the rule does not reach every document that the log has pinned");
        }
        phase = Phase.TRAVERSING;
        startTimers();
        evaluationDeadline.stopTimer();
        deadlineUpdatedAtNanos = timings.getNowNanos();
        baseDeadlineNanos = timings.getNowNanos() + context.getTimeoutNanos();
    }

    /** Stops fetching or sends a batch of requests. Returns whether more requests may be ready. */
    private boolean controlTraversal(boolean isCancelled) {
        if (evaluator.isSatisfied() && context.committer().hasStartedRequiredCommit()) {
            stopFetching(Reason.LIMIT_REACHED);
        } else if (isCancelled) {
            stopFetching(Reason.CANCELLED);
        } else if (isOutgrowingLimits()) {
            stopFetching(Reason.MAX_DOCUMENTS);
        } else if (!isPastDeadline()) {
            return sendRequests();
        } else {
            // Responses that have arrived are read first: a busy thread must not cost the query a document.
            traversal.setBackgroundPaused(false);
            if (!traversal.hasWork()) {
                stopFetching(Reason.DEADLINE);
            }
        }
        return false;
    }

    /**
     * Returns whether the query has used most of its memory or CPU time, and its pending documents would need more than
     * the rest if they are like those read. The rest is then kept for the rows and the manifest.
     */
    private boolean isOutgrowingLimits() {
        if (traversal.getDocuments().getSize() < MIN_PROJECTED_DOCUMENT_COUNT) {
            return false;
        }
        long bytes = dictionary.getRetainedBytes()
                + traversal.getDocumentBytes()
                + evaluator.getRetainedBytes()
                + context.state().getRows().getRetainedBytes();
        EngineConfig limits = config.scaleQueryLimits(Math.min(
                traversal.getDocuments().getSize(), context.query().getRequest().maxDocuments()));
        // A query exceeds the ordinary limit only with memory that the others leave, so that none fails for it.
        long availableBytes = Math.max(
                config.maxQueryMemoryBytes(), config.maxTotalMemoryBytes() - statistics.getRetainedBytes() + bytes);
        return isOutgrowingLimit(bytes, Math.min(availableBytes, limits.maxQueryMemoryBytes()))
                || isOutgrowingLimit(
                        context.state().getCpuNanos(), limits.maxQueryCpuTime().toNanos());
    }

    private boolean isOutgrowingLimit(long usage, long limit) {
        if (usage <= limit / 4 * 3) {
            return false;
        }
        ExecutionSnapshot snapshot = takeSnapshot();
        int readCount = snapshot.getCount(Outcome.READ);
        return readCount >= MIN_PROJECTED_DOCUMENT_COUNT && usage + usage / readCount * snapshot.pendingCount() > limit;
    }

    private boolean sendRequests() {
        traversal.setTime(timings.getElapsedMillis());
        boolean hasUnsentRequests = traversal.sendRequests();
        timings.finishActivity(QueryTimings.Activity.REQUESTS);
        if (traversal.hasOnlySpeculativeRequests()) {
            stopFetching(Reason.LIMIT_REACHED);
        } else if (traversal.getHoldEndMillis() > 0) {
            context.scheduler().wakeUpAt(timings.convertToNanos(traversal.getHoldEndMillis()));
        } else if (traversal.getOpenRequestCount() > 0 || traversal.hasWork()) {
            context.scheduler().wakeUpAt(baseDeadlineNanos + engineDelayNanos);
        } else {
            // The rule is exhausted, or any document that remains is beyond the budget.
            stopFetching(Reason.MAX_DOCUMENTS);
        }
        return hasUnsentRequests;
    }

    private boolean isPastDeadline() {
        long nowNanos = timings.getNowNanos();
        long overdueNanos = nowNanos - baseDeadlineNanos;
        if (overdueNanos >= engineDelayNanos || nowNanos - deadlineUpdatedAtNanos >= DEADLINE_UPDATE_INTERVAL_NANOS) {
            deadlineUpdatedAtNanos = nowNanos;
            long delayNanos = updateDelayAccount();
            if (delayNanos != engineDelayNanos) {
                engineDelayNanos = delayNanos;
                traversal.updateDeadline(baseDeadlineNanos + delayNanos);
            }
        }
        return overdueNanos >= engineDelayNanos;
    }

    private long updateDelayAccount() {
        traversal.recordDelays(delays);
        parserWait.recordDelay(delays);
        delays.recordTotal(
                context.scheduler(), QueryDelay.Cause.YIELD, context.scheduler().getYieldedNanos());
        return delays.getTotalNanos();
    }

    private void stopFetching(Reason reason) {
        engineDelayNanos = updateDelayAccount();
        traversal.stopFetching(reason);
        timings.recordMilestone("fetching stopped");
        evaluationDeadline.startTimer(baseDeadlineNanos + engineDelayNanos - timings.getNowNanos());
        phase = Phase.DRAINING;
    }
}
