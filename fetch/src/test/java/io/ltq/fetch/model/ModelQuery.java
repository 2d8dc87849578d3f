package io.ltq.fetch.model;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.api.PodCredential;
import io.ltq.api.QueryRequest;
import io.ltq.bench.record.QueryRecord.Submission;
import io.ltq.bench.score.FloorModel;
import io.ltq.bench.score.Milestone;
import io.ltq.bench.score.QueryLinks;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.schedule.Requester;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.world.QueryShape;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.EnumMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** One query on an executor that needs no CPU time. Confined to the event queue {@code executor}. */
final class ModelQuery {
    /** {@code lostCount} counts the documents of working pods that were skipped or open at the deadline. */
    record Score(Map<Milestone, Double> floorRatios, int readCount, int lostCount) {}

    /** {@code yieldsRow} holds for a reaction to a matching post. */
    private record Link(long document, boolean yieldsRow, boolean isBackground) {}

    private final ModelCluster cluster;
    private final EventQueue executor;
    private final Submission submission;
    private final QueryLinks links;
    private final Requester requester;
    private final Consumer<ModelQuery> endListener;
    private final LongSet requestedDocuments = new LongOpenHashSet();
    private final Int2ObjectMap<Link> openLinks = new Int2ObjectOpenHashMap<>();
    private final IntList rowMillis = new IntArrayList();
    private OptionalInt firstResultMillis = OptionalInt.empty();
    private int readCount;
    private int lostCount;

    ModelQuery(ModelCluster cluster, EventQueue executor, Submission submission, Consumer<ModelQuery> endListener) {
        this.cluster = cluster;
        this.executor = executor;
        this.submission = submission;
        this.endListener = endListener;
        links = new QueryLinks(cluster.world, submission);
        String user = Integer.toString(submission.viewer());
        PodCredential credential = new PodCredential.Bearer(user);
        QueryRequest request = submission.request();
        long nowNanos = cluster.clock.getNanos();
        requester = new Requester(
                new FetchContext(
                        user,
                        credential,
                        nowNanos,
                        nowNanos + MILLISECONDS.toNanos(request.timeoutMs()),
                        request.fetchTimeoutMs(),
                        request.maxAgeSeconds()),
                cluster.credentials.prepareCredential(credential),
                (requestId, result) ->
                        executor.addEvent(cluster.getHopMillis(requestId < 0), () -> acceptResult(requestId, result)),
                null);
    }

    void startQuery() {
        requestLink(new Link(links.getSeed(), false, false));
        checkDeadline();
    }

    /** Scores a query that ends now. */
    Score computeScore() {
        Map<Milestone, Integer> observedMillis =
                Milestone.computeMillis(firstResultMillis, rowMillis.toIntArray(), getAgeMillis());
        Map<Milestone, Double> ratios = new EnumMap<>(Milestone.class);
        FloorModel.computeFloor(cluster.world, submission).millis().forEach((milestone, floorMillis) -> {
            if (submission.shape() != QueryShape.TOP_20
                    || milestone == Milestone.FIRST_RESULT
                    || milestone == Milestone.END) {
                ratios.put(milestone, (double) observedMillis.getOrDefault(milestone, getAgeMillis()) / floorMillis);
            }
        });
        return new Score(ratios, readCount, lostCount);
    }

    private void checkDeadline() {
        if (openLinks.isEmpty()) {
            return;
        }
        if (getAgeMillis() < submission.request().timeoutMs()) {
            executor.addEvent(1000, this::checkDeadline);
        } else {
            openLinks.values().forEach(this::recordMiss);
            endQuery();
        }
    }

    /** A background request has a negative id, by which the owner's thread chooses the delay of the result. */
    private void requestLink(Link link) {
        if (requestedDocuments.add(link.document())) {
            int requestId = link.isBackground() ? -requestedDocuments.size() : requestedDocuments.size();
            openLinks.put(requestId, link);
            cluster.requestDocument(requester, requestId, link.document(), choosePriority(link));
        }
    }

    /** Decides as the engine's RequestPrioritizer does. */
    private FetchPriority choosePriority(Link link) {
        if (link.isBackground()) {
            return FetchPriority.BACKGROUND;
        }
        if (requestedDocuments.size() <= 32) {
            return FetchPriority.URGENT;
        }
        boolean isProfile = link.document() == cluster.world.getProfile(PodContent.getPod(link.document()));
        return isProfile ? FetchPriority.NEAR_SEED : FetchPriority.NORMAL;
    }

    private void acceptResult(int requestId, FetchResult result) {
        Link link = openLinks.remove(requestId);
        if (link == null) {
            return;
        }
        if (result instanceof FetchResult.Fetched) {
            readDocument(link);
        } else if (result instanceof FetchResult.Redirected) {
            followLinks(link, link.yieldsRow(), link.isBackground());
        } else if (result instanceof FetchResult.Missed) {
            recordMiss(link);
        }
        if (openLinks.isEmpty()) {
            endQuery();
        }
    }

    private void readDocument(Link link) {
        readCount++;
        boolean isMatchingPost =
                cluster.world.isMatchingPost(link.document(), submission.viewer(), cluster.clock.getEpochMillis());
        if (link.yieldsRow()) {
            rowMillis.add(getAgeMillis());
        }
        if (firstResultMillis.isEmpty() && (link.yieldsRow() || isMatchingPost)) {
            firstResultMillis = OptionalInt.of(getAgeMillis());
        }
        followLinks(
                link, isMatchingPost || !links.isHomepage(), !isMatchingPost && cluster.world.isPost(link.document()));
    }

    private void followLinks(Link source, boolean yieldsRow, boolean isBackground) {
        links.listLinks(source.document(), cluster.clock.getEpochMillis())
                .forEach(target -> requestLink(new Link(target, yieldsRow, isBackground)));
    }

    private void recordMiss(Link link) {
        int pod = PodContent.getPod(link.document());
        if (cluster.world.getHealth(pod, submission.scheduledEpochMillis()) == PodHealth.WORKING
                && cluster.world.getHealth(pod, cluster.clock.getEpochMillis()) == PodHealth.WORKING) {
            lostCount++;
        }
    }

    private void endQuery() {
        openLinks.clear();
        requester.closeSession();
        endListener.accept(this);
    }

    private int getAgeMillis() {
        return (int) (cluster.clock.getEpochMillis() - submission.scheduledEpochMillis());
    }
}
