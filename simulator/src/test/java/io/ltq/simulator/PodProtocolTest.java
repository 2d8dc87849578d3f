package io.ltq.simulator;

import static io.ltq.simulator.SimulatorClient.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.http.ServerSettings;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a client observes of pods that share one TLS origin, in both HTTP versions. */
@ParameterizedClass
@EnumSource(HttpClient.Version.class)
@Timeout(120)
class PodProtocolTest {
    private static final int PRIVATE_POD = 1_000_000;

    @Parameter
    HttpClient.Version version;

    private Simulator simulator;
    private World world;
    private SimulatorClient client;

    @BeforeEach
    void startSimulator(@TempDir Path directory) throws Exception {
        simulator = Simulator.start(
                WorldSettings.of(Variant.HEALTHY), ServerSettings.DEFAULT, ProcessAssignment.ofEphemeralPorts(true, 1));
        world = simulator.getWorld();
        client = SimulatorClient.createTlsClient(
                version,
                simulator.exportEngineSettings(directory.resolve("ca.pem")).caFile());
    }

    @AfterEach
    void stopSimulator() throws IOException {
        simulator.close();
    }

    @Test
    void servesAPublicDocumentAfterItsDelayWithSolidHeaders() {
        long profile = world.getProfile(3);
        client.fetchUrl(world.getWebId(4)); // Keeps the TLS handshake out of the measured time.
        long startNanos = System.nanoTime();
        HttpResponse<String> response = client.fetchUrl(world.getUrl(profile));

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos).toMillis())
                .isGreaterThanOrEqualTo(world.getDelayMillis(profile));
        assertThat(response.version()).isEqualTo(version);
        assertThat(response.body()).isEqualTo(renderPublicBody(profile));
        assertThat(response.headers().firstValue("wac-allow")).hasValue("user=\"read\",public=\"read\"");
        assertThat(response.headers().firstValue("vary")).hasValue("Accept,Authorization,Origin");
        assertThat(response.headers().firstValue("link").orElseThrow()).contains("/u3/.well-known/solid>");
        assertThat(simulator.getReport().requestsByProtocol())
                .containsEntry(version == HttpClient.Version.HTTP_2 ? "h2" : "http/1.1", 2L);
    }

    @Test
    void checksAccessBeforeTheEntityTag() {
        String url = world.getUrl(world.resolvePath("/u" + PRIVATE_POD + "/follows/0"));
        HttpResponse<String> response = client.fetchUrl(url, "Authorization", createBearerHeader(PRIVATE_POD));
        String tag = response.headers().firstValue("etag").orElseThrow();

        assertThat(response.headers().firstValue("wac-allow")).hasValue("user=\"read\"");
        assertThat(client.fetchUrl(url, "If-None-Match", tag, "Authorization", createBearerHeader(PRIVATE_POD))
                        .statusCode())
                .isEqualTo(304);
        assertThat(client.fetchUrl(url, "If-None-Match", tag, "Authorization", createBearerHeader(5))
                        .statusCode())
                .isEqualTo(403);
        assertThat(client.fetchUrl(url, "If-None-Match", tag).statusCode()).isEqualTo(401);
    }

    @Test
    void sendsTheWholeHub() {
        long hub = world.getProfile(World.HUB_POD);
        String body = client.fetchUrl(world.getUrl(hub)).body();
        assertThat(body.lines().count()).isGreaterThan(200_000);
        assertThat(body.equals(renderPublicBody(hub)))
                .as("the received body equals the generated one")
                .isTrue();
    }

    @Test
    void redirectLoopReturnsToItsStart() {
        String location = client.fetchUrl(world.getRedirectLoopUrl(3))
                .headers()
                .firstValue("location")
                .orElseThrow();
        assertThat(client.fetchUrl(location).headers().firstValue("location")).hasValue(world.getRedirectLoopUrl(3));
    }

    @Test
    void stalledPodDoesNotDelayAnother() {
        simulator.setPodHealth(3, PodHealth.STALLED);
        CompletableFuture<HttpResponse<String>> stalledResponse = client.sendRequest(createRequest(world.getWebId(3)));
        await().atMost(Duration.ofSeconds(60)).until(() -> simulator.getReport().requestCount() == 1);

        assertThat(client.fetchUrl(world.getWebId(4)).statusCode()).isEqualTo(200);
        assertThat(stalledResponse).isNotDone();
        assertThat(simulator.getReport().responsesByStatus()).containsEntry("0", 1L);
    }

    @ParameterizedTest
    @EnumSource(names = {"UNREACHABLE", "TRUNCATING"})
    void resetFailsOnlyTheRequestsToThatPod(PodHealth health) {
        simulator.setPodHealth(3, health);
        assertThatThrownBy(() -> client.fetchUrl(world.getWebId(3))).hasCauseInstanceOf(IOException.class);
        assertThat(client.fetchUrl(world.getWebId(4)).statusCode()).isEqualTo(200);
    }

    @Test
    void tricklingPodSendsTenBytesPerSecond() throws Exception {
        simulator.setPodHealth(3, PodHealth.TRICKLING);
        long startNanos = System.nanoTime();
        try (InputStream body = client.httpClient()
                .send(createRequest(world.getWebId(3)).build(), HttpResponse.BodyHandlers.ofInputStream())
                .body()) {
            assertThat(body.readNBytes(7)).asString(StandardCharsets.UTF_8).isEqualTo("@prefix");
        }
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(600));
    }

    @Test
    void slowdownLimitsRateOfFirstOrigin() {
        assertThat(putSlowdown("{\"requestsPerSecond\": -1, \"pauseMs\": 0}")).isEqualTo(400);
        assertThat(putSlowdown("{\"requestsPerSecond\": 5, \"pauseMs\": 0}")).isEqualTo(200);
        client.fetchUrl(world.getWebId(0));
        long startNanos = System.nanoTime();

        for (int count = 0; count < 5; count++) {
            assertThat(client.fetchUrl(world.getWebId(0)).statusCode()).isEqualTo(200);
        }

        assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(900));
    }

    private int putSlowdown(String body) {
        return client.sendRequest(createRequest(simulator.getControlUrl() + "/slowdown")
                        .PUT(HttpRequest.BodyPublishers.ofString(body)))
                .join()
                .statusCode();
    }

    private String createBearerHeader(int user) {
        return "Bearer "
                + simulator.getTokenIssuer().mintToken(user, Instant.now().plusSeconds(600));
    }

    private String renderPublicBody(long document) {
        return new String(world.getResponse(document, PodContent.ANONYMOUS, 0).copyBody(), StandardCharsets.UTF_8);
    }
}
