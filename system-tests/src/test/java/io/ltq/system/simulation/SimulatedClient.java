package io.ltq.system.simulation;

import io.ltq.api.ErrorCode;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.cluster.Member;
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

/** Submits one query and reads its events. When a stream ends early or is silent, it resumes at another node. */
final class SimulatedClient {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    final QueryRecord record;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final Duration silenceTimeout;
    private final Identity identity;
    private @Nullable Call currentCall;
    private @Nullable SimulatedNode lastStreamNode;

    SimulatedClient(SimulatedCluster cluster, QueryRecord record, Duration silenceTimeout) {
        this.silenceTimeout = silenceTimeout;
        this.cluster = cluster;
        this.record = record;
        simulation = cluster.simulation;
        identity = record.user == null
                ? Identity.ANONYMOUS
                : new Identity(record.user, new PodCredential.Bearer(PodServer.createToken(record.user)));
    }

    void submitQuery() {
        QueryRequest request = record.request;
        Submission submission = Submission.of(Objects.requireNonNullElse(record.user, request.query()), request);
        SimulatedNode node = cluster.drawNode();
        Call call = new Call();
        node.startQuery(request, identity, submission)
                .thenAccept(query -> call.openStream(node, query))
                .exceptionally(call::handleFailure);
    }

    boolean isReadingFrom(SimulatedNode node) {
        return node.equals(lastStreamNode);
    }

    /** Ends the current call at once, as the kernel of a killed node does. */
    void resetConnection() {
        Objects.requireNonNull(currentCall).closeCall();
    }

    private SimulatedNode drawOtherNode() {
        SimulatedNode node = cluster.drawNode();
        return node.equals(lastStreamNode) ? drawOtherNode() : node;
    }

    /** One HTTP call. */
    private final class Call {
        private long lastReceiptNanos = simulation.getNanos();
        private boolean opened;
        private boolean closed;

        Call() {
            currentCall = this;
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
                            Member writer = ((QueryLocation.Remote) location).member();
                            resumeQuery(cluster.getNode(writer.host()), queryId, false);
                            checkForwarding(node, writer);
                        } else {
                            closeCall();
                        }
                    })
                    .exceptionally(this::handleFailure);
        }

        void openStream(SimulatedNode node, QueryHandle query) {
            opened = true;
            lastStreamNode = node;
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

        /** As in the API, a forwarded call without a response ends when the writer is removed. */
        private void checkForwarding(SimulatedNode node, Member writer) {
            if (closed || opened) {
                return;
            }
            if (node.membership.getMembers().contains(writer)) {
                node.apiThread.schedule(
                        () -> checkForwarding(node, writer), POLL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
            } else {
                closeCall();
            }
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
                record.rowNanos.add(simulation.getNanos());
            } else if (event instanceof QueryEvent.End || event instanceof QueryEvent.Failure) {
                record.terminalEvent = event;
                record.endedNanos = simulation.getNanos();
            }
            if (event instanceof QueryEvent.End) {
                query.iterateManifest().forEachRemaining(record.manifest::add);
            }
        }

        private void checkSilence() {
            Duration remaining = silenceTimeout.minusNanos(simulation.getNanos() - lastReceiptNanos);
            if (remaining.isZero()) {
                closeCall();
            } else {
                simulation.schedule(remaining, this::checkSilence);
            }
        }

        private void closeCall() {
            String queryId = record.id;
            if (!closed && queryId != null && record.isRunning()) {
                simulation.schedule(POLL_INTERVAL, () -> new Call().resumeQuery(drawOtherNode(), queryId, true));
            }
            closed = true;
        }
    }
}
