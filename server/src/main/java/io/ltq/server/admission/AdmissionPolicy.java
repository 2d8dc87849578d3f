package io.ltq.server.admission;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.ltq.server.admission.LoadReport.Load;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether and where to accept a query, from samples alone: it has no clock, thread or I/O. Thread-safe.
 *
 * <p>A running query has the work in flight that it is still expected to cause. The part of the {@link WorkWindow} that
 * the cluster's work leaves unused refills each node's token bucket, and a new query takes its expected work from that
 * bucket. A slower cluster keeps work in flight for longer, so the accepted rate follows the capacity with no estimate
 * of it.
 *
 * <p>A <em>background</em> query competes with all work, and a foreground query only with foreground work. Queries that
 * could displace many others are background: the very large ones, those of a user who has much running, and those of a
 * new template. So is a batch query, which also leaves a part of the bucket to those.
 */
final class AdmissionPolicy {
    /** About how long a document of a homepage stays in flight, which converts between the window and a rate. */
    static final double FLIGHT_SECONDS = 1.5;

    /** The time in which a bucket receives the unused window. It exceeds the age of reports, so the rate is stable. */
    static final double REFILL_SECONDS = 0.5;

    /** The standing delay at which a node refuses whatever its bucket holds. */
    static final double MAX_DELAY_SECONDS = 0.3;

    /** The bucket of a single node, in windows. The arrivals at many nodes vary less in sum, so each needs less. */
    private static final double SINGLE_NODE_BURST = 1.5;

    private static final double MIN_BURST = 0.4;
    private static final double SATURATED_UTILIZATION = 0.9;
    private static final double MAX_MEMORY_UTILIZATION = 0.9;
    private static final double MAX_BACKGROUND_MEMORY_UTILIZATION = 0.5;

    /** With this share of its queries {@link Ticket#isOverdue overdue}, a node accepts no more. */
    private static final double MAX_OVERDUE_SHARE = 0.25;

    /** A forwarded stream costs CPU and depends on two nodes, so a peer's pressure must be lower by this much. */
    private static final double FORWARDING_MARGIN = 0.6;

    /** Reports are slightly old and all nodes read the same ones, so the best of all peers would be flooded. */
    private static final int SAMPLED_PEER_COUNT = 4;

    /** The share of the window from which a user's further queries are background. */
    private static final double USER_SHARE = 0.05;

    /** From this pressure on, the rest of the background bucket is kept for interactive queries. */
    private static final double MAX_BATCH_PRESSURE = 0.1;

    /** Accepted queries of any size must end, also while others fill the window. */
    private static final double MIN_THROTTLED_SHARE = 0.1;

    /** Bounds, in windows, the work that no bucket has paced: of takeovers, and of underestimated or very large queries. */
    private static final double MAX_BACKLOG_WINDOWS = 7;

    /** Compute-bound queries wait for no pod, so each second of their backlog is a second of their latency. */
    private static final double MAX_COMPUTATION_SECONDS_PER_LOOP = 0.4;

    private static final double MAX_COMPUTATION_SHARE = 0.9;

    /** The second query keeps a loop busy between the end of the first and the start of the next. */
    private static final int MAX_COMPUTING_QUERIES_PER_LOOP = 2;

    /** From here on, a query of a new template is refused too, since it may be one more of these. */
    private static final int MAX_COMPUTING_QUERIES_PER_LOOP_FOR_NEW_TEMPLATE = 4;

    /** A node has a query loop per two cores, so it can bear this many even if they prove compute-bound. */
    private static final int UNOBSERVED_QUERIES_PER_CORE = 1;

    private static final int MAX_TEMPLATE_COUNT = 10_000;

    /** The token bucket of one priority. */
    private final class Bucket {
        private final boolean isBackground;
        private double takenWork;
        private boolean isStalled;

        private Bucket(boolean isBackground) {
            this.isBackground = isBackground;
        }

