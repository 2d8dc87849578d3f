package io.ltq.bench.score;

import static io.ltq.bench.ReferenceEngine.START_EPOCH_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.bench.ReferenceEngine;
import io.ltq.bench.record.QueryRecord.Submission;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.Workload;
import io.ltq.simulator.world.World;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class SettledFloorTest {
    private static final World WORLD = ReferenceEngine.createWorld(Variant.HEALTHY, Variant.DATED_CONTAINERS);
    private static final int VIEWER = 1_000_000;
    private static final int NEVER_MILLIS = 100_000;
    private static final Submission COLD = createSubmission(request -> request);

    @Test
    void equalsEndIfNoRequestReachesSettleMs() {
        assertThat(SettledFloor.computeMillis(
                        WORLD, createSubmission(request -> request.setSettleMs(NEVER_MILLIS)), null))
                .isEqualTo(FloorModel.computeFloor(WORLD, COLD).millis().get(Milestone.END));
    }

    @Test
    void takesOneRoundOfRequestsIfAllDocumentsArePrefetched() {
        Submission prefetching = createSubmission(request -> request.setSettleMs(NEVER_MILLIS)
                .setPrefetch(FloorModel.listRequestedDocuments(WORLD, COLD)
                        .mapToObj(WORLD::getUrl)
                        .toList()));

        assertThat(SettledFloor.computeMillis(WORLD, prefetching, null))
                .isEqualTo(FloorModel.listRequestedDocuments(WORLD, COLD)
                        .mapToInt(WORLD::getDelayMillis)
                        .max()
                        .orElseThrow());
    }

    @Test
    void waitsForNoRequestBeyondSettleMs() {
        assertThat(SettledFloor.computeMillis(WORLD, createSubmission(request -> request.setSettleMs(1)), null))
                .isEqualTo(1);
    }

    @Test
    void takesNoTimeIfAllDocumentsAreReused() {
        assertThat(SettledFloor.computeMillis(
                        WORLD,
                        createSubmission(request -> request.setPrevious("q1").setReuseSeconds(60)),
                        COLD))
                .isZero();
    }

    private static Submission createSubmission(UnaryOperator<QueryRequest.Builder> options) {
        QueryRequest.Builder request = new Workload(WORLD)
                .createQuery(QueryShape.FEED, VIEWER).toRequest().toBuilder()
                        .setReachability(Reachability.ofRule(Reachability.Rule.DEMAND));
        return new Submission(
                VIEWER,
                QueryShape.FEED,
                START_EPOCH_MILLIS,
                options.apply(request).build());
    }
}
