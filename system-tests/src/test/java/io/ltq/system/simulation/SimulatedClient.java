package io.ltq.system.simulation;

import io.ltq.api.ErrorCode;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.cluster.membership.Simulation;
import io.ltq.engine.execution.EventCursor;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.server.admission.Submission;
import io.ltq.server.auth.Identity;
import io.ltq.server.directory.Failures;
import io.ltq.server.directory.QueryIntent;
import io.ltq.server.directory.QueryLocation;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Submits one query and reads its events. When a stream ends early or is silent, it resumes at a random node. */
final class SimulatedClient {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
    private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(2);

    private final ClusterSimulation cluster;
    private final Simulation simulation;
    private final QueryRecord record;
    private final Identity identity;

    SimulatedClient(ClusterSimulation cluster, QueryRecord record) {
        this.cluster = cluster;
        this.record = record;
        simulation = cluster.simulation;
        identity = record.user == null
                ? Identity.ANONYMOUS
                : new Identity(record.user, new PodCredential.Bearer(PodServer.createToken(record.user)));
    }

    void submitQuery() {
        QueryRequest request = record.query.createRequest(record.seedUrl);
        Submission submission = Submission.of(Objects.requireNonNullElse(record.user, record.seedUrl), request);
        SimulatedNode node = cluster.drawNode();
        Call call = new Call();
        node.startQuery(request, identity, submission)
                .thenAccept(query -> call.openStream(node, query))
                .exceptionally(call::handleFailure);
    }

    /** One HTTP call. */
    private final class Call {
        private long lastReceiptNanos = simulation.getNanos();
        private boolean closed;

        Call() {
            checkSilence();
        }

        void resumeQuery(SimulatedNode node, String queryId, boolean mayForward) {
            CompletableFuture.completedFuture(queryId)
                    .thenComposeAsync(
                            id -> node.directory.locateQuery(id, identity, new QueryIntent.Resume(null)),
                            node.apiThread)
                    .thenAccept(location -> {
                        if (location instanceof QueryLocation.Local local) {
                            openStream(node, local.query());
                        } else if (mayForward) {
                            resumeQuery(
                                    cluster.getNode(((QueryLocation.Remote) location)
                                            .member()
                                            .host()),
                                    queryId,
                                    false);
                        } else {
                            closeCall();
                        }
                    })
                    .exceptionally(this::handleFailure);
        }

        void openStream(SimulatedNode node, QueryHandle query) {
            readEvents(node, query, new EventCursor(query, record.rows.size()));
        }

        @Nullable
        Void handleFailure(Throwable failure) {
            if (record.id == null && Failures.hasCode(failure, ErrorCode.BUSY)) {
                record.refusedAsBusy = true;
            } else if (!Failures.hasCode(failure, ErrorCode.UNAVAILABLE)) {
                record.errors.add(failure);
            }
            closeCall();
            return null;
        }

        private void readEvents(SimulatedNode node, QueryHandle query, EventCursor cursor) {
            if (closed) {
                return;
            }
            lastReceiptNanos = simulation.getNanos();
            for (QueryEvent event = cursor.pollEvent(); event != null; event = cursor.pollEvent()) {
                recordEvent(event, query);
            }
            if (cursor.isExhausted()) {
                closeCall();
            } else {
                node.apiThread.schedule(
                        () -> readEvents(node, query, cursor), POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
            }
        }

        private void recordEvent(QueryEvent event, QueryHandle query) {
            if (event instanceof QueryEvent.Accepted accepted) {
                record.id = accepted.id();
            } else if (event instanceof QueryEvent.Row row) {
                record.rows.add(row);
            } else if (event instanceof QueryEvent.End || event instanceof QueryEvent.Failure) {
                record.terminalEvent = event;
                record.endedNanos = simulation.getNanos();
            }
            if (event instanceof QueryEvent.End) {
                query.iterateManifest().forEachRemaining(record.manifest::add);
            }
        }

        private void checkSilence() {
            Duration remaining = SILENCE_TIMEOUT.minusNanos(simulation.getNanos() - lastReceiptNanos);
            if (remaining.isZero()) {
                closeCall();
            } else {
                simulation.schedule(remaining, this::checkSilence);
            }
        }

        private void closeCall() {
            String queryId = record.id;
            if (!closed && queryId != null && record.isRunning()) {
                simulation.schedule(POLL_INTERVAL, () -> new Call().resumeQuery(cluster.drawNode(), queryId, true));
            }
            closed = true;
        }
    }
}