        private void refillTokens(double seconds) {
            double speed = getRelativeSpeed();
            double unusedWork = Math.max(
                    0, window.getUsableSize() - cluster.getLoad(isBackground).work());
            takenWork = Math.max(
                    0,
                    Math.min(takenWork, 2 * getBurstWork())
                            - Math.min(2, speed * speed) * unusedWork * seconds / REFILL_SECONDS);
        }

        private void checkProgress() {
            long overdueCount = inFlight.getTickets().stream()
                    .filter(ticket -> ticket.isOverdue() && (isBackground || !ticket.isBackground))
                    .count();
            isStalled = overdueCount - sample.poolDelayedQueryCount()
                    > Math.max(
                            coreCount, MAX_OVERDUE_SHARE * inFlight.getTickets().size());
        }

        /** Covers the costs that work does not predict. */
        private boolean isOverloaded() {
            double memoryLimit = isBackground ? MAX_BACKGROUND_MEMORY_UTILIZATION : MAX_MEMORY_UTILIZATION;
            return isStalled
                    || sample.delaySeconds() >= MAX_DELAY_SECONDS
                    || sample.memoryUtilization() >= memoryLimit
                    || (isBackground && sample.hasPoolBacklog())
                    || isBacklog(inFlight.getCompetingWork(isBackground));
        }

        private double getPressure() {
            return isOverloaded() ? 1 : getUsedBurst();
        }

        private double getUsedBurst() {
            return Math.min(1, takenWork / getBurstWork() / Math.min(1, getRelativeSpeed()));
        }

        private @Nullable Refusal findRefusal() {
            if (getPressure() < 1 || isIdle()) {
                return null;
            }
            if (isBackground) {
                return Refusal.NO_SPARE_CAPACITY;
            }
            return isOverloaded() ? Refusal.NODE_OVERLOADED : Refusal.CAPACITY;
        }
    }

    private final int coreCount;
    private final int queryLoopCount;
    private final WorkWindow window;
    private final WorkInFlight inFlight = new WorkInFlight();
    private final Bucket foreground = new Bucket(false);
    private final Bucket background = new Bucket(true);
    private final Cache<Integer, QueryTemplate> templates = Caffeine.newBuilder()
            .maximumSize(MAX_TEMPLATE_COUNT)
            .executor(Runnable::run)
            .build();
    private final MovingAverage utilization = new MovingAverage(FLIGHT_SECONDS, 0);
    private final MovingAverage throttledRate = new MovingAverage(FLIGHT_SECONDS, 0);
    private double intervalThrottledWork;
    private final MovingAverage finishedRate = new MovingAverage(FLIGHT_SECONDS, 0);
    private double intervalFinishedWork;
    private final LastingDelay lastingDelay = new LastingDelay();

    /** A leaky bucket of the computation admitted per query loop. */
    private double computationSeconds;

    private ComputationLoad computation = ComputationLoad.NONE;

    /** The one query of a new template that is foreground, so that the template is measured at any load. */
    private @Nullable Ticket probe;

    private LoadSample sample = new LoadSample(0, 0, 0, 0, 0, 0, false, 0);
    private int nodeCount = 1;
    private double secondsSincePeerLoss = Ticket.MAX_FAILOVER_SECONDS;

    /** The mean rate that the peers leave unused while the cluster has no foreground work, else 0. */
    private double idlePeerRate;

    private LoadReport cluster = new LoadReport(0, 0, 0, 0, 0, 0, Load.NONE, Load.NONE);

    AdmissionPolicy(int coreCount, int queryLoopCount, double maxUtilization) {
        this.coreCount = coreCount;
        this.queryLoopCount = queryLoopCount;
        window = new WorkWindow(coreCount, maxUtilization);
    }

    synchronized boolean containsTemplate(Submission submission) {
        return templates.getIfPresent(submission.templateHash()) != null;
    }

    synchronized void addTemplate(Submission submission, QueryTemplate template) {
        templates.asMap().putIfAbsent(submission.templateHash(), template);
    }

    /**
     * Returns whether a query must wait until the running instances of its template have shown their size. Those that
     * wait for a slow pod do not count, so a hanging pod limits the template's rate but does not block it.
     */
    synchronized boolean isAwaitingEstimate(Submission submission) {
        QueryTemplate template = getTemplate(submission);
        return !template.hasSafeEstimate() && countActiveQueries(template) >= UNOBSERVED_QUERIES_PER_CORE * coreCount;
    }

