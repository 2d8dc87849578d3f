package io.ltq.bench.visit;

import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.RdfTerm;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.record.QueryRecord.Submission;
import io.ltq.bench.record.QueryRecorder;
import io.ltq.bench.score.FloorModel;
import io.ltq.bench.score.SettledFloor;
import io.ltq.bench.tail.ArrivalSource;
import io.ltq.bench.visit.VisitStep.Kind;
import io.ltq.simulator.record.ControlClient;
import io.ltq.simulator.world.AddedPost;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One user's visit to a {@link QueryShape#FEED}: the user opens it, scrolls to the next page, adds a post and refreshes.
 * Each query starts a think time after the end of the one before. The visit ends early if a query has no end, or
 * if the user's own pod begins to fail. Confined to
 * one thread.
 */
public final class Visit {
    public static final int QUERY_COUNT = 4;

    private static final int REUSE_SECONDS = 60;

    /** How long ago a returning user last saw the feed. */
    private static final Duration ABSENCE = Duration.ofHours(1);

    /** What all visits of a load share. The consumers must be thread-safe. */
    public record Context(
            ArrivalSource arrivals,
            Duration thinkTime,
            Consumer<QueryRecord> recordConsumer,
            Consumer<VisitStep> stepConsumer) {}

    /** A query that ended. {@code urls} are those of its manifest, and empty outside the verification sample. */
    private record Page(
            String id, Submission submission, @Nullable RdfTerm lastDate, List<String> urls) {}

    private final Context context;
    private final World world;
    private final LtqClient client;
    private final Submission opening;
    private final boolean isSampled;

    /** {@code opening} gives the viewer, the start time, and the request that all queries of the visit vary. */
    public Visit(Context context, LtqClient client, Submission opening, boolean isSampled) {
        this.context = context;
        this.client = client;
        this.opening = opening;
        this.isSampled = isSampled;
        world = context.arrivals().world();
    }

    /** A user who {@code isReturning} prefetches the URLs that the first page had an hour ago. */
    public void runVisit(boolean isReturning) throws InterruptedException {
        QueryRequest first = createRequest()
                .setPrefetch(isReturning ? listEarlierUrls() : List.of())
                .build();
        Page firstPage = loadPage(
                isReturning ? Kind.PREFETCHED_PAGE : Kind.COLD_PAGE, first, null, opening.scheduledEpochMillis(), null);
        if (firstPage == null || !loadNextPage(firstPage)) {
            return;
        }
        Page pageWithPost = addPost(firstPage);
        if (pageWithPost != null) {
            loadPage(
                    Kind.REFRESH,
                    createRequest().setPrevious(pageWithPost.id()).build(),
                    pageWithPost,
                    computeNextStart(),
                    null);
        }
    }

    /** Returns false if the page did not end. A feed without rows has no next page. */
    private boolean loadNextPage(Page firstPage) throws InterruptedException {
        if (firstPage.lastDate() == null) {
            return true;
        }
        QueryRequest request = createReusingRequest(firstPage)
                .setParameters(Map.of(QueryShape.UNTIL_PARAMETER, firstPage.lastDate()))
                .build();
        return loadPage(Kind.NEXT_PAGE, request, firstPage, computeNextStart(), null) != null;
    }

    private @Nullable Page addPost(Page firstPage) throws InterruptedException {
        Thread.sleep(context.thinkTime().toMillis());
        int viewer = opening.viewer();
        AddedPost post = new ControlClient(world.getLayout().controlUrls())
                .addPost(world.getLayout().getProcessIndex(viewer), viewer);
        QueryRequest request = createReusingRequest(firstPage)
                .setChanged(List.of(world.getUrl(world.getTimeline(viewer)), world.getPostUrl(post)))
                .build();
        return loadPage(Kind.OWN_POST, request, firstPage, System.currentTimeMillis(), world.getPostUrl(post));
    }

    /** Returns null if the query did not end, or was not sent because the user's own pod is failing. */
    private @Nullable Page loadPage(
            Kind kind,
            QueryRequest request,
            @Nullable Page previous,
            long startEpochMillis,
            @Nullable String awaitedPostUrl)
            throws InterruptedException {
        if (!Workload.canSendQuery(world, opening.viewer(), startEpochMillis)) {
            return null;
        }
        TimeUnit.MILLISECONDS.sleep(startEpochMillis - System.currentTimeMillis());
        FeedView view = new FeedView(startEpochMillis, awaitedPostUrl);
        QueryRecord record = QueryRecorder.recordQuery(
                client, new Submission(opening.viewer(), QueryShape.FEED, startEpochMillis, request), isSampled, view);
        context.recordConsumer().accept(record);
        QueryEvent.End end = record.findEvent(QueryEvent.End.class).orElse(null);
        if (end == null) {
            return null;
        }
        Manifest manifest = record.manifest();
        context.stepConsumer()
                .accept(new VisitStep(
                        kind,
                        startEpochMillis,
                        view.getShownMillis(),
                        awaitedPostUrl == null
                                ? SettledFloor.computeMillis(
                                        world, record.submission(), previous == null ? null : previous.submission())
                                : Math.max(
                                        world.getDelayMillis(world.getTimeline(opening.viewer())),
                                        world.getDelayMillis(world.resolveUrl(awaitedPostUrl))),
                        (int) record.toTimeRange().toMillis(),
                        view.countRowsMissingAtSettled(),
                        Objects.requireNonNullElse(end.reusedCount(), 0),
                        manifest == null
                                ? null
                                : new PodRequestCounter(world, context.arrivals())
                                        .countRequests(
                                                record,
                                                manifest,
                                                previous == null ? List.of() : previous.urls(),
                                                view.getRowPostUrls())));
        return new Page(
                record.findEvent(QueryEvent.Accepted.class).orElseThrow().id(),
                record.submission(),
                view.findLastDate(),
                manifest == null
                        ? List.of()
                        : manifest.documents().stream().map(ManifestEntry::url).toList());
    }

    /** Takes the URLs from the world's model, because a real earlier query would leave its documents in the caches. */
    private List<String> listEarlierUrls() {
        long earlierEpochMillis = opening.scheduledEpochMillis() - ABSENCE.toMillis();
        // A user whose own pod was failing saw no page, and keeps the list of the visit before.
        while (!Workload.canSendQuery(world, opening.viewer(), earlierEpochMillis)) {
            earlierEpochMillis -= ABSENCE.toMillis();
        }
        Submission earlier = new Submission(
                opening.viewer(),
                QueryShape.FEED,
                earlierEpochMillis,
                createRequest()
                        .setParameters(Map.of(
                                QueryShape.UNTIL_PARAMETER,
                                QueryShape.formatDate(QueryShape.NOW_SECOND - (int) ABSENCE.toSeconds())))
                        .build());
        return FloorModel.listRequestedDocuments(world, earlier)
                .mapToObj(world::getUrl)
                .toList();
    }

    private QueryRequest.Builder createRequest() {
        return opening.request().toBuilder().setRetainDocuments(true);
    }

    private QueryRequest.Builder createReusingRequest(Page previous) {
        return createRequest().setPrevious(previous.id()).setReuseSeconds(REUSE_SECONDS);
    }

    private long computeNextStart() {
        return System.currentTimeMillis() + context.thinkTime().toMillis();
    }
}
