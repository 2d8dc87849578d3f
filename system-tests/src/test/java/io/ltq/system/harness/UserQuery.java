package io.ltq.system.harness;

import io.ltq.api.QueryRequest;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.WorkloadQuery;
import io.ltq.simulator.world.World;
import java.net.URI;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A request and the user who sends it. */
public record UserQuery(int viewer, QueryRequest request) {
    /**
     * Multiplies the default timeouts, for a machine that starves the simulator: a pod may take 2.5 s of the default 3 s.
     */
    private static final int TIMEOUT_SCALE = Integer.getInteger("ltq.faults.timeoutScale", 1);

    /** Draws a homepage query of the reference mix. */
    public static UserQuery sampleHomepage(World world, RandomGenerator random) {
        return of(new Workload(world).sampleQuery(random, System.currentTimeMillis()));
    }

    public static UserQuery sampleQuery(World world, QueryShape shape, RandomGenerator random) {
        return of(new Workload(world).sampleQuery(shape, random, System.currentTimeMillis()));
    }

    public static UserQuery of(WorkloadQuery query) {
        return new UserQuery(query.viewer(), newRequestBuilder(query.sparql()).build());
    }

    public static QueryRequest.Builder newRequestBuilder(String sparql) {
        return QueryRequest.newBuilder(sparql)
                .setTimeoutMs(TIMEOUT_SCALE * QueryRequest.DEFAULT_TIMEOUT_MS)
                .setFetchTimeoutMs(TIMEOUT_SCALE * QueryRequest.DEFAULT_FETCH_TIMEOUT_MS);
    }

    public static List<String> listPostUrls(World world, int pod, int postCount) {
        URI webId = URI.create(world.getWebId(pod));
        return IntStream.range(0, postCount)
                .mapToObj(index -> webId.resolve("posts/" + index).toString())
                .toList();
    }

    /** Returns the same user's SPARQL text with {@code options} applied to the defaults. */
    public UserQuery withOptions(UnaryOperator<QueryRequest.Builder> options) {
        return new UserQuery(
                viewer, options.apply(newRequestBuilder(request.query())).build());
    }
}
