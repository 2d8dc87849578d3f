package io.ltq.bench.load;

import io.ltq.api.PodCredential;
import io.ltq.api.QueryPriority;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.record.Counter;
import io.ltq.bench.record.GeneratorRecord;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.record.QueryRecorder;
import io.ltq.bench.record.RecordWriter;
import io.ltq.bench.record.TimeRange;
import io.ltq.bench.tail.ArrivalSource;
import io.ltq.bench.tail.LateQuery;
import io.ltq.bench.tail.LateQueryTracer;
import io.ltq.bench.visit.Visit;
import io.ltq.bench.visit.VisitStep;
import io.ltq.simulator.auth.TokenIssuer;
import io.ltq.simulator.record.ControlClient;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.WorkloadQuery;
import io.ltq.simulator.world.World;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Offers Poisson arrivals in an open loop and writes the record of the run.
 *
 * <p>Invariant: no arrival waits for an earlier query. The calling thread keeps the schedule, and each query runs on a
 * pooled thread of its own. Times count from the schedule, so a lagging generator worsens the score.
 */
public final class LoadGenerator {
    private record Session(String token, @Nullable PodCredential podCredential) {}

    private record ScheduledArrival(
            int index, WorkloadQuery query, long epochMillis, boolean isBatch, boolean isSampled) {}

    /** The time between two queries of a visit. */
    private static final Duration THINK_TIME = Duration.ofSeconds(2);

    /** A query still open this long after the last arrival is interrupted, and so recorded without an end. */
    private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(2);

    /** A user has a token before the arrival, so signing it and starting a thread begin this long before. */
    private static final long PREPARATION_MILLIS = 50;

    private final World world;
    private final LtqClient client;
    private final LoadPlan plan;
    private final GeneratorAssignment assignment;
    private final TimeRange measuredRange;
    private final TokenIssuer issuer;
    private final Map<Integer, Session> sessions = new ConcurrentHashMap<>();

    public LoadGenerator(World world, LtqClient client, LoadPlan plan, GeneratorAssignment assignment) {
        this.world = world;
        this.client = client;
        this.plan = plan;
        this.assignment = assignment;
        this.measuredRange = plan.getMeasuredRange(assignment.startEpochMillis());
        this.issuer = new TokenIssuer(world);
    }

    /**
     * Returns once every query has ended and the record is in {@code outputDirectory}. The first generator also resets
     * and fetches the simulator's report, and samples the simulator and {@code engineProbes}.
     */
    public void runLoad(Path outputDirectory, List<URI> nodeUrls, List<CounterProbe> engineProbes)
            throws IOException, InterruptedException {
        boolean isFirst = assignment.index() == 0;
        ControlClient simulator = new ControlClient(world.getLayout().controlUrls());
        List<CounterProbe> probes = new ArrayList<>(List.of(CounterProbe.ofProcess(
                Counter.GENERATOR_CPU_MICROS, ProcessHandle.current().pid())));
        if (isFirst) {
            simulator.resetRecords();
            probes.addAll(engineProbes);
            world.getLayout().controlUrls().forEach(url -> probes.add(CounterProbe.ofSimulator(url)));
        }
        List<URI> serverUrls = new ArrayList<>(nodeUrls);
        world.getLayout().controlUrls().forEach(url -> serverUrls.add(URI.create(url)));
        try (RecordWriter writer = new RecordWriter(outputDirectory, assignment.index());
                CounterMonitor monitor = new CounterMonitor(probes);
                ClockMonitor clocks = new ClockMonitor(serverUrls);
                PauseMonitor pauses = new PauseMonitor()) {
            ArrivalSource arrivals = new ArrivalSource(world, clocks::estimateOffsetMillis);
            LateQueryTracer tracer =
                    new LateQueryTracer(arrivals, measuredRange, (double) plan.traceCount() / assignment.count());
            Queue<VisitStep> visitSteps = new ConcurrentLinkedQueue<>();
            Visit.Context visits = new Visit.Context(arrivals, THINK_TIME, writer::writeQueryRecord, visitSteps::add);
            long startNanos = System.nanoTime();
            scheduleArrivals(arrival -> runArrival(arrival, visits, writer, tracer));
            long loadMillis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
            LateQuery.writeFile(outputDirectory, assignment.index(), tracer.getLateQueries());
            if (plan.isVisitLoad()) {
                VisitStep.writeFile(outputDirectory, assignment.index(), List.copyOf(visitSteps));
            }
            writer.writeGeneratorRecord(new GeneratorRecord(
                    world.getDescriptor(),
                    measuredRange,
                    plan.rate(),
                    plan.seed(),
                    assignment.index(),
                    assignment.count(),
                    monitor.finishSampling(),
                    isFirst ? simulator.fetchReport() : null,
                    clocks.measureSkewMillis(),
                    plan.rule(),
                    pauses.listLongStalls(),
                    writer.getQueryCount(),
                    loadMillis,
                    world.getSettings().hasVariant(Variant.DATED_CONTAINERS) ? simulator.fetchAddedPosts() : null));
        }
    }

