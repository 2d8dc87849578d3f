package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Completeness;
import io.ltq.api.Manifest;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reason;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.record.QueryRecorder;
import io.ltq.bench.verify.QueryVerifier;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.World;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.OpenLoopLoad;
import io.ltq.system.harness.PromiseAssertions;
import io.ltq.system.harness.Threads;
import io.ltq.system.harness.UserQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Traversals that would never end by themselves. */
@Tag("slow")
class LinkExplosionTest {
    private static final int HUB_QUERY_COUNT = 50;
    private static final int HUB_LINK_COUNT = 200_000;
    private static final int MAX_DOCUMENTS = 4_000;

    /** Verifying a manifest of this size takes several seconds. */
    private static final int VERIFIED_HUB_QUERY_COUNT = 2;

    @AutoClose
    private Deployment deployment;

    @BeforeEach
    void startDeployment(@TempDir Path directory) throws IOException {
        deployment = Deployment.start(directory, 3, FaultRun.WORLD);
    }

    @Test
    void endsFiftyQueriesThroughTheHubWithinTheirBudgets() throws Exception {
        List<QueryRecord> records = new ArrayList<>();

        FaultRun.verifyScenario(deployment, run -> records.addAll(runHubQueries()));

        assertEndedWithinBudgets(records);
    }

    @Test
    void refusesNoKnownHomepageDuringFiftyQueriesThroughTheHub() throws Exception {
        List<QueryRecord> records = new ArrayList<>();
        runEachHomepageOnEachNode();

        List<QueryRecord> homepages = FaultRun.recordScenario(deployment, run -> records.addAll(runHubQueries()));

        assertThat(FaultRun.verifyRecords(deployment, homepages).size())
                .as("the accepted homepages")
                .isEqualTo(homepages.size());
        assertEndedWithinBudgets(records);
    }

    @Test
    void endsEndlessPagesAtTheBudget() {
        QueryRecord record = deployment.runVerifiedQuery(
                1,
                newChainRequest(deployment.getWorld().getEndlessPageUrl(7))
                        .setMaxDocuments(5)
                        .build());

        assertThat(PromiseAssertions.getEnd(record).counts()).containsEntry(Outcome.READ, 5);
        assertThat(PromiseAssertions.getEnd(record).reasons()).isEqualTo(Map.of(Reason.MAX_DOCUMENTS, 1));
    }

    @Test
    void endsEndlessPagesAtTheDeadline() {
        QueryRecord record = deployment.runVerifiedQuery(
                1,
                newChainRequest(deployment.getWorld().getEndlessPageUrl(8))
                        .setTimeoutMs(2_000)
                        .build());

        assertThat(PromiseAssertions.getEnd(record).reasons()).isEqualTo(Map.of(Reason.DEADLINE, 1));
    }

    @Test
    void listsARedirectLoopAsFailed() {
        QueryRecord record = deployment.runVerifiedQuery(
                1, newChainRequest(deployment.getWorld().getRedirectLoopUrl(9)).build());

        assertThat(PromiseAssertions.getEnd(record).reasons()).containsOnlyKeys(Reason.TOO_MANY_REDIRECTS);
    }

    private static QueryRequest.Builder newChainRequest(String firstUrl) {
        return UserQuery.newRequestBuilder("SELECT ?page { <" + firstUrl + "> <" + World.VOCABULARY + "next>+ ?page }");
    }

    /** Until a node has seen one end, it cannot tell a homepage from a query through the hub. */
    private void runEachHomepageOnEachNode() {
        List<ClusterProcess> nodes = deployment.cluster().getNodes();
        for (QueryShape shape : List.of(QueryShape.ORDERED, QueryShape.UNORDERED, QueryShape.TOP_20)) {
            UserQuery query =
                    UserQuery.sampleQuery(deployment.getWorld(), shape, new SplittableRandom(-OpenLoopLoad.SEED));
            Threads.runConcurrently(
                            nodes.size(),
                            index -> Deployment.recordQuery(
                                    deployment.createClient(query.viewer(), List.of(nodes.get(index))),
                                    query.viewer(),
                                    query.request(),
                                    event -> {}))
                    .forEach(deployment::assertVerified);
        }
    }

    /** Submits all queries at once, and each again for as long as it gets {@code busy}. */
    private List<QueryRecord> runHubQueries() {
        LtqClient client = LtqClient.newBuilder(deployment.cluster().getNodes().stream()
                        .map(ClusterProcess::getUrl)
                        .toList())
                .setBusyTimeout(Conditions.TIMEOUT)
                .build();
        return Threads.runConcurrently(HUB_QUERY_COUNT, index -> {
            UserQuery query = UserQuery.sampleQuery(
                            deployment.getWorld(), QueryShape.HUB, new SplittableRandom(OpenLoopLoad.SEED + index))
                    .withOptions(request -> request.setMaxDocuments(MAX_DOCUMENTS));
            return QueryRecorder.recordQuery(
                    client.withTokenSupplier(() -> deployment.getToken(query.viewer())),
                    new QueryRecord.Submission(
                            query.viewer(), QueryShape.HUB, System.currentTimeMillis(), query.request()),
                    index < VERIFIED_HUB_QUERY_COUNT,
                    event -> {});
        });
    }

    private void assertEndedWithinBudgets(List<QueryRecord> records) {
        assertThat(deployment.cluster().getNodes()).allMatch(ClusterProcess::isAlive);
        for (QueryRecord record : records) {
            assertThat(record.failure()).isNull();
            assertThat(new QueryVerifier(deployment.getWorld()).verifyQuery(record))
                    .isEmpty();
            QueryEvent.End end = PromiseAssertions.getEnd(record);
            assertThat(end.status()).isEqualTo(Completeness.PARTIAL);
            assertThat(end.counts().get(Outcome.READ)).isLessThanOrEqualTo(MAX_DOCUMENTS);
            assertThat(end.counts().get(Outcome.SKIPPED)).isGreaterThan(HUB_LINK_COUNT - MAX_DOCUMENTS);
        }
        records.subList(0, VERIFIED_HUB_QUERY_COUNT)
                .forEach(record -> assertOnlyHubDescendantsSkipped(record.manifest()));
    }

    private void assertOnlyHubDescendantsSkipped(Manifest manifest) {
        String hubUrl = deployment.getWorld().getUrl(deployment.getWorld().getProfile(World.HUB_POD));
        Map<String, String> parentUrls = new HashMap<>();
        manifest.documents().forEach(entry -> parentUrls.put(entry.url(), entry.discoveredFrom()));
        assertThat(manifest.documents().stream()
                        .filter(entry -> entry.outcome() == Outcome.SKIPPED)
                        .filter(entry -> Stream.iterate(entry.url(), Objects::nonNull, parentUrls::get)
                                .noneMatch(hubUrl::equals)))
                .as("the skipped documents of ordinary friends")
                .isEmpty();
    }
}
