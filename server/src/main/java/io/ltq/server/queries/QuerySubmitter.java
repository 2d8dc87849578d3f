package io.ltq.server.queries;

import io.ltq.api.QueryRequest;
import io.ltq.cluster.Member;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.server.admission.AdmissionController;
import io.ltq.server.admission.Submission;
import io.ltq.server.auth.Identity;
import io.ltq.server.directory.IdReservation;
import io.ltq.server.directory.QueryLauncher;
import io.ltq.server.directory.Readiness;
import io.ltq.server.http.ApiCall;
import io.ltq.server.http.Forwarder;
import io.vertx.core.Future;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;

/** Runs a new query on a much less loaded node, else on this one if it has room, else answers {@code busy}. Thread-safe. */
public final class QuerySubmitter {
    /** Covers a late lease renewal or the replacement of a ledger. */
    private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(1);

    private final Readiness readiness;
    private final AdmissionController admission;
    private final QueryLauncher launcher;
    private final Forwarder forwarder;

    public QuerySubmitter(
            Readiness readiness, AdmissionController admission, QueryLauncher launcher, Forwarder forwarder) {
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
        Submission submission =
                Submission.of(Objects.requireNonNullElseGet(identity.user(), call::getClientAddress), request);
        Supplier<Future<?>> localSubmission = () -> call.retryWhileUnavailable(
                readiness.isOutOfService() ? Duration.ZERO : READINESS_TIMEOUT,
                () -> startQuery(call, identity, request, reservation, submission)
                        .compose(responder));
        Member peer = call.isForwarded() ? null : admission.findLessLoadedPeer(submission);
        if (peer == null) {
            return localSubmission.get();
        }
        return forwarder
                .forwardCall(call, peer, headerTimeout)
                .recover(failure ->
                        call.isUnanswered() ? localSubmission.get().mapEmpty() : Future.failedFuture(failure));
    }

    private Future<QueryHandle> startQuery(
            ApiCall call, Identity identity, QueryRequest request, IdReservation reservation, Submission submission) {
        readiness.requireReady();
        if (!admission.containsTemplate(submission)) {
            AtomicBoolean isOpen = new AtomicBoolean(true);
            call.addCloseListener(() -> isOpen.set(false));
            return call.adaptFuture(launcher.prepareQuery(request, submission.user(), isOpen::get))
                    .compose(prepared -> {
                        admission.addTemplate(submission, prepared);
                        return admitQuery(call, identity, request, reservation, submission);
                    });
        }
        return admitQuery(call, identity, request, reservation, submission);
    }

    private Future<QueryHandle> admitQuery(
            ApiCall call, Identity identity, QueryRequest request, IdReservation reservation, Submission submission) {
        if (admission.isAwaitingEstimate(submission) && call.mayRetry(AdmissionController.getEstimateTimeout())) {
            return call.awaitRetryInterval()
                    .compose(unused -> startQuery(call, identity, request, reservation, submission));
        }
        return call.adaptFuture(launcher.startQuery(request, identity, admission.admitQuery(submission), reservation));
    }
}
