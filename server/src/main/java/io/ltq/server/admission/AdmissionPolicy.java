package io.ltq.server.admission;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether to accept a query, from samples alone: it has no clock, thread or I/O. Thread-safe.
 *
 * <p>An accepted query costs nothing at first and thousands of documents a second later, so measured load cannot stop
 * a burst. Admission therefore charges the expected work of the query's template to the {@link WorkBacklog}, and
 * corrects the charge later. The backlog drains at the limit of the {@link RateController}, and a query is refused
 * while it fills the bucket. The constants come from the simulations in journal/admission.md.
 */
final class AdmissionPolicy {
    /** The bucket of a single node, in seconds of its rate limit. Nodes pool their buckets, so each needs less. */
    private static final double SINGLE_NODE_BUCKET_SECONDS = 3;

    private static final double MIN_BUCKET_SECONDS = 0.9;

    /** Keeps the low rate limit of a cold JVM from refusing a few simultaneous queries. */
    private static final double MIN_BUCKET_DOCUMENTS_PER_SECOND = 30_000;

    /** The buckets act as one, so their mean fills this far only if the whole cluster exceeds its limit. */
    private static final double SATURATED_PRESSURE = 0.6;

    /** Accepted queries of any size must end, also while others use the whole rate limit. */
    private static final double MIN_SPARE_SHARE = 0.1;

    /** Throttled queries fill the rate limit up to this share. At the full limit, the others have no latency margin. */
    private static final double MAX_FILLED_SHARE = 0.8;

    /** The remaining work of very large queries, in seconds of the rate limit, from which further ones are refused. */
    private static final double MAX_THROTTLED_SECONDS = 10;

    private static final double AVERAGING_SECONDS = 0.5;
    private static final double MAX_DELAY_SECONDS = 0.3;
    private static final double MAX_MEMORY_UTILIZATION = 0.9;
    private static final double MAX_LOW_PRIORITY_MEMORY_UTILIZATION = 0.5;
    private static final int UNOBSERVED_QUERIES_PER_CORE = 2;
    private static final int MAX_TEMPLATE_COUNT = 10_000;

    /** The work of recent takeovers, in seconds of the rate limit, from which further ones wait. */
    private static final double MAX_TAKEOVER_SECONDS = 5;

    private final int coreCount;
    private final AdmissionTargets targets;
    private final RunningQueries running;
    private final RateController rateController;
    private final WorkBacklog backlog = new WorkBacklog();
    private final ComputationBacklog computation;
    private final Cache<Integer, QueryTemplate> templates = Caffeine.newBuilder()
            .maximumSize(MAX_TEMPLATE_COUNT)
            .executor(Runnable::run)
            .build();
    private final RateMeter workRate = new RateMeter(AVERAGING_SECONDS);
    private final RateMeter unthrottledWorkRate = new RateMeter(AVERAGING_SECONDS);
    private final MovingAverage utilization = new MovingAverage(AVERAGING_SECONDS, 0);
    private final DelayFilter delay;
    private double memoryUtilization;
    private ClusterLoad cluster = new ClusterLoad(new LoadReport(0, 0, 0, 0, 0), List.of());

    AdmissionPolicy(int coreCount, AdmissionTargets targets) {
        this.coreCount = coreCount;
        this.targets = targets;
        delay = new DelayFilter(targets.getDelaySeconds());
        running = new RunningQueries(coreCount);
        computation = new ComputationBacklog(EventLoops.countQueryLoops(coreCount), targets.utilization());
        rateController = new RateController(coreCount, targets);
    }

    synchronized boolean containsTemplate(Submission submission) {
        return templates.getIfPresent(submission.templateHash()) != null;
    }

    synchronized void addTemplate(Submission submission, QueryTemplate template) {
        templates.asMap().putIfAbsent(submission.templateHash(), template);
    }

    /** Returns whether a query must wait until the running instances of its template have shown their size. */
    synchronized boolean isAwaitingEstimate(Submission submission) {
        return getTemplate(submission).countUnobservedQueries() >= UNOBSERVED_QUERIES_PER_CORE * coreCount;
    }

    synchronized Priority getPriority(Submission submission) {
        QueryTemplate template = getTemplate(submission);
        return running.isNewTemplateBurst(template)
                ? Priority.LOW
                : backlog.getPriority(
                        submission.user(), template.predictCost(submission).getWork());
    }

    /** Returns whether {@code submission} would be accepted now. */
    synchronized boolean hasRoom(Submission submission) {
        Priority priority = getPriority(submission);
        QueryCost cost = getTemplate(submission).predictCost(submission);
        return hasRoom(priority)
                && computation.hasRoom(priority, cost.computationSeconds())
                && (!cost.isVeryLarge() || running.computeVeryLargeWork() < MAX_THROTTLED_SECONDS * getBurstRate());
    }

    /** Returns whether a query of {@code priority} would be accepted now. */
    synchronized boolean hasRoom(Priority priority) {
        // Queries that each have a core to themselves do not delay each other, whatever the rate limit is.
        boolean hasIdleCore = priority == Priority.NORMAL && running.getCount() < coreCount;
        return hasIdleCore ? !lacksResources(priority) : getPressure(priority) < 1;
    }

    /** Returns whether the nodes together use the whole rate limit, so that forwarding would only move a refusal. */
    synchronized boolean isClusterSaturated(Priority priority) {
        return cluster.computeMean(report -> Math.min(1, report.getPressure(priority))) > SATURATED_PRESSURE;
    }

