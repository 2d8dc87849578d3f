package io.ltq.server.admission;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether to accept a query, from samples alone: it has no clock, thread or I/O. Thread-safe.
 *
 * <p>An accepted query costs nothing at first and thousands of documents a second later, so measured load cannot stop
 * a burst. The policy is a leaky bucket of predicted work instead. Admission charges the expected document count of
 * the query's template, and the charge is corrected as the query grows and when it ends. The bucket drains at the
 * target share of the measured capacity. Event loop lag and memory are further limits, for costs that document counts
 * do not predict. The constants come from the simulations in journal/admission.md.
 */
final class AdmissionPolicy {
    /** The size of the bucket, in seconds of capacity. */
    private static final double BURST_SECONDS = 2.25;

    private static final double MIN_BURST_SHARE = 0.2;

    /** The bucket shrinks as lag approaches this, because a node whose tasks already queue has no room for a burst. */
    private static final double QUEUEING_LAG_SECONDS = 0.025;

    /** Sustained overload lowers the target by up to this share: latency suffers at a utilization that suits a peak. */
    private static final double OVERLOAD_HEADROOM = 0.15;

    private static final int UNOBSERVED_QUERIES_PER_CORE = 2;
    private static final double MAX_LAG_SECONDS = 0.3;
    private static final double MAX_MEMORY_UTILIZATION = 0.9;

    /** The fixed cost of compiling, logging and streaming a query, in documents. */
    private static final int QUERY_OVERHEAD = 20;

    /** A query's CPU time beyond this per document is computation. Traversal stays below it even on a cold JVM. */
    private static final double MAX_TRAVERSAL_NANOS_PER_DOCUMENT = 1e6;

    /** Converts computation to documents, at the initial capacity estimate; see journal/independent-check.md. */
    private static final double COMPUTATION_NANOS_PER_DOCUMENT = 50e3;

    /** A user with more than this share of the running work is refused from {@link #HEAVY_USER_PRESSURE} on. */
    private static final double HEAVY_USER_SHARE = 0.25;

    private static final double HEAVY_USER_PRESSURE = 2.0 / 3;

    /** Pressure below this is no reason to move a query to another node. */
    static final double BALANCING_PRESSURE = 0.25;

    /** A peer's report is slightly old and other nodes read it too, so it must show much less pressure than here. */
    private static final double PEER_PRESSURE_RATIO = 0.5;

    private static final int MAX_TEMPLATE_COUNT = 10_000;

    /** One admitted query. Its fields are guarded by the policy's lock. */
    static final class Ticket {
        private final UserLoad user;
        private final QueryTemplate template;
        private final int maxDocuments;
        private final boolean provisional;
        private final double expectedDocumentCount;
        private final double admittedAtSeconds;
        private int settledDocumentCount;
        private int knownDocumentCount;
        private double computation;
        private double charge;

        private Ticket(UserLoad user, QueryTemplate template, int maxDocuments, double admittedAtSeconds) {
            this.admittedAtSeconds = admittedAtSeconds;
            this.user = user;
            this.template = template;
            this.maxDocuments = maxDocuments;
            provisional = template.isProvisional();
            expectedDocumentCount = template.getExpectedDocumentCount();
        }

        private double predictWork() {
            double expected = provisional ? template.getExpectedDocumentCount() : expectedDocumentCount;
            return QUERY_OVERHEAD
                    + Math.min(maxDocuments, Math.max(knownDocumentCount, expected))
                    + Math.max(computation, template.getExpectedComputation());
        }
    }

    private static final class UserLoad {
        private final String name;
        private int queryCount;
        private double charge;

        private UserLoad(String name) {
            this.name = name;
        }
    }

    private final int coreCount;
    private final double targetUtilization;
    private final CapacityEstimator capacity;
    private final Cache<Integer, QueryTemplate> templates = Caffeine.newBuilder()
            .maximumSize(MAX_TEMPLATE_COUNT)
            .executor(Runnable::run)
            .build();
    private final Map<String, UserLoad> users = new HashMap<>();
    private final BurstAllowance ordinaryBurst = new BurstAllowance(MIN_BURST_SHARE);

    /** Its lower bound keeps a heavy user's limit above {@link #BALANCING_PRESSURE}, so that idle peers are used. */
    private final BurstAllowance heavyUserBurst = new BurstAllowance(0.5);

    private double backlog;
    private double runningCharge;
    private double workSinceSample;
    private double resourcePressure;
    private double lagSeconds;

    /** A clock that advances only while the CPU is below its target utilization. */
    private double unsaturatedSeconds;

    AdmissionPolicy(int coreCount, double targetUtilization) {
        this.coreCount = coreCount;
        this.targetUtilization = targetUtilization;
        capacity = new CapacityEstimator(coreCount);
    }

    /** Returns whether a query must wait until the running instances of its template have shown their size. */
    synchronized boolean isAwaitingEstimate(int templateHash) {
        QueryTemplate template = templates.getIfPresent(templateHash);
        return template != null && template.countUnobservedQueries() >= UNOBSERVED_QUERIES_PER_CORE * coreCount;
    }

