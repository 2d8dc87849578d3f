package io.ltq.bench.score;

import io.ltq.api.RdfTerm;
import io.ltq.api.Reachability;
import io.ltq.bench.record.QueryRecord.Submission;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.World;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * The links that one workload query follows, taken from the world's model and never from the engine's link queries. The
 * hub's own links are left out. Immutable.
 */
public final class QueryLinks {
    private final World world;
    private final Submission submission;
    private final QueryShape shape;
    private final boolean followsDemand;
    private final long seed;

    /** The date of the oldest post that can be in the answer. */
    private final int minDateSecond;

    /** The date that every post in the answer precedes. */
    private final int untilSecond;

    public QueryLinks(World world, Submission submission) {
        this(world, submission, submission.shape() == QueryShape.NEW_SINCE ? QueryShape.SINCE_SECOND : 0);
    }

    private QueryLinks(World world, Submission submission, int minDateSecond) {
        this.world = world;
        this.submission = submission;
        this.minDateSecond = minDateSecond;
        shape = Objects.requireNonNullElse(submission.shape(), QueryShape.ORDERED);
        Reachability reachability = submission.request().reachability();
        followsDemand = reachability != null && reachability.rule() == Reachability.Rule.DEMAND;
        Map<String, RdfTerm> parameters =
                Objects.requireNonNullElse(submission.request().parameters(), Map.of());
        RdfTerm until = shape == QueryShape.FEED ? parameters.get(QueryShape.UNTIL_PARAMETER) : null;
        untilSecond = until == null ? Integer.MAX_VALUE : QueryShape.parseDate(until);
        seed = world.getProfile(shape == QueryShape.CELEBRITY ? World.CELEBRITY_POD : submission.viewer());
    }

    /** Returns whether the query has a row for each reaction to a matching post, rather than one for the post. */
    public boolean isHomepage() {
        return shape != QueryShape.CELEBRITY && !shape.readsTimelines();
    }

    public long getSeed() {
        return seed;
    }

    /** Returns whether {@code document}, once read, satisfies the query's required patterns and its filter. */
    public boolean isMatchingPost(long document, long epochMillis) {
        if (isHomepage()) {
            return world.isMatchingPost(document, submission.viewer(), epochMillis) && isInDateRange(document);
        }
        return shape.readsTimelines() ? world.isTimelinePost(document) && isInDateRange(document) : document != seed;
    }

    public LongList listLinks(long document, long epochMillis) {
        LongList links = new LongArrayList();
        if (shape == QueryShape.CELEBRITY) {
            if (document == seed) {
                world.forEachLink(document, epochMillis, false, links::add);
            }
        } else if (document == seed) {
            world.forEachSeedLink(submission.viewer(), links::add);
            if (shape == QueryShape.FEED) {
                links.add(world.getTimeline(submission.viewer()));
            }
        } else if (shape.readsTimelines()) {
            world.forEachTimelineLink(document, link -> {
                if (!followsDemand || !world.isTimelinePost(link) || isInDateRange(link)) {
                    links.add(link);
                }
            });
        } else if (!followsDemand || !world.isPost(document) || isMatchingPost(document, epochMillis)) {
            world.forEachLink(document, epochMillis, false, links::add);
        }
        return links;
    }

    /** Returns whether the links depend on the threshold of the {@code demand} rule's top-k stage. */
    boolean hasThreshold() {
        return followsDemand && shape.hasLimit();
    }

    /** Returns the links under the threshold that the distinct {@code matchingPosts} yield. */
    QueryLinks applyThreshold(LongStream matchingPosts) {
        int[] dateSeconds =
                matchingPosts.mapToInt(world::getDateSecond).sorted().toArray();
        return dateSeconds.length < QueryShape.LIMIT
                ? this
                : new QueryLinks(world, submission, dateSeconds[dateSeconds.length - QueryShape.LIMIT]);
    }

    private boolean isInDateRange(long post) {
        if (minDateSecond == 0 && untilSecond == Integer.MAX_VALUE) {
            return true;
        }
        int dateSecond = world.getDateSecond(post);
        return dateSecond >= minDateSecond && dateSecond < untilSecond;
    }
}