    /** Returns why any new query is refused, or null if one might run here or, if {@code mayForward}, at a peer. */
    synchronized @Nullable Refusal findGeneralRefusal(boolean mayForward) {
        return mayForward && mayPeerHaveRoom(false) ? null : foreground.findRefusal();
    }

    /** Returns why {@code submission} would be refused here, or null. */
    synchronized @Nullable Refusal findRefusal(Submission submission) {
        return findRefusal(createTicket(submission));
    }

    /** Returns the one of {@code peers} that should run {@code submission} instead of this node, or null. */
    synchronized <P> @Nullable P selectPeer(
            Submission submission, List<P> peers, Function<P, LoadReport> reports, RandomGenerator random) {
        Ticket ticket = createTicket(submission);
        if (!mayPeerHaveRoom(ticket.isBackground)) {
            return null;
        }
        double lowestPressure = (findRefusal(ticket) == null ? getBucket(ticket).getPressure() : 1) - FORWARDING_MARGIN;
        P selected = null;
        int firstIndex = random.nextInt(Math.max(1, peers.size()));
        for (int offset = 0; offset < Math.min(SAMPLED_PEER_COUNT, peers.size()); offset++) {
            P peer = peers.get((firstIndex + offset) % peers.size());
            double pressure = reports.apply(peer).getLoad(ticket.isBackground).pressure();
            if (pressure < lowestPressure) {
                lowestPressure = pressure;
                selected = peer;
            }
        }
        return selected;
    }

    /** Returns whether a takeover may start now. Takeovers need no tokens, so they displace new queries. */
    synchronized boolean hasRoomForTakeover() {
        return !foreground.isStalled && !isBacklog(inFlight.getCompetingWork(true));
    }

    /** Admits a query whatever the load. */
    synchronized Ticket admitQuery(Submission submission) {
        Ticket ticket = createTicket(submission);
        if (!ticket.isBackground) {
            foreground.takenWork += (double) ticket.getExpectedWork();
            probe = ticket.template.isNew() ? ticket : probe;
        }
        background.takenWork += ticket.isVeryLarge() ? 0 : (double) ticket.getExpectedWork();
        computationSeconds += ticket.expectedCost.computationSeconds() / queryLoopCount;
        addTemplate(submission, ticket.template);
        inFlight.addTicket(ticket);
        return ticket;
    }

    synchronized void recordUsage(Ticket ticket, QueryUsage usage) {
        double finishedWork = Math.max(0, usage.getDoneWork() - ticket.usage.getDoneWork());
        intervalFinishedWork += finishedWork;
        intervalThrottledWork += ticket.isVeryLarge() ? finishedWork : 0;
        double chargedSeconds = Math.max(ticket.expectedCost.computationSeconds(), ticket.usage.computationSeconds());
        computationSeconds += Math.max(0, usage.computationSeconds() - chargedSeconds) / queryLoopCount;
        inFlight.removeTicket(ticket);
        ticket.recordUsage(usage);
        inFlight.addTicket(ticket);
    }

    /** Ends the use of {@code ticket}; {@code truncated} is true for a query that stopped early. */
    synchronized void releaseTicket(Ticket ticket, boolean truncated) {
        inFlight.removeTicket(ticket);
        ticket.template.recordStoppedQuery(ticket.submission.user(), ticket.usage, truncated);
        probe = ticket.equals(probe) ? null : probe;
        if (isIdle()) {
            computationSeconds = 0;
            computation = ComputationLoad.NONE;
        }
    }

