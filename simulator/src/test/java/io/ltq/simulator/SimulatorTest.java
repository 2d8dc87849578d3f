package io.ltq.simulator;

import static io.ltq.simulator.SimulatorClient.createRequest;
import static io.ltq.simulator.auth.DpopProofs.createClaims;
import static io.ltq.simulator.auth.DpopProofs.signProof;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.fasterxml.jackson.databind.JsonNode;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jwt.SignedJWT;
import io.ltq.api.Json;
import io.ltq.api.PodCredential;
import io.ltq.simulator.auth.AuthSettings;
import io.ltq.simulator.auth.EcKeys;
import io.ltq.simulator.http.ServerSettings;
import io.ltq.simulator.record.ControlClient;
import io.ltq.simulator.record.RequestLog;
import io.ltq.simulator.record.SimulatorReport;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class SimulatorTest {
    private static final WorldSettings HEALTHY = WorldSettings.of(Variant.HEALTHY);
    private static final int USER = 1_000_000;

    private final SimulatorClient client = SimulatorClient.createPlainClient();

    @TempDir
    Path directory;

    @Test
    void mergesTheRecordsOfSeveralProcesses() throws IOException {
        ServerSettings settings = ServerSettings.DEFAULT.withRequestLog(directory);
        try (Simulator first = Simulator.start(HEALTHY, settings);
                Simulator second = Simulator.start(HEALTHY, settings)) {
            String token = first.getTokenIssuer().mintToken(USER, Instant.now().plusSeconds(600));
            client.fetchUrl(first.getWorld().getWebId(World.CELEBRITY_POD), "Authorization", "Bearer " + token);
            client.fetchUrl(second.getWorld().getWebId(World.CELEBRITY_POD));
            ControlClient control = new ControlClient(List.of(first.getControlUrl(), second.getControlUrl()));

            SimulatorReport report = control.fetchReport();
            assertThat(report.responsesByStatus()).isEqualTo(Map.of("200", 2L));
            assertThat(report.watchedPods().get(World.CELEBRITY_POD).requestsByUser())
                    .isEqualTo(Map.of(USER, 1L, -1, 1L));
            assertThat(report.processes()).hasSize(2);
            List<RequestLog.Entry> entries = new ArrayList<>();
            RequestLog.readEntries(directory, entries::add);
            assertThat(entries)
                    .allMatch(entry -> entry.status() == 200
                            && entry.document() == first.getWorld().getProfile(World.CELEBRITY_POD))
                    .map(RequestLog.Entry::user)
                    .containsExactlyInAnyOrder(USER, -1);
            assertThat(control.fetchWorldDescriptor())
                    .isEqualTo(first.getWorld().getDescriptor());

            control.resetRecords();
            assertThat(control.fetchReport().requestCount()).isZero();
        }
    }

    @Test
    void caCertificateOfOneProcessIsValidForAnother() throws Exception {
        ProcessAssignment assignment = ProcessAssignment.ofEphemeralPorts(true, 1);
        try (Simulator first = Simulator.start(HEALTHY, ServerSettings.DEFAULT, assignment);
                Simulator second = Simulator.start(HEALTHY, ServerSettings.DEFAULT.withoutHttp2(), assignment)) {
            Path caFile =
                    first.exportEngineSettings(directory.resolve("ca.pem")).caFile();
            HttpResponse<String> response = SimulatorClient.createTlsClient(HttpClient.Version.HTTP_2, caFile)
                    .fetchUrl(second.getWorld().getWebId(3));
            assertThat(response.statusCode()).isEqualTo(200);
            assertThat(response.version()).isEqualTo(HttpClient.Version.HTTP_1_1);
        }
    }

    @Test
    void clientCredentialsGiveABoundTokenThatReadsAPrivateDocument() throws Exception {
        ServerSettings settings = ServerSettings.DEFAULT.withAuth(new AuthSettings(Duration.ofMinutes(10), true, 1));
        try (Simulator simulator = Simulator.start(HEALTHY, settings)) {
            ECKey key = EcKeys.deriveKey(5, "client");
            PodCredential.ClientCredentials credentials =
                    simulator.getTokenIssuer().getClientCredentials(USER);
            JsonNode discovery =
                    Json.MAPPER.readTree(client.fetchUrl(credentials.issuer() + "/.well-known/openid-configuration")
                            .body());
            String endpoint = discovery.path("token_endpoint").asText();
            String nonce = requestToken(endpoint, credentials, key, null)
                    .headers()
                    .firstValue("dpop-nonce")
                    .orElseThrow();
            String token = Json.MAPPER
                    .readTree(requestToken(endpoint, credentials, key, nonce).body())
                    .path("access_token")
                    .asText();
            JWKSet keySet = JWKSet.parse(
                    client.fetchUrl(discovery.path("jwks_uri").asText()).body());
            assertThat(SignedJWT.parse(token)
                            .verify(new ECDSAVerifier(keySet.getKeys().get(0).toECKey())))
                    .isTrue();

            String url = simulator.getWorld().getWebId(USER).replace("profile#me", "follows/0");
            HttpResponse<String> challenge = client.fetchUrl(
                    url, "Authorization", "DPoP " + token, "DPoP", signProof(key, createClaims("GET", url, token)));
            assertThat(challenge.headers().firstValue("www-authenticate")).hasValue("DPoP error=\"use_dpop_nonce\"");
            String proof = signProof(
                    key,
                    createClaims("GET", url, token)
                            .claim(
                                    "nonce",
                                    challenge.headers().firstValue("dpop-nonce").orElseThrow()));
            assertThat(client.fetchUrl(url, "Authorization", "DPoP " + token, "DPoP", proof)
                            .statusCode())
                    .isEqualTo(200);
            PodCredential.ClientCredentials wrongSecret =
                    new PodCredential.ClientCredentials(credentials.issuer(), credentials.clientId(), "wrong");
            assertThat(requestToken(endpoint, wrongSecret, key, nonce).statusCode())
                    .isEqualTo(401);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void servesEachPodOnItsOwnLoopbackAddress() throws IOException {
        try (Simulator simulator = Simulator.start(WorldSettings.of(Variant.HEALTHY, Variant.ORIGIN_PER_POD))) {
            assertThat(simulator.getWorld().getWebId(3)).startsWith("http://127.1.0.3:");
            assertThat(client.fetchUrl(simulator.getWorld().getWebId(3)).body()).contains("\"User 3\"");
        }
    }

    @Test
    @SuppressWarnings("AddressSelection") // The host is an IP literal.
    void closesAConnectionOnlyOnceItIsIdle() throws IOException {
        try (Simulator simulator =
                Simulator.start(HEALTHY, ServerSettings.DEFAULT.withIdleTimeout(Duration.ofSeconds(2)))) {
            World world = simulator.getWorld();
            int slowPod = 0;
            while (world.getDelayMillis(world.getProfile(slowPod)) < 2_100) {
                slowPod++;
            }
            URI url = URI.create(world.getWebId(slowPod));
            byte[] request = ("GET " + url.getPath() + " HTTP/1.1\r\nHost: pod\r\n\r\n").getBytes(UTF_8);
            try (Socket socket = new Socket(url.getHost(), url.getPort())) {
                socket.getOutputStream().write(request);
                socket.setSoTimeout(60_000);
                assertThat(socket.getInputStream().readAllBytes())
                        .asString(UTF_8)
                        .startsWith("HTTP/1.1 200 ")
                        .endsWith(" .\n");
            }
        }
    }

    @Test
    void namesThePortThatIsInUse() throws IOException {
        try (Simulator simulator = Simulator.start(HEALTHY)) {
            ProcessAssignment samePorts =
                    new ProcessAssignment(simulator.getWorld().getLayout(), 0, null);
            assertThatIOException()
                    .isThrownBy(() -> Simulator.start(HEALTHY, ServerSettings.DEFAULT, samePorts))
                    .withMessageContaining(
                            ":" + URI.create(simulator.getControlUrl()).getPort());
        }
    }

    private HttpResponse<String> requestToken(
            String endpoint, PodCredential.ClientCredentials credentials, ECKey key, String nonce) throws Exception {
        String basic = Base64.getEncoder()
                .encodeToString((credentials.clientId() + ":" + credentials.clientSecret()).getBytes(UTF_8));
        String proof = signProof(key, createClaims("POST", endpoint, null).claim("nonce", nonce));
        return client.sendRequest(createRequest(endpoint, "Authorization", "Basic " + basic, "DPoP", proof)
                        .POST(BodyPublishers.ofString("grant_type=client_credentials&scope=webid")))
                .join();
    }
}
