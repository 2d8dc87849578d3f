package io.ltq.bench.score;

import io.ltq.bench.record.QueryRecord.Submission;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.world.World;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;

/**
 * Simulates one query alone on an infinitely fast engine without a cache. A request is sent the moment that its link
 * is known and its pod has received fewer than ten requests in the last second.
 */
public final class FloorModel {
    /** The floor of each milestone, and the number of rows that can only be sent at the end. */
    public record Floor(Map<Milestone, Integer> millis, int finalRowCount) {}

    /** A link known from {@code readyMillis} on, and the matching post from which it descends, if any. */
    private record Link(int readyMillis, long document, long matchingPost) {}

    private static final int POD_REQUEST_LIMIT = 10;
    private static final int POD_WINDOW_MILLIS = 1_000;

    private final World world;
    private final Submission submission;
    private final QueryLinks links;
    private final Queue<Link> frontier = new PriorityQueue<>(Comparator.comparingInt(Link::readyMillis));
    private final LongSet requestedDocuments = new LongOpenHashSet();
    private final Int2ObjectMap<IntList> sendMillisByPod = new Int2ObjectOpenHashMap<>();
    private final LongSet postsWithoutRow = new LongOpenHashSet();
    private final IntList matchingPostMillis = new IntArrayList();
    private final IntList rowMillis = new IntArrayList();

    FloorModel(World world, Submission submission) {
        this.world = world;
        this.submission = submission;
        this.links = new QueryLinks(world, submission);
    }

    public static Floor computeFloor(World world, Submission submission) {
        return new FloorModel(world, submission).simulateTraversal();
    }

    private Floor simulateTraversal() {
        int endMillis = 0;
        frontier.add(new Link(0, links.getSeed(), PodContent.NO_DOCUMENT));
        while (!frontier.isEmpty()) {
            Link link = frontier.remove();
            if (requestedDocuments.add(link.document())) {
                endMillis = Math.max(endMillis, simulateFetch(link));
            }
        }
        return new Floor(
                Milestone.computeMillis(
                        IntStream.concat(matchingPostMillis.intStream(), rowMillis.intStream())
                                .min(),
                        rowMillis.intStream().sorted().toArray(),
                        Math.min(endMillis, submission.request().timeoutMs())),
                postsWithoutRow.size());
    }

    /** Returns the time at which the fetch has its outcome. */
    private int simulateFetch(Link link) {
        int pod = PodContent.getPod(link.document());
        int sendMillis = reserveSendMillis(pod, link.readyMillis());
        long arrivalEpochMillis = submission.scheduledEpochMillis() + sendMillis;
        PodHealth health = world.getHealth(pod, arrivalEpochMillis);
        int doneMillis = sendMillis
                + switch (health) {
                    case WORKING, TRUNCATING -> world.getDelayMillis(link.document());
                    case STALLED, TRICKLING -> submission.request().fetchTimeoutMs();
                    case UNREACHABLE -> 0;
                };
        int status = world.getStatus(link.document(), submission.viewer(), arrivalEpochMillis);
        if (health == PodHealth.WORKING && status < 400) {
            long matchingPost =
                    status == 200 ? recordResult(link, arrivalEpochMillis, doneMillis) : link.matchingPost();
            links.listLinks(link.document(), arrivalEpochMillis)
                    .forEach(target -> frontier.add(new Link(doneMillis, target, matchingPost)));
        }
        return doneMillis;
    }

    /** A matching post fills a preview, and each of its reactions streams a row. Returns the document if it matches. */
    private long recordResult(Link link, long arrivalEpochMillis, int doneMillis) {
        if (links.isHomepage() ? link.matchingPost() != PodContent.NO_DOCUMENT : link.document() != links.getSeed()) {
            rowMillis.add(doneMillis);
            postsWithoutRow.remove(link.matchingPost());
        } else if (world.isMatchingPost(link.document(), submission.viewer(), arrivalEpochMillis)) {
            matchingPostMillis.add(doneMillis);
            postsWithoutRow.add(link.document());
            return link.document();
        }
        return PodContent.NO_DOCUMENT;
    }

    /** Returns the earliest time within the pod limit. Successive calls must not decrease {@code readyMillis}. */
    int reserveSendMillis(int pod, int readyMillis) {
        IntList earlier = sendMillisByPod.computeIfAbsent(pod, key -> new IntArrayList());
        int sendMillis = earlier.size() < POD_REQUEST_LIMIT
                ? readyMillis
                : Math.max(readyMillis, earlier.getInt(earlier.size() - POD_REQUEST_LIMIT) + POD_WINDOW_MILLIS);
        earlier.add(sendMillis);
        return sendMillis;
    }
}