    synchronized void recordSample(LoadSample newSample, List<LoadReport> peerReports) {
        sample = newSample;
        double seconds = sample.intervalSeconds();
        utilization.addSample(sample.utilization(), seconds);
        throttledRate.addSample(intervalThrottledWork / seconds, seconds);
        intervalThrottledWork = 0;
        finishedRate.addSample(intervalFinishedWork / seconds, seconds);
        intervalFinishedWork = 0;
        lastingDelay.recordSample(seconds, sample.ownerDelaySeconds());
        recordComputation();
        boolean isSaturated =
                sample.utilization() >= SATURATED_UTILIZATION || sample.delaySeconds() >= getTargetDelaySeconds();
        secondsSincePeerLoss = peerReports.size() < nodeCount - 1 ? 0 : secondsSincePeerLoss + seconds;
        for (Ticket ticket : inFlight.getTickets()) {
            ticket.ageSeconds += seconds;
            ticket.failoverSeconds += secondsSincePeerLoss < Ticket.MAX_FAILOVER_SECONDS ? seconds : 0;
            ticket.unsaturatedSeconds += isSaturated ? 0 : seconds;
        }
        List<LoadReport> reports =
                Stream.concat(Stream.of(createReport()), peerReports.stream()).toList();
        nodeCount = reports.size();
        cluster = LoadReport.average(reports);
        idlePeerRate = peerReports.isEmpty() || cluster.foreground().work() > 0
                ? 0
                : Math.max(
                        0,
                        getWindowRate()
                                - LoadReport.average(peerReports).background().work() / FLIGHT_SECONDS);
        window.recordLoad(
                seconds,
                cluster,
                reports.stream()
                        .mapToDouble(LoadReport::lastingDelaySeconds)
                        .max()
                        .orElseThrow());
        for (Bucket bucket : List.of(foreground, background)) {
            bucket.refillTokens(seconds);
            bucket.checkProgress();
        }
    }

    synchronized LoadReport createReport() {
        double throttledWork = Math.max(0, throttledRate.getMean()) * FLIGHT_SECONDS;
        return new LoadReport(
                (float) Math.min(1, Math.max(0, utilization.getMean())),
                (float) sample.delaySeconds(),
                (float) lastingDelay.getSeconds(),
                (float) finishedRate.getMean(),
                (float) window.getSize(),
                (float) background.getUsedBurst(),
                new Load((float) inFlight.getCompetingWork(false), (float) foreground.getPressure()),
                new Load((float) (throttledWork + (double) inFlight.getCompetingWork(true)), (float)
                        background.getPressure()));
    }

    /** Returns the mean of the latest reports of all ready nodes. */
    synchronized LoadReport getClusterReport() {
        return cluster;
    }

    synchronized double getTargetDelaySeconds() {
        return window.getTargetDelaySeconds();
    }

    synchronized boolean isIdle() {
        return inFlight.getTickets().isEmpty();
    }

    /** Returns the documents per second at which this node admits homepages under overload. */
    synchronized double getWindowRate() {
        return window.getSize() / (FLIGHT_SECONDS + REFILL_SECONDS);
    }

    /** Returns the documents per second that are left for this node's very large queries, whose fetches all nodes share. */
    synchronized double getSpareRate() {
        double unusedRate = getWindowRate() + idlePeerRate - (double) inFlight.getCompetingWork(true) / FLIGHT_SECONDS;
        return Math.max(MIN_THROTTLED_SHARE * getWindowRate(), unusedRate * window.getHeadroom());
    }

    /** The bucket forgets a large backlog only once no running query is expected to compute it. */
    private void recordComputation() {
        double remainingSeconds = inFlight.getTickets().stream()
                .mapToDouble(Ticket::getRemainingComputationSeconds)
                .sum();
        double maxSeconds = Math.max(2 * MAX_COMPUTATION_SECONDS_PER_LOOP, remainingSeconds / queryLoopCount);
        computationSeconds = Math.max(
                0, Math.min(computationSeconds, maxSeconds) - MAX_COMPUTATION_SHARE * sample.intervalSeconds());
        computation = ComputationLoad.measureTickets(inFlight.getTickets(), sample, queryLoopCount);
    }

    private Ticket createTicket(Submission submission) {
        Ticket ticket = new Ticket(submission, getTemplate(submission));
        ticket.isBackground = submission.isBatch()
                || ticket.isVeryLarge()
                || (double) inFlight.getUserWork(submission.user()) > USER_SHARE * window.getSize()
                || (ticket.template.isNew() && probe != null);
        return ticket;
    }

