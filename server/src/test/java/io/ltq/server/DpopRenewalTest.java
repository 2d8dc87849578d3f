package io.ltq.server;

import static io.ltq.server.ApiClient.selectValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jwt.JWTClaimsSet;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.PodCredential;
import io.ltq.server.ApiClient.Reply;
import io.ltq.server.TestCluster.TestNode;
import io.ltq.server.idempotency.IdempotencyKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which tokens other than its first open an anonymous query with a {@code dpop} credential. The cluster has no issuer. */
class DpopRenewalTest {
    private static final String ISSUER_URL = FakePods.ORIGIN + "issuer";

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    @AutoClose
    private final FakeIssuer forger = new FakeIssuer();

    private final ECKey key = FakeIssuer.generateKey();
    private final PodCredential first = createCredential(cluster.issuer, claims -> claims.jwtID("first"));
    private final PodCredential renewed = createCredential(cluster.issuer, claims -> claims.jwtID("renewed"));
    private final PodCredential forged = createCredential(forger, claims -> {});
    private TestNode executor;
    private ApiClient executorClient;
    private ApiClient peerClient;

    @BeforeEach
    void startNodes() {
        cluster.trustedIssuers = List.of();
        cluster.pods.documents.put(
                "issuer/.well-known/openid-configuration", "{\"jwks_uri\":\"" + ISSUER_URL + "/keys\"}");
        cluster.pods.documents.put("issuer/keys", cluster.issuer.getKeySet());
        executor = cluster.startNode();
        executorClient = executor.client().withToken(null);
        peerClient = cluster.startNode().client().withToken(null);
    }

    @ParameterizedTest(name = "isInterrupted={0}")
    @ValueSource(booleans = {false, true})
    void opensTheQueryOnlyToAnUnexpiredTokenThatTheIssuerSignedForTheKey(boolean isInterrupted) {
        String path = executorClient.startHeldQuery(first).path();
        if (isInterrupted) {
            cluster.members.remove(executor.member());
        }

        for (PodCredential credential : List.of(
                forged,
                createCredential(cluster.issuer, claims -> claims.expirationTime(Date.from(Instant.EPOCH))),
                createCredential(cluster.issuer, claims -> claims.claim("cnf", Map.of("jkt", "another key"))))) {
            awaitAvailable(() -> getStatus(path, credential)).assertProblem(ErrorCode.QUERY_NOT_FOUND, "podCredential");
        }
        assertThat(awaitAvailable(() -> getStatus(path, renewed)).status()).isEqualTo(200);
        cluster.pods.releaseHeldDocument();
        assertThat(awaitAvailable(() -> resumeQuery(path, renewed)).getEvents("row"))
                .hasSize(4);
    }

    @Test
    void needsNoIssuerForTheFirstToken() {
        cluster.pods.documents.clear();
        String path = submitQuery(first).getHeader("Location");

        assertThat(resumeQuery(path, renewed, PodCredential.HEADER_NAME, formatJson(first))
                        .getEvents("row"))
                .hasSize(3);
        assertThat(cluster.pods.contexts).hasSize(1);
        awaitAvailable(() -> resumeQuery(path, renewed))
                .assertProblem(ErrorCode.QUERY_NOT_FOUND, PodCredential.HEADER_NAME);
    }

    @Test
    void asksForARetryOrTheFirstCredentialWhileTheIssuerIsSilent() {
        cluster.pods.documents.put(
                "issuer/.well-known/openid-configuration", "{\"jwks_uri\":\"" + FakePods.ORIGIN + "held\"}");
        String path = submitQuery(first).getHeader("Location");

        resumeQuery(path, renewed).assertProblem(ErrorCode.UNAVAILABLE, "");
        awaitAvailable(() -> resumeQuery(path, renewed, "Authorization", "Bearer ignored"))
                .assertProblem(ErrorCode.QUERY_NOT_FOUND, PodCredential.HEADER_NAME);
    }

    @Test
    void repeatsAKeyOnlyForAVerifiedToken() {
        String path = submitQuery(first).getHeader("Location");

        awaitAvailable(() -> submitQuery(forged)).assertProblem(ErrorCode.IDEMPOTENCY_KEY_REUSED, "signature");

        assertThat(awaitAvailable(() -> submitQuery(renewed)).getHeader("Location"))
                .isEqualTo(path);
    }

    @ParameterizedTest(name = "isInterrupted={0}")
    @ValueSource(booleans = {false, true})
    void acceptsAValidRenewalInEitherTheHeaderOrTheBody(boolean isInterrupted) {
        PodCredential expired =
                createCredential(cluster.issuer, claims -> claims.expirationTime(Date.from(Instant.EPOCH)));
        String path = executorClient.startHeldQuery(first).path();
        if (isInterrupted) {
            cluster.members.remove(executor.member());
        }

        awaitAvailable(() -> resumeQuery(path, forged, PodCredential.HEADER_NAME, formatJson(expired)))
                .assertProblem(ErrorCode.QUERY_NOT_FOUND, "podCredential");
        cluster.pods.releaseHeldDocument();
        assertThat(awaitAvailable(() -> resumeQuery(path, renewed, PodCredential.HEADER_NAME, formatJson(expired)))
                        .getEvents("row"))
                .hasSize(4);
        assertThat(awaitAvailable(() -> resumeQuery(path, expired, PodCredential.HEADER_NAME, formatJson(renewed)))
                        .getEvents("row"))
                .hasSize(4);
    }

    private PodCredential createCredential(FakeIssuer signer, Consumer<JWTClaimsSet.Builder> customizer) {
        return new PodCredential.Dpop(
                signer.signClaims(claims -> customizer.accept(
                        claims.issuer(ISSUER_URL).audience("pods").claim("cnf", Map.of("jkt", key.getKeyID())))),
                key.toJSONObject());
    }

    private Reply submitQuery(PodCredential credential) {
        return executorClient.runQuery(selectValues("3").setPodCredential(credential), IdempotencyKey.HEADER, "key");
    }

    private Reply getStatus(String path, PodCredential credential) {
        return peerClient.get(path, PodCredential.HEADER_NAME, formatJson(credential));
    }

    private Reply resumeQuery(String path, PodCredential credential, String... headers) {
        return peerClient.send(
                "POST", path + "/results", "{\"podCredential\": " + formatJson(credential) + "}", headers);
    }

    /** On a busy machine, a verification can outlast its call. */
    private static Reply awaitAvailable(Supplier<Reply> call) {
        return await().atMost(Duration.ofMinutes(1)).until(call::get, reply -> reply.status() != 503);
    }

    private static String formatJson(Object value) {
        return Json.MAPPER.valueToTree(value).toString();
    }
}
