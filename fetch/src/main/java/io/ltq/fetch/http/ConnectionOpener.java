package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.GRACE_NANOS;
import static io.ltq.fetch.FetchTimes.LATE_NANOS;
import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;
import static io.ltq.fetch.FetchTimes.TICK_NANOS;
import static io.ltq.fetch.FetchTimes.TRANSIT_NANOS;
import static io.ltq.fetch.SendAuthority.MAX_SERVER_PAUSE_NANOS;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.ltq.fetch.http.congestion.ConnectPacer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One pool's connection attempts. An attempt that hangs is replaced and fails no request: each request compares its own fetch
 * timeout with {@link #measureSilenceNanos}. See journal/fetch-timeouts.md.
 *
 * <p>Times are on the running clock. Confined to its event loop.
 */
final class ConnectionOpener {
    private static final Logger LOG = LoggerFactory.getLogger(ConnectionOpener.class);

    /** An attempt has counted this many steps once TCP has connected. */
    private static final int TLS_STEP_NUMBER = 2;

    private final OriginPool pool;
    private final PodHttpClient client;
    private final OriginEvidence evidence;
    private final ConnectPacer pacer = new ConnectPacer();

    /** Excludes {@link #retainedAttempt}. */
    private int activeCount;
    /** The one replaced attempt that stays open, so that a server that needs longer than the replacement delay is reached. */
    private @Nullable Attempt retainedAttempt;

    /** The most steps that an attempt has completed since the last success. Repeating them is no progress. */
    private int maxStepCount;

    private long lastFailureNanos = -TRANSIT_NANOS;
    private long lastRefusalNanos = -LATE_NANOS;
    private long lastEstablishedNanos = -1;
    private long lastStartNanos = -1;

    ConnectionOpener(OriginPool pool, PodHttpClient client) {
        this.pool = pool;
        this.client = client;
        evidence = pool.evidence;
    }

    int getAttemptCount() {
        return activeCount + (retainedAttempt == null ? 0 : 1);
    }

    /** Starts attempts until {@code neededCount} are active, as far as pacing allows. Returns false if it must be retried. */
    boolean openConnections(int neededCount) {
        int acceptLimit = evidence.acceptQueue.getAttemptLimit(client.clock.getNanos());
        int limit =
                Math.min(acceptLimit, pacer.getAttemptLimit(pool.getEstablishedCount(), client.connectingPoolCount));
        for (int count = Math.min(neededCount, limit) - activeCount; count > 0 && pool.getWaitingCount() > 0; count--) {
            if (client.clock.getNanos() < lastFailureNanos + TICK_NANOS) {
                return false;
            }
            if (!tryStartAttempt()) {
                return false;
            }
        }
        return neededCount <= acceptLimit;
    }

    /** Starts one more attempt just before a silence can time out, since TCP may not have repeated a SYN since the path recovered. */
    void retestSilentOrigin() {
        long overdueNanos = evidence.getSilenceNanos(evidence, client.clock) - SILENCE_NANOS;
        if (overdueNanos >= 0
                && getAttemptCount() > 0
                && pool.getWaitingCount() > 0
                && lastStartNanos < client.clock.getDrainedNanos() - overdueNanos) {
            tryStartAttempt();
        }
    }

    /** Returns whether the node's connection limit has prevented an attempt in the last second, or is reached now. */
    boolean wasRecentlyRefused(long nowNanos) {
        return nowNanos - lastRefusalNanos < LATE_NANOS || client.isNearLimit();
    }

    /** Returns for how long attempts have made no progress while the origin has sent nothing, less the tolerated transit time. */
    long measureSilenceNanos(long nowNanos) {
        if (getAttemptCount() == 0) {
            return 0;
        }
        if (evidence.isSilenceExcused(nowNanos)) {
            evidence.expectReaction(nowNanos);
        }
        return Math.max(0, evidence.getSilenceNanos(evidence, client.clock) - TRANSIT_NANOS);
    }

    private boolean tryStartAttempt() {
        if (!client.tryReserveConnection(pool.getEstablishedCount() + getAttemptCount(), pool.getWaitingCount())) {
            lastRefusalNanos = client.clock.getNanos();
            return false;
        }
        lastStartNanos = client.clock.updateTime();
        // An attempt that begins soon after the previous one ended continues its silence.
        if (getAttemptCount() == 0 && lastStartNanos - lastFailureNanos >= TRANSIT_NANOS) {
            recordProgress(0, lastStartNanos);
        }
        addActiveCount(1);
        new Attempt(lastStartNanos).startConnecting();
        return true;
    }

    private void recordProgress(int stepCount, long nowNanos) {
        maxStepCount = stepCount;
        evidence.expectReaction(nowNanos);
    }

    private void addActiveCount(int difference) {
        client.connectingPoolCount += Integer.signum(activeCount + difference) - Integer.signum(activeCount);
        activeCount += difference;
    }

    /** Its steps are DNS, TCP, TLS and the HTTP/2 preface. */
    private final class Attempt {
        private final long startNanos;
        private final long initialStalledNanos = client.clock.getStalledNanos();
        private long stepStartNanos;
        private int stepCount;
        private boolean ended;
        /** Completing it exceptionally abandons the attempt. */
        private CompletableFuture<?> pendingStep = CompletableFuture.completedFuture(null);

        private @Nullable Future<?> timer;

        Attempt(long startNanos) {
            this.startNanos = startNanos;
            stepStartNanos = startNanos;
        }

        void startConnecting() {
            scheduleCheck(getReplacementDelayNanos(startNanos));
            CompletableFuture<Channel> channel = client.connector.openChannel(
                    pool.endpoint,
                    pool.http1Only ? TlsContexts.HTTP_1_ONLY : TlsContexts.HTTP_2_OR_1,
                    this::recordStep);
            pendingStep = channel;
            channel.thenCompose(this::startProtocol).whenComplete(this::endAttempt);
        }

        private void recordStep() {
            stepStartNanos = client.clock.updateTime();
            if (++stepCount > maxStepCount && !ended) {
                recordProgress(stepCount, stepStartNanos);
            }
        }

        private CompletableFuture<Connection> startProtocol(Channel channel) {
            Connection connection = pool.createConnection(channel);
            pendingStep = connection.readiness;
            recordStep();
            return connection.readiness.whenComplete((ready, error) -> {
                if (error != null) {
                    connection.closeConnection(Failure.CLOSED_BY_CLIENT);
                }
            });
        }

        private long getReplacementDelayNanos(long nowNanos) {
            if (!pool.origin.secure() && !pool.mayUseHttp2()) {
                return pacer.getReplacementDelayNanos();
            }
            // A busy server would have to accept the abandoned connection first, and then its replacement.
            boolean busy = evidence.isPathCongested(nowNanos)
                    || (lastEstablishedNanos > startNanos && evidence.isResponding(nowNanos));
            return busy ? GRACE_NANOS : SILENCE_NANOS;
        }

        private void scheduleCheck(long delayNanos) {
            timer = client.eventLoop.schedule(this::checkProgress, delayNanos, NANOSECONDS);
        }

        private void checkProgress() {
            long nowNanos = client.clock.updateTime();
            long remainingNanos = stepStartNanos + getReplacementDelayNanos(nowNanos) - nowNanos;
            if (remainingNanos > 0 && !client.isClosed()) {
                scheduleCheck(Math.min(remainingNanos, SILENCE_NANOS));
                return;
            }
            boolean acceptedOthers = lastEstablishedNanos >= startNanos;
            if (!acceptedOthers) {
                pacer.recordConnectTime(nowNanos - startNanos);
            }
            boolean needed = pool.getWaitingCount() > 0 && !acceptedOthers && !client.isClosed();
            if (needed && nowNanos - startNanos < MAX_SERVER_PAUSE_NANOS && tryRetainAttempt()) {
                scheduleCheck(TRANSIT_NANOS);
            } else {
                pendingStep.completeExceptionally(new TimeoutException());
            }
        }

        private boolean tryRetainAttempt() {
            if (retainedAttempt == null) {
                retainedAttempt = this;
                addActiveCount(-1);
                pool.requestDispatch();
            }
            return equals(retainedAttempt);
        }

        private void endAttempt(Connection connection, @Nullable Throwable error) {
            ended = true;
            if (timer != null) {
                timer.cancel(false);
            }
            if (equals(retainedAttempt)) {
                retainedAttempt = null;
            } else {
                addActiveCount(-1);
            }
            long nowNanos = client.clock.updateTime();
            if (error == null) {
                pacer.recordConnectTime(nowNanos - startNanos);
                evidence.recordRoundTrip(startNanos, nowNanos);
                lastEstablishedNanos = nowNanos;
                client.resources.connectionHistory.recordConnection(pool.rules.origin());
                recordProgress(0, nowNanos);
                pool.addConnection(connection);
            } else {
                client.resources.releaseConnection();
                handleError(requireNonNullElse(error.getCause(), error), nowNanos);
            }
            pool.requestDispatch();
            pool.removeIfUnused();
        }

        /** Returns whether the resolver or the server may have given up on this attempt because this process stalled. */
        private boolean isLateAfterStall(long nowNanos) {
            long stalledNanos = client.clock.getStalledNanos() - initialStalledNanos;
            return stalledNanos > 0 && nowNanos - startNanos + stalledNanos >= LATE_NANOS;
        }

        private void handleError(Throwable error, long nowNanos) {
            LOG.debug("Cannot connect to {}: {}", pool.rules.origin(), error.toString());
            client.resources.connectionHistory.recordFailure(pool.rules, error);
            // A host's own connection would reach the same process, which has accepted this one and hangs.
            boolean serverHangs = error instanceof TimeoutException && stepCount >= TLS_STEP_NUMBER;
            if (!serverHangs && pool.tryStopSharing()) {
                return;
            }
            if (error instanceof TimeoutException) {
                lastFailureNanos = nowNanos;
            } else if (error instanceof ChannelException
                    || isLateAfterStall(nowNanos)
                    || lastEstablishedNanos >= startNanos
                    || pool.getEstablishedCount() > 0) {
                // This process has no socket or was paused, or the server limits its connections.
                lastFailureNanos = nowNanos;
                pool.queue.allowReusedConnections();
            } else {
                long ageNanos = nowNanos - startNanos + client.clock.getStalledNanos() - initialStalledNanos;
                pool.queue.failExchanges(
                        error instanceof Connector.BlockedAddressException
                                ? new Failure(Failure.Kind.BLOCKED_ADDRESS, String.valueOf(error.getMessage()))
                                : new Failure(
                                        Failure.Kind.UNREACHABLE, 0, NetworkErrors.describeError(error), ageNanos));
            }
        }
    }
}
