package io.ltq.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.simulator.record.ControlClient;
import io.ltq.simulator.world.AddedPost;
import io.ltq.simulator.world.QueryShape;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class AddedPostsTest {
    private static final int PUBLIC_POD = 5;

    @Test
    void servesPostFromItsCreationOnAndReproducesEarlierTimeline() throws IOException {
        try (Simulator simulator = Simulator.start(WorldSettings.of(Variant.HEALTHY, Variant.DATED_CONTAINERS))) {
            World world = simulator.getWorld();
            ControlClient control = new ControlClient(List.of(simulator.getControlUrl()));
            SimulatorClient client = SimulatorClient.createPlainClient();
            long timeline = world.getTimeline(PUBLIC_POD);
            String earlierBody = client.fetchUrl(world.getUrl(timeline)).body();

            AddedPost post = control.addPost(0, PUBLIC_POD);

            String postUrl = world.getPostUrl(post);
            assertThat(client.fetchUrl(postUrl).statusCode()).isEqualTo(200);
            assertThat(client.fetchUrl(world.getUrl(timeline)).body())
                    .contains("<40> dc:modified \"2026-12-29T00:00:40Z\"", ", <40>;");
            assertThat(world.getStatus(world.resolveUrl(postUrl), PUBLIC_POD, post.epochMillis() - 1))
                    .isEqualTo(404);
            assertThat(new String(
                            world.getResponse(timeline, PUBLIC_POD, post.epochMillis() - 1)
                                    .copyBody(),
                            UTF_8))
                    .isEqualTo(earlierBody);
            assertThat(control.fetchAddedPosts()).containsExactly(post);
            int dateSecond = world.getDateSecond(world.resolveUrl(postUrl));
            assertThat(QueryShape.parseDate(QueryShape.formatDate(dateSecond)))
                    .isEqualTo(dateSecond)
                    .isGreaterThan(QueryShape.NOW_SECOND);
            assertThatThrownBy(() -> control.addPost(0, world.getPodCount())).hasMessageContaining("400");
        }
    }
}
