package io.ltq.server.queries;

import io.ltq.api.ErrorCode;
import io.ltq.api.QueryRequest;
import io.ltq.cluster.Member;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.server.admission.AdmissionController;
import io.ltq.server.admission.Submission;
import io.ltq.server.auth.Identity;
import io.ltq.server.directory.Failures;
import io.ltq.server.directory.IdReservation;
import io.ltq.server.directory.QueryDirectory;
import io.ltq.server.directory.QueryIntent;
import io.ltq.server.directory.QueryLauncher;
import io.ltq.server.directory.QueryLocation;
import io.ltq.server.directory.QueryRecorder;
import io.ltq.server.directory.Readiness;
import io.ltq.server.http.ApiCall;
import io.ltq.server.http.Forwarder;
import io.ltq.server.http.IndeterminateCallException;
import io.ltq.server.http.TraceParent;
import io.vertx.core.Future;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a new query on the node that has its {@code previous} one or on a much less loaded node, else on this one if it has
 * room, else answers {@code busy}. Thread-safe.
 */
public final class QuerySubmitter {
    /** Covers a late lease renewal or the replacement of a ledger. */
    private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(1);

    /** After this, a traversal without the previous query would be well under way. */
    private static final Duration PREVIOUS_LOOKUP_TIMEOUT = Duration.ofSeconds(1);

    private final Readiness readiness;
    private final QueryDirectory directory;
    private final AdmissionController admission;
    private final QueryLauncher launcher;
    private final Forwarder forwarder;
    private final QueryRecorder recorder;

    public QuerySubmitter(
            Readiness readiness,
            AdmissionController admission,
            QueryLauncher launcher,
            QueryDirectory directory,
            Forwarder forwarder,
            QueryRecorder recorder) {
        this.recorder = recorder;
        this.directory = directory;
        this.readiness = readiness;
        this.admission = admission;
        this.launcher = launcher;
        this.forwarder = forwarder;
    }

    /**
     * Throws {@code busy} if no query would be accepted now. Endpoints call it before they verify the token or parse
     * the body, so that a refusal under overload costs almost no CPU and waits for no other thread.
     */
    public void requireCapacity(ApiCall call) {
        if (readiness.isReady()) {
            admission.requireCapacity(!call.isForwarded());
        }
    }

    boolean isReady() {
        return readiness.isReady();
    }

    /**
     * Submits {@code request}, which {@code call} carries.
     *
     * @param headerTimeout how long another node may take to begin its response
     * @param responder sends the response if the query runs here
     */
    public Future<?> submitQuery(
            ApiCall call,
            Identity identity,
            QueryRequest request,
            IdReservation reservation,
            Duration headerTimeout,
            Function<QueryHandle, Future<Void>> responder) {
        return new SubmissionCall(call, identity, request, reservation, responder).submitQuery(headerTimeout);
    }

    /** The attempts to start the query of one call. Confined to the call's event loop. */
    private final class SubmissionCall {
        private final ApiCall call;
        private final Identity identity;
        private final QueryRequest request;
        private final IdReservation reservation;
        private final Function<QueryHandle, Future<Void>> responder;
        private final Submission submission;

        /** The failure of an attempt that may have sent requests. It replaces a later {@code busy}, which means that nothing ran. */
        private @Nullable Throwable indeterminateFailure;

        private @Nullable QueryHandle previous;

        SubmissionCall(
                ApiCall call,
                Identity identity,
                QueryRequest request,
                IdReservation reservation,
                Function<QueryHandle, Future<Void>> responder) {
            this.call = call;
            this.identity = identity;
            this.request = request;
            this.reservation = reservation;
            this.responder = responder;
            submission = Submission.of(Objects.requireNonNullElseGet(identity.user(), call::getClientAddress), request);
        }

        Future<Void> submitQuery(Duration headerTimeout) {
            return locatePrevious().compose(previousNode -> {
                if (call.isForwarded() || previous != null) {
                    return submitLocally();
                }
                Member peer = previousNode != null ? previousNode : admission.findLessLoadedPeer(submission);
                return peer == null ? submitLocally() : forwardQuery(peer, headerTimeout);
            });
        }

        /**
         * Sets {@link #previous} if this node has that query, in memory or from its log, or else returns the node that has
         * it. The query runs without one that cannot be found, whatever the cause.
         */
        private Future<@Nullable Member> locatePrevious() {
            if (request.previous() == null) {
                return Future.succeededFuture();
            }
            CompletableFuture<QueryLocation> lookup = directory.locateQuery(
                    request.previous(), identity.bindTo(request.podCredential()), new QueryIntent.Read());
            return call.adaptFuture(lookup)
                    .timeout(PREVIOUS_LOOKUP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .transform(result -> {
                        lookup.cancel(false);
                        previous = result.result() instanceof QueryLocation.Local local ? local.query() : null;
                        return Future.succeededFuture(
                                result.result() instanceof QueryLocation.Remote remote ? remote.member() : null);
                    });
        }

        private Future<Void> forwardQuery(Member peer, Duration headerTimeout) {
            return forwarder.forwardCall(call, peer, headerTimeout).recover(failure -> {
                if (failure instanceof IndeterminateCallException) {
                    indeterminateFailure = failure;
                }
                return call.isUnanswered()
                        ? locatePrevious().compose(unused -> submitLocally())
                        : Future.failedFuture(failure);
            });
        }

        private Future<Void> submitLocally() {
            return call.retryWhileUnavailable(
                            readiness.isOutOfService() ? Duration.ZERO : READINESS_TIMEOUT,
                            () -> startQuery()
                                    .onSuccess(query -> TraceParent.logQuery(call, query))
                                    .onSuccess(query -> recorder.recordCall(query, TraceParent.findValue(call)))
                                    .compose(responder))
                    .<Void>mapEmpty()
                    .recover(failure -> Future.failedFuture(
                            indeterminateFailure != null && Failures.hasCode(failure, ErrorCode.BUSY)
                                    ? indeterminateFailure
                                    : failure));
        }

        private Future<QueryHandle> startQuery() {
            readiness.requireReady();
            if (!admission.containsTemplate(submission)) {
                AtomicBoolean isOpen = new AtomicBoolean(true);
                call.addCloseListener(() -> isOpen.set(false));
                return call.adaptFuture(launcher.prepareQuery(request, submission.user(), isOpen::get))
                        .compose(prepared -> {
                            admission.addTemplate(submission, prepared);
                            return admitQuery();
                        });
            }
            return admitQuery();
        }

        private Future<QueryHandle> admitQuery() {
            if (admission.isAwaitingEstimate(submission) && call.mayRetry(AdmissionController.getEstimateTimeout())) {
                return call.awaitRetryInterval().compose(unused -> startQuery());
            }
            return call.adaptFuture(launcher.startQuery(
                            request, identity, admission.admitQuery(submission), reservation, previous))
                    .andThen(result -> {
                        if (result.failed() && Failures.hasCode(result.cause(), ErrorCode.UNAVAILABLE)) {
                            indeterminateFailure = result.cause();
                        }
                    });
        }
    }
}
