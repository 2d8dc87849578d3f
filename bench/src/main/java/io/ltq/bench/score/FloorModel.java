package io.ltq.bench.score;

import io.ltq.bench.record.QueryRecord.Submission;
import io.ltq.bench.score.ModelTraversal.Fetch;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.world.World;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Simulates one query alone on an infinitely fast engine without a cache. A request is sent the moment that its link
 * is known and its pod has received fewer than ten requests in the last second. Under {@code demand} with a LIMIT, that
 * engine knows the final threshold from the start, and so requests no speculative document. Confined to one thread.
 */
public final class FloorModel implements ModelTraversal.Fetcher {
    /** The floor of each milestone, and the number of rows that can only be sent at the end. */
    public record Floor(Map<Milestone, Integer> millis, int finalRowCount) {}

    public static final int POD_REQUEST_LIMIT = 10;
    public static final int POD_WINDOW_MILLIS = 1_000;

    private final World world;
    private final Submission submission;
    private final boolean hasPodLimit;
    private final Int2ObjectMap<IntList> sendMillisByPod = new Int2ObjectOpenHashMap<>(1_024);

    FloorModel(World world, Submission submission, boolean hasPodLimit) {
        this.world = world;
        this.submission = submission;
        this.hasPodLimit = hasPodLimit;
    }

    /** Returns the documents that the model requests, in no particular order. */
    public static LongStream listRequestedDocuments(World world, Submission submission) {
        return traverseQuery(world, submission).streamRequestedDocuments();
    }

    private static ModelTraversal traverseQuery(World world, Submission submission) {
        return new FloorModel(world, submission, true).traverseLinks(resolveLinks(world, submission));
    }

    /** Returns the links under the query's final threshold, if it has one. */
    static QueryLinks resolveLinks(World world, Submission submission) {
        QueryLinks links = new QueryLinks(world, submission);
        if (links.hasThreshold()) {
            links = links.applyThreshold(new FloorModel(world, submission, false)
                    .traverseLinks(links)
                    .streamMatchingPosts());
        }
        return links;
    }

    public static Floor computeFloor(World world, Submission submission) {
        ModelTraversal traversal = traverseQuery(world, submission);
        Map<Milestone, Integer> millis = new EnumMap<>(Milestone.class);
        traversal
                .findCriticalVisits()
                .forEach((milestone, visit) ->
                        millis.put(milestone, visit.fetch().doneMillis()));
        millis.merge(Milestone.END, submission.request().timeoutMs(), Math::min);
        return new Floor(millis, traversal.countFinalRows());
    }

    @Override
    public Fetch fetchDocument(long document, int readyMillis) {
        int pod = PodContent.getPod(document);
        int sendMillis = hasPodLimit ? reserveSendMillis(pod, readyMillis) : readyMillis;
        long arrivalEpochMillis = submission.scheduledEpochMillis() + sendMillis;
        PodHealth health = world.getHealth(pod, arrivalEpochMillis);
        return new Fetch(
                sendMillis,
                sendMillis
                        + computeDurationMillis(
                                world, document, health, submission.request().fetchTimeoutMs()),
                health == PodHealth.WORKING
                        ? world.getStatus(document, submission.viewer(), arrivalEpochMillis)
                        : Fetch.NO_RESPONSE);
    }

    /** Returns the time from a request's arrival to its outcome. */
    public static int computeDurationMillis(World world, long document, PodHealth health, int fetchTimeoutMillis) {
        return switch (health) {
            case WORKING, TRUNCATING -> world.getDelayMillis(document);
            case STALLED, TRICKLING -> fetchTimeoutMillis;
            case UNREACHABLE -> 0;
        };
    }

    /** Returns the earliest time within the pod limit. Successive calls must not decrease {@code readyMillis}. */
    int reserveSendMillis(int pod, int readyMillis) {
        IntList earlier = sendMillisByPod.computeIfAbsent(pod, key -> new IntArrayList(POD_REQUEST_LIMIT));
        int sendMillis = earlier.size() < POD_REQUEST_LIMIT
                ? readyMillis
                : Math.max(readyMillis, earlier.getInt(earlier.size() - POD_REQUEST_LIMIT) + POD_WINDOW_MILLIS);
        earlier.add(sendMillis);
        return sendMillis;
    }

    private ModelTraversal traverseLinks(QueryLinks links) {
        return new ModelTraversal(links, submission.scheduledEpochMillis(), this);
    }
}
