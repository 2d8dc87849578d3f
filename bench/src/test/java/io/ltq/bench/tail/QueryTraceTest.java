package io.ltq.bench.tail;

import static io.ltq.bench.ReferenceEngine.START_EPOCH_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ltq.bench.ReferenceEngine;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.score.FloorModel;
import io.ltq.bench.score.Milestone;
import io.ltq.bench.score.QueryScore.Timing;
import io.ltq.bench.tail.LateQuery.Step;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.record.Arrival;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.World;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Traces the end of a query that reads a profile and then five posts of the same pod. */
class QueryTraceTest {
    private static final World WORLD = ReferenceEngine.createWorld(Variant.HEALTHY);
    private static final QueryRecord RECORD = ReferenceEngine.recordQuery(WORLD, QueryShape.CELEBRITY);
    private static final int FLOOR_MILLIS =
            FloorModel.computeFloor(WORLD, RECORD.submission()).millis().get(Milestone.END);
    private static final long PROFILE = WORLD.getProfile(World.CELEBRITY_POD);
    private static final long FOREIGN_DOCUMENT = WORLD.resolveUrl(WORLD.getEndlessPageUrl(World.CELEBRITY_POD));
    private static final int HOP_MILLIS = 30;
    private static final int DELIVERY_MILLIS = 15;
    private static final int OTHER_USER = 77;

    private final List<Arrival> arrivals = new ArrayList<>();

    @Test
    void attributesWaitAtIdlePodToTheEngine() {
        LateQuery trace = traceQuery(HOP_MILLIS, 900);

        assertThat(trace.withoutCollisionsMillis()).isEqualTo(trace.observedMillis());
        assertThat(trace.criticalPath())
                .extracting(Step::kind, Step::owner, Step::permitWaitMillis, Step::otherWaitMillis)
                .containsExactly(tuple("profile", "10.0.0.7", 0, HOP_MILLIS), tuple("post", "10.0.0.7", 0, 900));
        assertThat(trace.computeDeliveryMillis()).isEqualTo(DELIVERY_MILLIS);
    }

    @Test
    void splitsWaitAtSaturatedPodIntoLimitAndPermitHold() {
        for (int index = 0; index < 10; index++) {
            arrivals.add(new Arrival(START_EPOCH_MILLIS - 200, FOREIGN_DOCUMENT, OTHER_USER, "10.0.0.7"));
        }
        int holdMillis = WORLD.getDelayMillis(FOREIGN_DOCUMENT);

        LateQuery trace = traceQuery(800 + holdMillis, HOP_MILLIS);

        assertThat(trace.withoutCollisionsMillis()).isEqualTo(FLOOR_MILLIS + 2 * HOP_MILLIS + DELIVERY_MILLIS);
        assertThat(trace.withIdealPermitsMillis()).isEqualTo(trace.observedMillis() - holdMillis);
        assertThat(trace.criticalPath().get(0))
                .extracting(Step::pod, Step::permitWaitMillis, Step::heldPermitCount, Step::foreignPermitCount)
                .containsExactly(World.CELEBRITY_POD, 800 + holdMillis - HOP_MILLIS, 10, 10);
    }

    private LateQuery traceQuery(int profileWaitMillis, int postWaitMillis) {
        int postMillis = profileWaitMillis + WORLD.getDelayMillis(PROFILE) + postWaitMillis;
        QueryRecord record = ReferenceEngine.editRecord(
                RECORD,
                json -> json.withArray("/manifest/documents").forEach(entry -> {
                    long document = WORLD.resolveUrl(entry.get("url").asText());
                    long epochMillis = START_EPOCH_MILLIS + (document == PROFILE ? profileWaitMillis : postMillis);
                    ((ObjectNode) entry)
                            .put(
                                    "fetchedAt",
                                    Instant.ofEpochMilli(epochMillis - 1).toString());
                    arrivals.add(new Arrival(epochMillis, document, PodContent.ANONYMOUS, "10.0.0.7"));
                }));
        int observedMillis = FLOOR_MILLIS + profileWaitMillis + postWaitMillis + DELIVERY_MILLIS;
        return new QueryTrace(WORLD, record.submission(), record.manifest(), arrivals)
                .explainMilestone(Milestone.END, new Timing(observedMillis, FLOOR_MILLIS), "node-3")
                .orElseThrow();
    }
}
