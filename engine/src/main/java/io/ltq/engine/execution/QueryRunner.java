package io.ltq.engine.execution;

import static java.util.Objects.requireNonNull;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.engine.record.LoggedQuery;
import io.ltq.engine.record.QueryEnding;
import io.ltq.engine.spi.QueryLog;
import io.ltq.engine.spi.TimeSource;
import io.ltq.engine.traversal.refresh.PreviousQuery;
import io.ltq.engine.traversal.refresh.RefreshPlan;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of one query on this executor, from its first record to one of three stops: a durable end, a durable
 * failure, or abandonment, after which only the log says what became of it.
 *
 * <p>The {@link QueryState.Control} methods are thread-safe. Everything else runs in the scheduler's slices.
 */
final class QueryRunner implements QueryState.Control {
    private static final Logger LOGGER = LoggerFactory.getLogger(QueryRunner.class);

    // A slice ends at whichever bound comes first. The count makes slices finite on a simulated clock too.
    private static final long MAX_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
    private static final int MAX_ROUNDS_PER_SLICE = 8;

    /** What an ordinary document adds to a query that goes through a hub, with room for longer IRIs. */
    private static final long BYTES_PER_PENDING_DOCUMENT = 2048;

    private final EngineServices services;
    private final QueryLog log;
    private final QueryState state;
    private final SliceScheduler scheduler;
    private final ResultCommitter committer;
    private final QueryContext context;
    private final ResourceAccount account;
    private final CompletableFuture<QueryHandle> acceptance = new CompletableFuture<>();
    private volatile boolean isCancelRequested;
    private volatile boolean isAbandonmentRequested;

    /** The content of the log, until the first slice has built the pipeline from it. */
    private @Nullable LoggedQuery logged;

    /** Likewise. */
    private @Nullable PreviousQuery previous;

    private @Nullable QueryPipeline pipeline;
    private @Nullable QueryEnding ending;
    private boolean isResumed;
    private boolean isStopped;

    QueryRunner(EngineServices services, PreparedQuery query, LoggedQuery logged, Caller caller, QueryLog log) {
        this.services = services;
        this.logged = logged;
        this.log = log;
        TimeSource timeSource = services.getTimeSource();
        state = new QueryState(logged);
        // A takeover with another credential reads documents that the query's own reuse scope may not.
        if (query.getRequest().retainDocuments() && state.hasReuseScope(caller.reuseScope())) {
            String user = Objects.requireNonNullElse(
                    caller.user(), state.getAccepted().id());
            state.setRetainedDocuments(services.retentionBudget().createStore(user));
        }
        ScheduledExecutorService executor = services.queryThreads().get();
        scheduler = new SliceScheduler(
                executor, services.sliceQueues().get(executor), timeSource, this::runSlice, () -> stopQuery(null));
        if (query.getRequest().isBatch()) {
            scheduler.markBatch();
        }
        committer = new ResultCommitter(log, state, logged, services.config().getMaxRowBytes(), scheduler::wakeUpNow);
        context = new QueryContext(query, caller, state, committer, scheduler, new QueryTimings(timeSource));
        account = new ResourceAccount(services);
    }

    /** Starts a query whose log is empty. Traversal overlaps with the append of the request. */
    CompletableFuture<QueryHandle> startNewQuery(@Nullable QueryState previousState) {
        if (previousState != null) {
            previous = previousState.createPreviousQuery(
                    context.timings().getStartedAtNanos(), state.getRequest().reuseSeconds());
        }
        return startSlices();
    }

    /** Continues a query after its earlier executors. With {@code isCancelled}, it sends no request. */
    CompletableFuture<QueryHandle> resumeQuery(boolean isCancelled) {
        isResumed = true;
        account.markResumed(state.getAccepted().id(), this::requestAbandonment);
        isCancelRequested = isCancelled;
        return startSlices();
    }

    @Override
    public void requestCancel() {
        isCancelRequested = true;
        scheduler.wakeUpNow();
    }

    @Override
    public void requestAbandonment() {
        isAbandonmentRequested = true;
        scheduler.wakeUpNow();
    }

    private CompletableFuture<QueryHandle> startSlices() {
        state.publishStart(this);
        log.addFailureListener(this::requestAbandonment);
        scheduler.wakeUp();
        return acceptance;
    }