    private @Nullable Refusal findRefusal(Ticket ticket) {
        if (exceedsComputationLimit(ticket)) {
            return Refusal.COMPUTATION;
        }
        if (ticket.isBackground
                && isBacklog(inFlight.getVeryLargeWork())
                && (ticket.isVeryLarge() || ticket.template.isNew())) {
            return Refusal.NO_SPARE_CAPACITY;
        }
        if (ticket.submission.isBatch() && !hasRoomForBatch()) {
            return Refusal.NO_SPARE_CAPACITY;
        }
        return getBucket(ticket).findRefusal();
    }

    /** A standing queue shrinks the window, and with it the foreground's bucket, so batch queries stop at half of its target. */
    private boolean hasRoomForBatch() {
        return isIdle()
                || (background.getPressure() < MAX_BATCH_PRESSURE
                        && cluster.delaySeconds() < getTargetDelaySeconds() - WorkWindow.TARGET_DELAY_SECONDS / 2);
    }

    private boolean exceedsComputationLimit(Ticket ticket) {
        if (ticket.isComputeBound()) {
            return computationSeconds >= MAX_COMPUTATION_SECONDS_PER_LOOP
                    || computation.isContended(MAX_COMPUTING_QUERIES_PER_LOOP)
                    || computation.awaitsParsers()
                    || (ticket.template.isComputationAssumed(ticket.submission.user())
                            && countActiveQueries(ticket.template) >= MAX_COMPUTING_QUERIES_PER_LOOP * queryLoopCount);
        }
        if (computation.isContended(MAX_COMPUTING_QUERIES_PER_LOOP) && hasComputingInstances(ticket)) {
            return true;
        }
        return ticket.isBackground
                && ticket.template.isNew()
                && computation.isContended(MAX_COMPUTING_QUERIES_PER_LOOP_FOR_NEW_TEMPLATE);
    }

    /**
     * Returns whether running queries of the template contradict its estimate, which changes only when they end. They
     * must be of the same user or of several, so that one user cannot have the others refused.
     */
    private boolean hasComputingInstances(Ticket ticket) {
        Set<String> users = inFlight.getTickets().stream()
                .filter(other -> other.template.equals(ticket.template)
                        && other.usage.computationSeconds() > 0
                        && !other.isAwaitingPod())
                .map(other -> other.submission.user())
                .collect(Collectors.toSet());
        return users.contains(ticket.submission.user())
                || users.size() >= MAX_COMPUTING_QUERIES_PER_LOOP * queryLoopCount;
    }

    private int countActiveQueries(QueryTemplate template) {
        return (int) inFlight.getTickets().stream()
                .filter(ticket -> ticket.template.equals(template) && !ticket.isAwaitingPod())
                .count();
    }

    /** While the cluster as a whole is full, a peer's room is gone before its report arrives. */
    private boolean mayPeerHaveRoom(boolean isBackground) {
        return nodeCount > 1 && cluster.getLoad(isBackground).pressure() < FORWARDING_MARGIN;
    }

    private Bucket getBucket(Ticket ticket) {
        return ticket.isBackground ? background : foreground;
    }

    /** A node whose queues are longer than the others' gets fewer tokens, so its new queries move to peers. */
    private double getRelativeSpeed() {
        return (WorkWindow.TARGET_DELAY_SECONDS + cluster.delaySeconds())
                / (WorkWindow.TARGET_DELAY_SECONDS + sample.delaySeconds());
    }

    private double getBurstWork() {
        return window.getSize() * Math.max(MIN_BURST, SINGLE_NODE_BURST / Math.sqrt(nodeCount));
    }

    private boolean isBacklog(long work) {
        return (double) work >= MAX_BACKLOG_WINDOWS * window.getSize();
    }

    /** Stores no template, since that would keep {@link #addTemplate} from giving a better first estimate. */
    private QueryTemplate getTemplate(Submission submission) {
        return Objects.requireNonNullElseGet(
                templates.getIfPresent(submission.templateHash()), () -> new QueryTemplate(1, 1));
    }
}
