package io.ltq.bench.score;

import io.ltq.api.QueryRequest;
import io.ltq.bench.record.QueryRecord.Submission;
import io.ltq.bench.score.ModelTraversal.Fetch;
import io.ltq.simulator.world.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * When the engine of {@link FloorModel} would send {@code settled}. It requests the prefetched documents at the start, and
 * has the reused ones at once. It also ignores the pod limit, which a page of a feed rarely meets.
 */
public final class SettledFloor {
    /** A document prevents {@code settled} from when it is reached, until it is read or its request is {@code settleMs} old. */
    private record PendingInterval(int startMillis, int endMillis) {}

    private SettledFloor() {}

    /** {@code previous} is the query that the request names, if any. */
    public static int computeMillis(World world, Submission submission, @Nullable Submission previous) {
        QueryRequest request = submission.request();
        Set<Long> earlierDocuments = previous == null
                ? request.prefetch().stream().map(world::resolveUrl).collect(Collectors.toSet())
                : FloorModel.listRequestedDocuments(world, previous).boxed().collect(Collectors.toSet());
        LongPredicate isReused = document -> request.reuseSeconds() > 0 && earlierDocuments.contains(document);
        int settleMillis = Objects.requireNonNullElse(request.settleMs(), QueryRequest.DEFAULT_SETTLE_MS);
        FloorModel pods = new FloorModel(world, submission, false);
        List<PendingInterval> intervals = new ArrayList<>();
        new ModelTraversal(
                FloorModel.resolveLinks(world, submission),
                submission.scheduledEpochMillis(),
                (document, readyMillis) -> {
                    Fetch fetch = pods.fetchDocument(document, earlierDocuments.contains(document) ? 0 : readyMillis);
                    int doneMillis = isReused.test(document) ? readyMillis : Math.max(readyMillis, fetch.doneMillis());
                    intervals.add(
                            new PendingInterval(readyMillis, Math.min(doneMillis, fetch.sendMillis() + settleMillis)));
                    return new Fetch(fetch.sendMillis(), doneMillis, fetch.status());
                });
        intervals.sort(Comparator.comparingInt(PendingInterval::startMillis));
        int settledMillis = 0;
        for (PendingInterval interval : intervals) {
            if (interval.startMillis() <= settledMillis) {
                settledMillis = Math.max(settledMillis, interval.endMillis());
            }
        }
        return settledMillis;
    }
}