    /** Returns a ticket, or null if the query must be refused. */
    synchronized @Nullable Ticket tryAdmitQuery(String user, int templateHash, int maxDocuments) {
        UserLoad load = users.get(user);
        boolean heavy = load != null && load.queryCount > 1 && load.charge > HEAVY_USER_SHARE * runningCharge;
        boolean admitted = getPressure() < (heavy ? HEAVY_USER_PRESSURE * heavyUserBurst.getShare() : 1);
        (heavy ? heavyUserBurst : ordinaryBurst).recordDecision(admitted);
        return admitted ? admitQuery(user, templateHash, maxDocuments) : null;
    }

    /** Admits a query whatever the load. */
    synchronized Ticket admitQuery(String user, int templateHash, int maxDocuments) {
        QueryTemplate template = templates.get(templateHash, hash -> new QueryTemplate());
        Ticket ticket =
                new Ticket(users.computeIfAbsent(user, UserLoad::new), template, maxDocuments, unsaturatedSeconds);
        template.recordStartedQuery();
        ticket.user.queryCount++;
        setCharge(ticket, ticket.predictWork());
        workSinceSample += QUERY_OVERHEAD;
        return ticket;
    }

    synchronized void recordProgress(Ticket ticket, int settledDocumentCount, int pendingDocumentCount) {
        workSinceSample += settledDocumentCount - ticket.settledDocumentCount;
        ticket.settledDocumentCount = settledDocumentCount;
        ticket.knownDocumentCount = settledDocumentCount + pendingDocumentCount;
        ticket.template.recordRunningQuery(ticket.knownDocumentCount, unsaturatedSeconds - ticket.admittedAtSeconds);
        setCharge(ticket, ticket.predictWork());
    }

    /** Charges the part of {@code cpuNanos}, the query's total so far, that its documents do not explain. */
    synchronized void recordCpuTime(Ticket ticket, long cpuNanos) {
        double traversalNanos = MAX_TRAVERSAL_NANOS_PER_DOCUMENT * (QUERY_OVERHEAD + ticket.knownDocumentCount);
        double increase =
                Math.max(0, (cpuNanos - traversalNanos) / COMPUTATION_NANOS_PER_DOCUMENT - ticket.computation);
        ticket.computation += increase;
        workSinceSample += increase;
        setCharge(ticket, ticket.predictWork());
    }

    /** Ends the use of {@code ticket}; {@code truncated} is true for a query that stopped early. */
    synchronized void releaseTicket(Ticket ticket, boolean truncated) {
        ticket.template.recordStoppedQuery(ticket.settledDocumentCount, ticket.computation, truncated);
        setCharge(ticket, QUERY_OVERHEAD + ticket.settledDocumentCount + ticket.computation);
        runningCharge -= ticket.charge;
        ticket.user.charge -= ticket.charge;
        if (--ticket.user.queryCount == 0) {
            users.remove(ticket.user.name);
        }
    }

    synchronized void recordSample(LoadSample sample) {
        if (workSinceSample > 0) {
            capacity.recordSample(
                    sample.intervalSeconds(), workSinceSample / sample.intervalSeconds(), sample.utilization());
        }
        workSinceSample = 0;
        ordinaryBurst.forgetDecisions(sample.intervalSeconds());
        heavyUserBurst.forgetDecisions(sample.intervalSeconds());
        lagSeconds = sample.lagSeconds();
        unsaturatedSeconds += sample.utilization() < targetUtilization ? sample.intervalSeconds() : 0;
        double drainShare = targetUtilization * (1 - OVERLOAD_HEADROOM * (1 - ordinaryBurst.getShare()));
        double drained = drainShare * capacity.getCapacity() * sample.intervalSeconds();
        // The work of ended queries is done, however low the capacity estimate is.
        backlog = Math.max(0, Math.min(backlog - drained, runningCharge));
        resourcePressure =
                Math.max(sample.lagSeconds() / MAX_LAG_SECONDS, sample.memoryUtilization() / MAX_MEMORY_UTILIZATION);
    }

    /** Returns the used share of the scarcest limit. It is 0 while no query runs, whatever else loads the machine. */
    synchronized double getPressure() {
        double lagShare = Math.max(MIN_BURST_SHARE, 1 - lagSeconds / QUEUEING_LAG_SECONDS);
        double bucketSize = BURST_SECONDS * Math.min(lagShare, ordinaryBurst.getShare()) * capacity.getBurstCapacity();
        return isIdle() ? 0 : Math.max(resourcePressure, backlog / bucketSize);
    }

    /** Returns the pressure below which a peer should run a new query instead of this node; 0 if none should. */
    double getPeerPressureLimit() {
        double pressure = getPressure();
        return pressure < BALANCING_PRESSURE ? 0 : PEER_PRESSURE_RATIO * Math.min(1, pressure);
    }

    synchronized boolean isIdle() {
        return users.isEmpty();
    }

    synchronized double getCapacity() {
        return capacity.getCapacity();
    }

    private void setCharge(Ticket ticket, double charge) {
        double increase = charge - ticket.charge;
        ticket.charge = charge;
        ticket.user.charge += increase;
        runningCharge += increase;
        backlog = Math.max(0, backlog + increase);
    }
}
