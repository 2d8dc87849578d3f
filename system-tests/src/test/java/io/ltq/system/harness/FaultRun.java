package io.ltq.system.harness;

import io.ltq.api.QueryStatus;
import io.ltq.api.QueryStream;
import io.ltq.bench.record.QueryRecord;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.WorldSettings;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.Deployment;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One fault scenario under homepage load, in a world whose documents change and whose pods never fail. */
public final class FaultRun {
    /** Since no pod fails, a partial answer is the engine's fault. */
    public static final WorldSettings WORLD = Deployment.createSmallWorld(Variant.HEALTHY, Variant.LIVE_EDITS);

    /** Longer than the lease, the removal timeout, a coordinator session and the fetch timeout. */
    public static final Duration LONG_OUTAGE = Duration.ofSeconds(10);

    private static final double QUERIES_PER_SECOND = 2;

    /** Injects faults and undoes them. */
    public interface Scenario {
        void injectFaults(FaultRun run) throws Exception;
    }

    /** A query that has sent a row, and the node that runs it. */
    public record StreamingQuery(String id, UserQuery query, ClusterProcess executor) {}

    private final Deployment deployment;
    private final OpenLoopLoad load;

    private FaultRun(Deployment deployment, OpenLoopLoad load) {
        this.deployment = deployment;
        this.load = load;
    }

    /**
     * Offers load before, during and after {@code scenario}. Asserts that every accepted query ends complete and
     * verified, that its results are unchanged afterwards, and that the pod limit held. Returns those queries.
     */
    public static List<QueryRecord> verifyScenario(Deployment deployment, Scenario scenario) throws Exception {
        return verifyRecords(deployment, recordScenario(deployment, scenario));
    }

    /** Makes the assertions of {@link #verifyScenario}, and returns the accepted queries. */
    public static List<QueryRecord> verifyRecords(Deployment deployment, List<QueryRecord> records) throws Exception {
        List<QueryRecord> accepted = PromiseAssertions.assertPromisesKept(deployment, records);
        PromiseAssertions.assertComplete(accepted);
        PromiseAssertions.assertResultsRetained(deployment, accepted);
        return accepted;
    }

    /** Offers homepages around {@code scenario}, and returns their unchecked records. */
    public static List<QueryRecord> recordScenario(Deployment deployment, Scenario scenario) throws Exception {
        return recordScenario(deployment, random -> sampleQuery(deployment, random), scenario);
    }

    /** Offers the queries of {@code querySource} around {@code scenario}, and returns their unchecked records. */
    public static List<QueryRecord> recordScenario(
            Deployment deployment, Function<RandomGenerator, UserQuery> querySource, Scenario scenario)
            throws Exception {
        try (OpenLoopLoad load = new OpenLoopLoad(deployment, QUERIES_PER_SECOND, querySource);
                PodSaturation unused = new PodSaturation(deployment)) {
            FaultRun run = new FaultRun(deployment, load);
            run.waitForProgress();
            scenario.injectFaults(run);
            run.waitForProgress();
            return load.finishQueries();
        }
    }

    /** A fifth of the queries have a DPoP credential, which their resume must bring again. */
    private static UserQuery sampleQuery(Deployment deployment, RandomGenerator random) {
        UserQuery query = UserQuery.sampleHomepage(deployment.getWorld(), random);
        return random.nextInt(5) > 0
                ? query
                : query.withOptions(request -> request.setPodCredential(deployment
                        .simulator()
                        .getTokenIssuer()
                        .createDpopCredential(query.viewer(), Instant.now().plus(Duration.ofDays(1)))));
    }

    public void waitForProgress() {
        load.waitForEndedQueries(5);
    }

    public void waitForOpenQueries() {
        load.waitForOpenQueries();
    }

    /** Waits for a query in mid-stream. */
    public StreamingQuery findStreamingQuery() {
        AtomicReference<StreamingQuery> found = new AtomicReference<>();
        Conditions.waitUntil("a query is in mid-stream", () -> {
            load.getStreamingQueries().forEach((id, query) -> {
                if (found.get() == null) {
                    QueryStatus status = deployment.createClient(query.viewer()).getStatus(id);
                    if (status.state() == QueryStatus.State.RUNNING && status.documentsPending() > 50) {
                        found.set(new StreamingQuery(
                                id, query, deployment.cluster().getNode(status.node())));
                    }
                }
            });
            return found.get() != null;
        });
        return found.get();
    }

    /** Opens a further stream of {@code query} from offset 0, at one of {@code nodes}. */
    public QueryStream resumeQuery(StreamingQuery query, List<ClusterProcess> nodes) {
        return deployment
                .createClient(query.query().viewer(), nodes)
                .resumeQuery(query.id(), 0, query.query().request().podCredential());
    }

    /** Returns the node that runs or last ran {@code query}. */
    public ClusterProcess findExecutor(StreamingQuery query) {
        return deployment
                .cluster()
                .findExecutor(deployment.createClient(query.query().viewer()), query.id());
    }
}
