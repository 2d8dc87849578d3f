package io.ltq.bench.score;

import static io.ltq.bench.ReferenceEngine.END_MILLIS;
import static io.ltq.bench.ReferenceEngine.START_EPOCH_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import io.ltq.bench.ReferenceEngine;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.score.FloorModel.Floor;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class QueryScoreTest {
    private static final World HEALTHY_WORLD = ReferenceEngine.createWorld(Variant.HEALTHY);
    private static final QueryRecord HOMEPAGE = ReferenceEngine.recordQuery(HEALTHY_WORLD, QueryShape.ORDERED);

    @Test
    void addsDelaysAlongEachChain() {
        QueryRecord record = ReferenceEngine.recordQuery(HEALTHY_WORLD, QueryShape.CELEBRITY);
        List<Integer> delays = record.manifest().documents().stream()
                .map(entry -> HEALTHY_WORLD.getDelayMillis(HEALTHY_WORLD.resolveUrl(entry.url())))
                .toList();
        List<Integer> postMillis = delays.stream()
                .skip(1)
                .map(delay -> delays.get(0) + delay)
                .sorted()
                .toList();

        assertThat(FloorModel.computeFloor(HEALTHY_WORLD, record.submission())
                        .millis()
                        .values())
                .containsExactly(postMillis.get(0), postMillis.get(2), postMillis.get(4), postMillis.get(4));
    }

    @Test
    void endsHomepageWithItsLongestChain() {
        QueryLinks links = new QueryLinks(HEALTHY_WORLD, HOMEPAGE.submission());
        Floor floor = FloorModel.computeFloor(HEALTHY_WORLD, HOMEPAGE.submission());

        assertThat(floor.millis()).containsEntry(Milestone.END, computeLongestChainMillis(links, links.getSeed()));
        assertThat(List.copyOf(floor.millis().values())).hasSize(4).isSorted();
        assertThat(HOMEPAGE.replayedRows())
                .filteredOn(row ->
                        !row.bindings().containsKey("liker") && !row.bindings().containsKey("comment"))
                .hasSize(floor.finalRowCount());
    }

    @Test
    void waitsForFetchTimeoutOfStalledPods() {
        assertThat(FloorModel.computeFloor(ReferenceEngine.createWorld(), HOMEPAGE.submission())
                        .millis()
                        .get(Milestone.END))
                .isGreaterThan(HOMEPAGE.submission().request().fetchTimeoutMs());
    }

    @Test
    void delaysEleventhRequestToPodByOneWindow() {
        FloorModel model = new FloorModel(HEALTHY_WORLD, HOMEPAGE.submission(), true);
        for (int millis = 0; millis < 10; millis++) {
            assertThat(model.reserveSendMillis(7, millis)).isEqualTo(millis);
        }

        assertThat(model.reserveSendMillis(7, 10)).isEqualTo(1_000);
        assertThat(model.reserveSendMillis(7, 10)).isEqualTo(1_001);
        assertThat(model.reserveSendMillis(8, 10)).isEqualTo(10);
    }

    @Test
    void timesTopKByItsPreviewAndEndOnly() {
        QueryScore score = QueryScore.scoreQuery(
                HEALTHY_WORLD, ReferenceEngine.recordQuery(HEALTHY_WORLD, QueryShape.TOP_20), true);

        assertThat(score.timings()).containsOnlyKeys(Milestone.FIRST_RESULT, Milestone.END);
        assertThat(score.timings().values())
                .extracting(QueryScore.Timing::observedMillis)
                .containsExactly(1_000, END_MILLIS);
    }

    @Test
    void findsSameDocumentsInModelAsByParsing() {
        int readCount =
                HOMEPAGE.findEvent(QueryEvent.End.class).orElseThrow().counts().get(Outcome.READ);

        assertThat(Coverage.computeCoverage(HEALTHY_WORLD, HOMEPAGE)).isEqualTo(new Coverage(1, readCount, readCount));
    }

    @ParameterizedTest
    @EnumSource(names = {"ORDERED", "TOP_20", "NEWEST_20", "NEW_SINCE"})
    void demandsOnlyDocumentsThatRowsComeFrom(QueryShape shape) {
        World world = new World(
                WorldSettings.of(Variant.HEALTHY, Variant.DATED_CONTAINERS)
                        .withFollowLimit(shape == QueryShape.TOP_20 ? 0 : 30),
                HEALTHY_WORLD.getLayout());
        QueryRecord full = ReferenceEngine.recordQuery(world, shape);
        QueryRecord demand = ReferenceEngine.editRecord(
                full,
                record -> record.withObject("/submission/request/reachability").put("rule", "demand"));
        List<String> prunableKinds = shape.readsTimelines() ? List.of("timeline_post") : List.of("reaction");
        long unprunableCount = full.manifest().documents().stream()
                .filter(entry -> entry.outcome() == Outcome.READ)
                .filter(entry -> !prunableKinds.contains(world.getKindName(world.resolveUrl(entry.url()))))
                .count();
        int readCount =
                full.findEvent(QueryEvent.End.class).orElseThrow().counts().get(Outcome.READ);

        assertThat(Coverage.computeCoverage(world, full)).isEqualTo(new Coverage(1, readCount, readCount));
        assertThat(Coverage.computeCoverage(world, demand).readableCount() - unprunableCount)
                .isEqualTo(full.replayedRows().stream()
                        .mapToInt(row -> countPrunableDocuments(shape, row.bindings()))
                        .sum())
                .isPositive();
        assertThat(FloorModel.computeFloor(world, demand.submission()).millis().get(Milestone.END))
                .isLessThan(FloorModel.computeFloor(world, full.submission())
                        .millis()
                        .get(Milestone.END));
    }

    @Test
    void countsDocumentsThatManifestNeverListed() {
        ManifestEntry seed = HOMEPAGE.manifest().documents().get(0);
        QueryRecord truncated = ReferenceEngine.editRecord(
                HOMEPAGE,
                record -> record.withArray("/manifest/documents")
                        .removeIf(entry -> !entry.get("url").asText().equals(seed.url())));

        assertThat(Coverage.computeCoverage(HEALTHY_WORLD, truncated))
                .isEqualTo(new Coverage(
                        1, 1, Coverage.computeCoverage(HEALTHY_WORLD, HOMEPAGE).readableCount()));
    }

    @Test
    void givesNoCreditForDocumentsOfFailingPods() {
        Coverage coverage = Coverage.computeCoverage(ReferenceEngine.createWorld(), HOMEPAGE);

        assertThat(coverage.getShare()).isEqualTo(1);
        assertThat(coverage.readCount())
                .isLessThan(Coverage.computeCoverage(HEALTHY_WORLD, HOMEPAGE).readCount());
    }

    private static int countPrunableDocuments(QueryShape shape, Map<String, RdfTerm> row) {
        if (shape == QueryShape.TOP_20) {
            return Integer.parseInt(row.get("likeCount").value())
                    + Integer.parseInt(row.get("commentCount").value());
        }
        return shape.readsTimelines() || row.containsKey("liker") || row.containsKey("comment") ? 1 : 0;
    }

    private static int computeLongestChainMillis(QueryLinks links, long document) {
        boolean hasLinks =
                HEALTHY_WORLD.getStatus(document, HOMEPAGE.submission().viewer(), START_EPOCH_MILLIS) < 400;
        return HEALTHY_WORLD.getDelayMillis(document)
                + (hasLinks
                        ? links.listLinks(document, START_EPOCH_MILLIS)
                                .longStream()
                                .mapToInt(target -> computeLongestChainMillis(links, target))
                                .max()
                                .orElse(0)
                        : 0);
    }
}
