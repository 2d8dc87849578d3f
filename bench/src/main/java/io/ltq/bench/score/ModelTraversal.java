package io.ltq.bench.score;

import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One query's traversal of the world's model, in which only fetches take time. Times count from the query's scheduled
 * arrival. Confined to one thread.
 */
public final class ModelTraversal {
    /** Decides when a document is fetched. It is called once per document, in order of {@code readyMillis}. */
    public interface Fetcher {
        Fetch fetchDocument(long document, int readyMillis);
    }

    /** {@code status} is {@link #NO_RESPONSE} if the pod failed. */
    public record Fetch(int sendMillis, int doneMillis, int status) {
        public static final int NO_RESPONSE = 0;
    }

    /** A fetch, and the one that revealed its link. {@code matchingPost} is the matching post that it descends from. */
    public record Visit(
            long document,
            Fetch fetch,
            @Nullable Visit parent,
            @Nullable Visit matchingPost) {}

    /** A visit whose links wait for its response, and the matching post from which they descend. */
    private record Source(
            Visit visit, LongList links, @Nullable Visit matchingPost) {}

    private static final Comparator<Visit> BY_DONE_MILLIS =
            Comparator.comparingInt(visit -> visit.fetch().doneMillis());

    private final QueryLinks links;
    private final long startEpochMillis;
    private final Fetcher fetcher;
    private final List<Source> sources = new ArrayList<>();

    /** The response time of each source in the upper half, and its index in the lower half. */
    private final LongPriorityQueue pendingSources = new LongHeapPriorityQueue();

    private final LongSet requestedDocuments = new LongOpenHashSet(4_096);
    private final List<Visit> matchingPosts = new ArrayList<>();
    private final List<Visit> rows = new ArrayList<>();
    private Visit lastVisit;

    public ModelTraversal(QueryLinks links, long startEpochMillis, Fetcher fetcher) {
        this.links = links;
        this.startEpochMillis = startEpochMillis;
        this.fetcher = fetcher;
        requestedDocuments.add(links.getSeed());
        lastVisit = new Visit(links.getSeed(), fetcher.fetchDocument(links.getSeed(), 0), null, null);
        recordVisit(lastVisit);
        while (!pendingSources.isEmpty()) {
            followLinks(sources.get((int) pendingSources.dequeueLong()));
        }
        rows.sort(BY_DONE_MILLIS);
    }

    /** Returns, for each milestone that occurs, the visit whose response completes it. */
    public Map<Milestone, Visit> findCriticalVisits() {
        Map<Milestone, Visit> visits = new EnumMap<>(Milestone.class);
        matchingPosts.stream().min(BY_DONE_MILLIS).ifPresent(visit -> visits.put(Milestone.FIRST_RESULT, visit));
        if (!rows.isEmpty()) {
            visits.put(Milestone.HALF_OF_ROWS, rows.get(Distribution.getRankIndex(50, rows.size())));
            visits.put(Milestone.NINETY_PERCENT_OF_ROWS, rows.get(Distribution.getRankIndex(90, rows.size())));
        }
        visits.put(Milestone.END, lastVisit);
        return visits;
    }

    /** Counts the matching posts without a reaction, whose rows can only be sent at the end. */
    int countFinalRows() {
        Stream<Visit> postsWithRow = rows.stream().map(row -> row.matchingPost() == null ? row : row.matchingPost());
        return matchingPosts.size()
                - (int) postsWithRow.mapToLong(Visit::document).distinct().count();
    }

    LongStream streamRequestedDocuments() {
        return requestedDocuments.longStream();
    }

    LongStream streamMatchingPosts() {
        return matchingPosts.stream().mapToLong(Visit::document);
    }

    private void followLinks(Source source) {
        int readyMillis = source.visit().fetch().doneMillis();
        for (int index = 0; index < source.links().size(); index++) {
            long document = source.links().getLong(index);
            if (requestedDocuments.add(document)) {
                recordVisit(new Visit(
                        document, fetcher.fetchDocument(document, readyMillis), source.visit(), source.matchingPost()));
            }
        }
    }

    /** A matching post fills a preview. On a homepage each of its reactions streams a row, elsewhere the post does. */
    private void recordVisit(Visit visit) {
        Fetch fetch = visit.fetch();
        if (fetch.doneMillis() > lastVisit.fetch().doneMillis()) {
            lastVisit = visit;
        }
        if (fetch.status() == Fetch.NO_RESPONSE || fetch.status() >= 400) {
            return;
        }
        long arrivalEpochMillis = startEpochMillis + fetch.sendMillis();
        boolean isMatchingPost = fetch.status() == 200 && links.isMatchingPost(visit.document(), arrivalEpochMillis);
        if (isMatchingPost) {
            matchingPosts.add(visit);
        }
        if (links.isHomepage() ? fetch.status() == 200 && visit.matchingPost() != null : isMatchingPost) {
            rows.add(visit);
        }
        LongList targets = links.listLinks(visit.document(), arrivalEpochMillis);
        if (!targets.isEmpty()) {
            pendingSources.enqueue(((long) fetch.doneMillis() << 32) | sources.size());
            sources.add(new Source(visit, targets, isMatchingPost ? visit : visit.matchingPost()));
        }
    }
}