    private boolean runSlice() {
        processAppends();
        if (isStopped || ending != null) {
            return false;
        }
        try {
            context.timings().startSlice();
            scheduler.recordSlice(context.timings().getNowNanos());
            if (pipeline == null) {
                pipeline = createPipeline();
                account.setRestorationBytes(pipeline.getRestorationBytes());
            }
            pipeline.startSlice();
            boolean isPaused = !isCancelRequested && pipeline.pauseIfThrottled();
            return !isPaused && runPipeline(pipeline);
        } catch (RejectedExecutionException e) {
            LOGGER.debug(
                    "Abandoning query {}: an executor has shut down",
                    state.getAccepted().id(),
                    e);
            stopQuery(null);
        } catch (LtqException e) {
            failQuery(e.getCode(), e.getDetail());
        } catch (RuntimeException | Error e) {
            LOGGER.atError()
                    .addKeyValue("query_id", state.getIdPrefix())
                    .setCause(e)
                    .log("Query failed");
            failQuery(
                    ErrorCode.INTERNAL_ERROR,
                    "the engine failed with " + e.getClass().getName());
        }
        return false;
    }

    private void processAppends() {
        if (isStopped) {
            return;
        }
        committer.removeCompletedAppends();
        if (committer.hasDurableRecord() && !acceptance.isDone()) {
            acceptance.complete(state);
        }
        if (ending != null && !committer.hasOutstandingAppends() && !committer.hasFailed()) {
            stopQuery(ending);
        } else if (committer.hasFailed() || isAbandonmentRequested) {
            stopQuery(null);
        }
    }

    private QueryPipeline createPipeline() {
        LoggedQuery content = requireNonNull(logged);
        logged = null;
        committer.commitFirstRecord(
                isResumed
                        ? writer -> writer.writeResume(services.getTimeSource().getEpochMillis())
                        : writer -> writer.writeRequest(content.header()));
        QueryRequest request = state.getRequest();
        RefreshPlan refreshPlan = new RefreshPlan(
                request,
                content.header().acceptedAtMillis(),
                isResumed ? List.of() : request.prefetch(),
                previous,
                state.getRetainedDocuments());
        previous = null;
        return new QueryPipeline(services, context, content, refreshPlan);
    }

    private boolean runPipeline(QueryPipeline running) {
        QueryTimings timings = context.timings();
        long sliceStartNanos = timings.getNowNanos();
        for (int round = 0; round < MAX_ROUNDS_PER_SLICE; round++) {
            if (!running.runRound() || timings.getNowNanos() - sliceStartNanos >= MAX_SLICE_NANOS) {
                break;
            }
        }
        boolean hasWork = running.finishSlice(isCancelRequested);
        ExecutionSnapshot snapshot = running.takeSnapshot();
        account.recordParserTime(running.takeParserCpuNanos());
        state.publishSnapshot(account.recordSlice(
                timings.getNowNanos() - sliceStartNanos, snapshot, state.getRetainedBytes(snapshot)));
        if (running.isFinished()) {
            commitEnding(running.buildEnding(services.getTimeSource().getEpochMillis()));
            return false;
        }
        account.checkLimits(
                state.getRows().getRetainedBytes(), state.getRequest().maxDocuments());
        if (!hasWork) {
            running.resizePermit(state.getRetainedBytes() + BYTES_PER_PENDING_DOCUMENT * snapshot.pendingCount());
        }
        return hasWork;
    }

    private void failQuery(ErrorCode code, String detail) {
        context.timings().recordMilestone("failure");
        commitEnding(new QueryEnding(
                new QueryEvent.Failure(code, detail),
                services.getTimeSource().getEpochMillis(),
                context.timings().describeTimings(),
                ByteArrays.EMPTY_ARRAY,
                null));
    }

    private void commitEnding(QueryEnding newEnding) {
        releasePipeline();
        committer.commitEnding(newEnding);
        ending = newEnding;
    }

    private void releasePipeline() {
        QueryPipeline released = pipeline;
        pipeline = null;
        scheduler.cancelTimer();
        account.releaseUsage();
        if (released != null) {
            released.close();
        }
    }

    /** Stops with {@code durableEnding} or, if that is null, abandons the query. */
    private void stopQuery(@Nullable QueryEnding durableEnding) {
        if (isStopped) {
            return;
        }
        isStopped = true;
        try (log) {
            releasePipeline();
        } catch (RuntimeException e) {
            LOGGER.atWarn()
                    .addKeyValue("query_id", state.getIdPrefix())
                    .setCause(e)
                    .log("Cannot release the resources of a query");
        }
        account.close();
        state.publishStop(durableEnding);
        if (!acceptance.isDone()) {
            acceptance.completeExceptionally(
                    new LtqException(ErrorCode.UNAVAILABLE, "this node cannot write the query's log; try again"));
        }
    }
}
