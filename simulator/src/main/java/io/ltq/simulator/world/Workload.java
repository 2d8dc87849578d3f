package io.ltq.simulator.world;

import io.ltq.simulator.content.PodHealth;
import java.util.random.RandomGenerator;

/**
 * Draws viewers and their queries. Thread-safe, given a generator per thread.
 *
 * <p>A tenth of the users send half of the queries. At 5,000 pods for each query per second, the most active user
 * sends one every 18 s, so no viewer saturates their own pod. A viewer whose pod is failing is never drawn: that query
 * would read nothing and lower the mean size of a homepage.
 */
public final class Workload {
    private static final double HUB_QUERY_SHARE = 0.1;

    /** A prime above every pod count, so that multiplying by it permutes the users. */
    private static final long PERMUTATION_PRIME = 2_654_435_761L;

    /** How long after a query's arrival its viewer's pod must still work. */
    private static final int SEED_READ_MILLIS = 5_000;

    private static final int MAX_DRAW_COUNT = 100_000;

    private final World world;
    private final PowerLaw activity;

    public Workload(World world) {
        this.world = world;
        activity = new PowerLaw(world.getPodCount(), world.getPodCount() / 10_000.0, 0.75);
    }

    /** Draws a query of the world's mix that will arrive at {@code epochMillis}. */
    public WorkloadQuery sampleQuery(RandomGenerator random, long epochMillis) {
        return sampleQuery(sampleShape(random), random, epochMillis);
    }

    /** Draws a viewer for {@code shape}; for the hub and celebrity queries, one of their followers. */
    public WorkloadQuery sampleQuery(QueryShape shape, RandomGenerator random, long epochMillis) {
        for (int drawCount = 0; drawCount < MAX_DRAW_COUNT; drawCount++) {
            int viewer = (int) ((activity.getRank(random.nextDouble()) + 1) * PERMUTATION_PRIME % world.getPodCount());
            if (isEligible(shape, viewer) && canSendQuery(world, viewer, epochMillis)) {
                return createQuery(shape, viewer);
            }
        }
        throw new IllegalArgumentException("no viewer can send the query " + shape.getWireName()
                + " in a world with the variants " + world.getSettings().variants());
    }

    /** Returns whether the pod of {@code viewer} works while a query from {@code epochMillis} reads its seed. */
    public static boolean canSendQuery(World world, int viewer, long epochMillis) {
        return world.getHealth(viewer, epochMillis) == PodHealth.WORKING
                && world.getHealth(viewer, epochMillis + SEED_READ_MILLIS) == PodHealth.WORKING;
    }

    public WorkloadQuery createQuery(QueryShape shape, int viewer) {
        String seed = world.getWebId(shape == QueryShape.CELEBRITY ? World.CELEBRITY_POD : viewer);
        return new WorkloadQuery(shape, viewer, shape.formatQuery(seed), seed);
    }

    private QueryShape sampleShape(RandomGenerator random) {
        if (world.getSettings().hasVariant(Variant.HUB) && random.nextDouble() < HUB_QUERY_SHARE) {
            return QueryShape.HUB;
        }
        if (world.getSettings().hasVariant(Variant.DATED_CONTAINERS)) {
            return random.nextBoolean() ? QueryShape.NEWEST_20 : QueryShape.NEW_SINCE;
        }
        return switch (random.nextInt(4)) {
            case 0 -> QueryShape.UNORDERED;
            case 1 -> QueryShape.TOP_20;
            default -> QueryShape.ORDERED;
        };
    }

    private boolean isEligible(QueryShape shape, int viewer) {
        return switch (shape) {
            case HUB -> world.getGraph().followsHub(viewer);
            case CELEBRITY -> world.getGraph().followsCelebrity(viewer);
            case NEWEST_20, NEW_SINCE, FEED -> world.getGraph().hasTimelines();
            default -> true;
        };
    }
}