    private void scheduleArrivals(Consumer<ScheduledArrival> arrivalRunner) throws InterruptedException {
        Workload workload = new Workload(world);
        SplittableRandom random = new SplittableRandom(plan.seed() * assignment.count() + assignment.index());
        double meanGapMillis = 1_000.0 * assignment.count() / (plan.rate() + plan.batchRate());
        List<CompletableFuture<Void>> queries = new ArrayList<>();
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            double arrival = (double) assignment.startEpochMillis() + random.nextExponential() * meanGapMillis;
            for (;
                    (long) arrival < measuredRange.endEpochMillis();
                    arrival += random.nextExponential() * meanGapMillis) {
                long epochMillis = (long) arrival;
                if (random.nextDouble() >= plan.getRampShare(epochMillis - assignment.startEpochMillis())) {
                    continue;
                }
                boolean isBatch =
                        plan.batchRate() > 0 && random.nextDouble(plan.rate() + plan.batchRate()) >= plan.rate();
                WorkloadQuery query = plan.shape() == null || isBatch
                        ? workload.sampleQuery(random.split(), epochMillis)
                        : workload.sampleQuery(plan.shape(), random.split(), epochMillis);
                boolean isSampled =
                        random.nextDouble() < plan.getSampleProbability() && measuredRange.contains(epochMillis);
                TimeUnit.MILLISECONDS.sleep(epochMillis - PREPARATION_MILLIS - System.currentTimeMillis());
                ScheduledArrival scheduled =
                        new ScheduledArrival(queries.size(), query, epochMillis, isBatch, isSampled);
                queries.add(CompletableFuture.runAsync(() -> arrivalRunner.accept(scheduled), threads));
            }
            threads.shutdown();
            threads.awaitTermination(DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
        } finally {
            threads.shutdownNow();
        }
        queries.forEach(CompletableFuture::join);
    }

    private void runArrival(
            ScheduledArrival arrival, Visit.Context visits, RecordWriter writer, LateQueryTracer tracer) {
        WorkloadQuery query = arrival.query();
        Session session = sessions.computeIfAbsent(query.viewer(), this::createSession);
        QueryRequest request = query.toRequest().toBuilder()
                .setReachability(plan.rule() == Reachability.Rule.QUERY ? null : Reachability.ofRule(plan.rule()))
                .setPodCredential(session.podCredential())
                .setPriority(arrival.isBatch() ? QueryPriority.BATCH : null)
                .build();
        LtqClient userClient = client.withTokenSupplier(session::token);
        QueryRecord.Submission submission =
                new QueryRecord.Submission(query.viewer(), query.shape(), arrival.epochMillis(), request);
        try {
            if (query.shape() == QueryShape.FEED) {
                // Every second user is a returning one.
                new Visit(visits, userClient, submission, arrival.isSampled()).runVisit(arrival.index() % 2 == 1);
                return;
            }
            TimeUnit.MILLISECONDS.sleep(arrival.epochMillis() - System.currentTimeMillis());
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            return;
        }
        QueryRecord record = QueryRecorder.recordQuery(userClient, submission, arrival.isSampled(), event -> {});
        writer.writeQueryRecord(record);
        tracer.traceIfLate(record, userClient);
    }

    private Session createSession(int viewer) {
        Instant expiresAt = Instant.ofEpochMilli(measuredRange.endEpochMillis()).plus(Duration.ofHours(1));
        PodCredential podCredential = switch (plan.credentialType()) {
            case BEARER -> null;
            case DPOP -> issuer.createDpopCredential(viewer, expiresAt);
            case CLIENT_CREDENTIALS -> issuer.getClientCredentials(viewer);
        };
        return new Session(issuer.mintToken(viewer, expiresAt), podCredential);
    }
}