    /** Returns a ticket, or null if the query is refused. */
    synchronized @Nullable Ticket tryAdmitQuery(Submission submission) {
        return hasRoom(submission) ? admitQuery(submission) : null;
    }

    /** Returns whether a takeover may start now. Takeovers ignore the backlog, so they displace new queries. */
    synchronized boolean hasRoomForTakeover() {
        return !running.isAccumulating(Priority.NORMAL)
                && running.computeTakeoverWork() < MAX_TAKEOVER_SECONDS * getBurstRate();
    }

    synchronized Ticket admitResumedQuery(Submission submission) {
        Ticket ticket = admitQuery(submission);
        ticket.isResumed = true;
        return ticket;
    }

    /** Admits a query whatever the load. */
    synchronized Ticket admitQuery(Submission submission) {
        QueryTemplate template = getTemplate(submission);
        Ticket ticket = new Ticket(submission, getPriority(submission), template, running.isNewTemplateBurst(template));
        template.recordStartedQuery();
        running.addTicket(ticket);
        workRate.addWork(QueryCost.OVERHEAD_WORK);
        recordUsage(ticket, QueryUsage.NONE);
        return ticket;
    }

    synchronized void recordUsage(Ticket ticket, QueryUsage usage) {
        double work =
                Math.max(0, usage.getCost().getWork() - ticket.usage.getCost().getWork());
        workRate.addWork(work);
        unthrottledWorkRate.addWork(ticket.isThrottled(usage.getUrlCount()) ? 0 : work);
        computation.recordBusyTime(usage.cpuNanos() - ticket.usage.cpuNanos());
        setCharge(ticket, ticket.recordUsage(usage));
    }

    /** Ends the use of {@code ticket}; {@code truncated} is true for a query that stopped early. */
    synchronized void releaseTicket(Ticket ticket, boolean truncated) {
        ticket.template.recordStoppedQuery(ticket.submission, ticket.usage, truncated);
        setCharge(ticket, ticket.usage.getCost());
        running.removeTicket(ticket);
        if (isIdle()) {
            // All admitted work is done, however low the rate limit is.
            backlog.clear();
            computation.clear();
        }
    }

    synchronized void recordSample(LoadSample sample, List<LoadReport> peerReports) {
        double intervalSeconds = sample.intervalSeconds();
        workRate.finishInterval(intervalSeconds);
        unthrottledWorkRate.finishInterval(intervalSeconds);
        utilization.addSample(sample.utilization(), intervalSeconds);
        memoryUtilization = sample.memoryUtilization();
        delay.addSample(sample.delaySeconds());
        boolean isSaturated = utilization.getMean() >= targets.utilization()
                || delay.getDelaySeconds() >= targets.getToleratedDelaySeconds();
        running.advanceClock(intervalSeconds, isSaturated);
        computation.advanceClock(intervalSeconds, running.getTickets());
        cluster = new ClusterLoad(createReport(), peerReports);
        rateController.recordLoad(intervalSeconds, cluster);
        for (Priority priority : Priority.values()) {
            backlog.drainWork(priority, getRateLimit() * cluster.computeRateShare(priority) * intervalSeconds);
        }
    }

    synchronized LoadReport createReport() {
        return new LoadReport(
                (float) Math.max(0, utilization.getMean()),
                (float) getPressure(Priority.NORMAL),
                (float) getPressure(Priority.LOW),
                (float) delay.getDelaySeconds(),
                (float) workRate.getRate());
    }

    synchronized void recordPoolLoad(PoolLoad load) {
        running.setPoolLoad(load);
    }

    synchronized boolean isIdle() {
        return running.getCount() == 0;
    }

    synchronized double getRateLimit() {
        return rateController.getMeanRateLimit();
    }

    /** Returns the documents per second that are left for this node's throttled queries. */
    synchronized double getSpareRate() {
        return Math.max(
                MIN_SPARE_SHARE * getRateLimit(), MAX_FILLED_SHARE * getRateLimit() - unthrottledWorkRate.getRate());
    }

    synchronized double getClusterDelaySeconds() {
        return cluster.computeMean(LoadReport::delaySeconds);
    }

    /** Returns the used share of the scarcest limit. */
    private double getPressure(Priority priority) {
        double bucketSize = Math.max(MIN_BUCKET_SECONDS, SINGLE_NODE_BUCKET_SECONDS / Math.sqrt(cluster.getNodeCount()))
                * getBurstRate();
        return Math.max(lacksResources(priority) ? 1 : 0, backlog.getBacklog(priority) / bucketSize);
    }

    private double getBurstRate() {
        return Math.max(MIN_BUCKET_DOCUMENTS_PER_SECOND, getRateLimit());
    }

    /** Covers the costs that work does not predict. It is false while no query runs, whatever else loads the machine. */
    private boolean lacksResources(Priority priority) {
        double memoryLimit = priority == Priority.NORMAL ? MAX_MEMORY_UTILIZATION : MAX_LOW_PRIORITY_MEMORY_UTILIZATION;
        return !isIdle()
                && (delay.getDelaySeconds() >= MAX_DELAY_SECONDS
                        || memoryUtilization >= memoryLimit
                        || running.isAccumulating(priority));
    }

    private QueryTemplate getTemplate(Submission submission) {
        return templates.get(submission.templateHash(), hash -> new QueryTemplate(1, 1));
    }

    private void setCharge(Ticket ticket, QueryCost charge) {
        backlog.replaceCharge(ticket.submission.user(), ticket.priority, ticket.charge.getWork(), charge.getWork());
        computation.replaceCharge(ticket.priority, ticket.charge.computationSeconds(), charge.computationSeconds());
        ticket.charge = charge;
    }
}
