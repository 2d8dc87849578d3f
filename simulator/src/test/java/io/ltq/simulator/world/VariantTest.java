package io.ltq.simulator.world;

import static io.ltq.simulator.content.PodContent.ANONYMOUS;
import static io.ltq.simulator.world.HomepageSample.NOW_MILLIS;
import static io.ltq.simulator.world.HomepageSample.createWorld;
import static io.ltq.simulator.world.HomepageSample.sampleQueries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.ltq.simulator.content.Digests;
import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.content.PodHealth;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class VariantTest {
    private static final long CELEBRITY_POST = DocumentKind.POST.createKey(World.CELEBRITY_POD, 0);

    @Test
    void variantsDetermineHowPodsFail() {
        assertThat(listHealthValues(createWorld(Variant.HEALTHY))).containsOnly(PodHealth.WORKING);
        assertThat(listHealthValues(createWorld(Variant.BROKEN_BODIES))).containsOnly(PodHealth.values());
        World hanging = createWorld(Variant.HEALTHY, Variant.HANGING_PROVIDER);
        assertThat(IntStream.range(0, 200).filter(pod -> hanging.getHealth(pod, NOW_MILLIS) == PodHealth.STALLED))
                .containsExactly(63, 127, 191);
    }

    @Test
    void aTenthOfQueriesContinueThroughTheHub() {
        World world = createWorld(Variant.HUB);
        assertThat(sampleQueries(world, 5_000).filter(query -> query.shape() == QueryShape.HUB))
                .hasSizeBetween(440, 560)
                .allMatch(query -> world.getGraph().followsHub(query.viewer()));
    }

    @Test
    void onlyDatedContainersHaveTimelines() {
        World dated = createWorld(Variant.DATED_CONTAINERS);
        long timeline = dated.resolvePath("/u1999999/timeline/");

        assertThat(dated.getStatus(timeline, 7, NOW_MILLIS)).isEqualTo(200);
        assertThat(dated.getStatus(timeline, ANONYMOUS, NOW_MILLIS)).isEqualTo(401);
        assertThat(createWorld().getStatus(timeline, 7, NOW_MILLIS)).isEqualTo(404);
        assertThat(sampleQueries(dated, 100).map(WorkloadQuery::shape))
                .containsOnly(QueryShape.NEWEST_20, QueryShape.NEW_SINCE);
    }

    @Test
    void fewReactionsLeaveAboutOneForFivePosts() {
        World world = createWorld(Variant.FEW_REACTIONS);
        LongStream.Builder reactions = LongStream.builder();
        IntStream.range(0, 5_000)
                .forEach(pod -> world.forEachLink(DocumentKind.POST.createKey(pod, 0), NOW_MILLIS, false, reactions));

        assertThat(reactions.build().count()).isBetween(850L, 1_050L);
    }

    @Test
    void privateCelebrityAdmitsOnlyFollowers() {
        World world = createWorld(Variant.PRIVATE_CELEBRITY);
        assertThat(world.getStatus(CELEBRITY_POST, ANONYMOUS, NOW_MILLIS)).isEqualTo(401);
        for (int viewer = 1; viewer < 100; viewer++) {
            assertThat(world.getStatus(CELEBRITY_POST, viewer, NOW_MILLIS))
                    .isEqualTo(world.getGraph().followsCelebrity(viewer) ? 200 : 403);
        }
    }

    @Test
    void uncachedCelebrityIsPublicWithoutCacheHeaders() {
        World world = createWorld(Variant.UNCACHED_CELEBRITY);
        assertThat(IntStream.range(0, 5)
                        .mapToObj(index -> world.getResponse(CELEBRITY_POST + index, ANONYMOUS, NOW_MILLIS)))
                .allMatch(response -> response.isPublic() && response.getCacheControl() == null);
    }

    @Test
    void allPrivateHasNoShareableDocumentAndNoCelebrity() {
        World world = createWorld(Variant.ALL_PRIVATE);
        HomepageSample sample = sampleHomepage(world);
        assertThat(sample.streamReadDocuments())
                .noneMatch(sample::isShareable)
                .allMatch(document ->
                        world.getResponse(document, sample.viewer(), NOW_MILLIS).getCacheControl() == null);
        assertThatIllegalArgumentException()
                .isThrownBy(() ->
                        new Workload(world).sampleQuery(QueryShape.CELEBRITY, new SplittableRandom(1), NOW_MILLIS))
                .withMessageContaining("all-private");
    }

    @Test
    void originPerPodGivesEveryPodItsOwnHost() {
        World world = createWorld(Variant.ORIGIN_PER_POD);
        assertThat(IntStream.range(0, 70_000)
                        .mapToObj(pod -> URI.create(world.getWebId(pod)).getHost())
                        .distinct()
                        .count())
                .isEqualTo(70_000);
        assertThat(world.resolveUrl("http://127.2.0.1:11002/u65537/profile#me")).isEqualTo(world.getProfile(65_537));
        assertThat(world.getOriginPatterns()).startsWith("http://127.*.*.*:11001");

        World named = new World(world.getSettings(), OriginLayout.ofPortRange(true, List.of("pods.test"), 11_000, 1));
        assertThat(named.getWebId(5)).isEqualTo("https://u5.pods.test:11001/u5/profile#me");
        assertThatIllegalArgumentException()
                .isThrownBy(() ->
                        new World(world.getSettings(), OriginLayout.ofPortRange(true, List.of("127.0.0.1"), 11_000, 1)))
                .withMessageContaining("wildcard DNS");
    }

    @Test
    void liveEditsRevokeAccessWithinASecond() {
        World world = createWorld(Variant.LIVE_EDITS);
        HomepageSample sample = sampleHomepage(world);
        assertThat(sample.streamReadDocuments())
                .anyMatch(document -> world.getStatus(document, sample.viewer(), NOW_MILLIS + 1_000) == 403);
    }

    @Test
    void findsAnEditedBodyOnlyNearItsTime() {
        World world = createWorld(Variant.LIVE_EDITS);
        byte[] body = world.getResponse(CELEBRITY_POST, ANONYMOUS, NOW_MILLIS).copyBody();
        assertThat(world.getResponse(CELEBRITY_POST, ANONYMOUS, NOW_MILLIS + 1_000)
                        .copyBody())
                .isNotEqualTo(body);
        assertThat(world.findBody(world.getUrl(CELEBRITY_POST), hashBody(body), 5, NOW_MILLIS - 300))
                .isEqualTo(body);
        assertThat(world.findBody(world.getUrl(CELEBRITY_POST), hashBody(body), 5, NOW_MILLIS + 3_000))
                .isNull();
    }

    @Test
    void findsAViewerDependentBodyOnlyForItsViewer() {
        World world = createWorld();
        int owner = 1_000_000;
        long document = IntStream.range(0, 100)
                .mapToLong(index -> DocumentKind.POST.createKey(owner, index))
                .filter(post -> new String(
                                world.getResponse(post, 5, NOW_MILLIS).copyBody(), StandardCharsets.UTF_8)
                        .contains("[for u5]"))
                .findFirst()
                .orElseThrow();
        byte[] body = world.getResponse(document, 5, NOW_MILLIS).copyBody();
        assertThat(world.findBody(world.getUrl(document), hashBody(body), 5, NOW_MILLIS))
                .isEqualTo(body);
        assertThat(world.findBody(world.getUrl(document), hashBody(body), owner, NOW_MILLIS))
                .isNull();
    }

    private static HomepageSample sampleHomepage(World world) {
        return HomepageSample.sampleHomepages(world, 1).findFirst().orElseThrow();
    }

    private static List<PodHealth> listHealthValues(World world) {
        return IntStream.range(0, 10_000)
                .mapToObj(pod -> world.getHealth(pod, NOW_MILLIS))
                .distinct()
                .toList();
    }

    private static String hashBody(byte[] body) {
        return HexFormat.of().formatHex(Digests.computeSha256(body));
    }
}
