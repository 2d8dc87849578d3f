package io.ltq.server;

import static io.ltq.server.ApiClient.selectValues;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryStream;
import io.ltq.api.client.LtqClient;
import io.ltq.engine.record.QueryHeader;
import io.ltq.engine.spi.FetchContext;
import io.ltq.server.ApiClient.OpenStream;
import io.ltq.server.TestCluster.TestNode;
import io.ltq.server.auth.Identity;
import java.net.URI;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How a query's credential guards its results and is renewed. */
class QueryCredentialTest {
    private static final PodCredential FIRST = new PodCredential.Bearer("first", PodCredential.MAX_EXPIRY);
    private static final PodCredential SECOND = new PodCredential.Bearer("second", PodCredential.MAX_EXPIRY);

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    private final TestNode executor = cluster.startNode();
    private final TestNode peer = cluster.startNode();
    private final LtqClient anonymousClient =
            LtqClient.newBuilder(List.of(URI.create(peer.member().url()))).build();

    @Test
    void showsAnAnonymousQueryOnlyToItsPodCredential() {
        String path = executor.client()
                .withToken(null)
                .runQuery(selectValues("3").setPodCredential(FIRST))
                .getHeader("Location");
        ApiClient client = peer.client().withToken(null);

        for (String suffix : List.of("", "/results", "/manifest", "/rows")) {
            client.get(path + suffix).assertProblem(ErrorCode.QUERY_NOT_FOUND, "podCredential");
            client.get(path + suffix, PodCredential.HEADER_NAME, formatJson(SECOND))
                    .assertProblem(ErrorCode.QUERY_NOT_FOUND, "podCredential");
            assertThat(client.get(path + suffix, PodCredential.HEADER_NAME, formatJson(FIRST))
                            .status())
                    .isEqualTo(200);
        }
        client.send("DELETE", path, "").assertProblem(ErrorCode.QUERY_NOT_FOUND, "podCredential");
        assertThat(client.send("POST", path + "/results", formatResume(FIRST)).getEvents("row"))
                .hasSize(3);
    }

    @Test
    void bindsAnAnonymousQueryToThePrivateKeyAcrossTokensAndATakeover() throws JOSEException {
        ECKey key = new ECKeyGenerator(Curve.P_256).generate();
        String firstToken = cluster.issuer.mintToken("alice");
        OpenStream stream = executor.client()
                .withToken(null)
                .startHeldQuery(new PodCredential.Dpop(firstToken, key.toJSONObject()));
        cluster.members.remove(executor.member());
        Map<String, Object> samePublicKey = key.toJSONObject();
        samePublicKey.put("d", new ECKeyGenerator(Curve.P_256).generate().getD().toString());

        peer.client()
                .withToken(null)
                .get(
                        stream.path(),
                        PodCredential.HEADER_NAME,
                        formatJson(new PodCredential.Dpop(firstToken, samePublicKey)))
                .assertProblem(ErrorCode.QUERY_NOT_FOUND, "podCredential");
        anonymousClient
                .resumeQuery(
                        stream.getQueryId(),
                        3,
                        new PodCredential.Dpop(cluster.issuer.mintToken("alice"), key.toJSONObject()))
                .close();
        assertThat(cluster.getClaimCount(stream.getQueryId())).isOne();
    }

    @Test
    void letsTheClientThatSubmittedAnAnonymousQueryReadIt() {
        try (QueryStream stream = anonymousClient.submitQuery(
                selectValues("3").setPodCredential(FIRST).build())) {
            String id = ((QueryEvent.Accepted) stream.readEvent()).id();
            stream.forEach(event -> {});

            assertThat(anonymousClient.getManifest(id).rowCount()).isEqualTo(3);
        }
    }

    @Test
    void addsNoCredentialToAQueryThatAnyoneWithItsIdCanRead() {
        OpenStream stream = executor.client().withToken(null).startHeldQuery(null);

        peer.client()
                .withToken(null)
                .send("POST", stream.path() + "/results", formatResume(FIRST))
                .assertProblem(ErrorCode.QUERY_NOT_FOUND, "podCredential");
        assertThat(cluster.pods.updatedCredentials).isEmpty();
    }

    @Test
    void passesAResumesPodCredentialToTheRunningQuery() {
        OpenStream stream = executor.client().withToken(null).startHeldQuery(FIRST);

        anonymousClient
                .withPodCredential(FIRST)
                .resumeQuery(stream.getQueryId(), 3, SECOND)
                .close();

        assertThat(cluster.pods.updatedCredentials).containsExactly(SECOND);
    }

    @ParameterizedTest(name = "hasFirstAttemptArrived={0}")
    @ValueSource(booleans = {false, true})
    void runsARepeatedSubmissionOnceWithItsRenewedCredential(boolean hasFirstAttemptArrived) {
        ApiClient client = executor.client().withToken(null);
        Supplier<String> firstAttempt =
                () -> client.startQuery(selectValues("held").setPodCredential(FIRST), "Idempotency-Key", "key")
                        .path();
        String earlierPath = hasFirstAttemptArrived ? firstAttempt.get() : null;

        String path = client.startQuery(
                        selectValues("held").setPodCredential(SECOND),
                        "Idempotency-Key",
                        "key",
                        PodCredential.HEADER_NAME,
                        formatJson(FIRST))
                .path();

        assertThat(
                        hasFirstAttemptArrived
                                ? cluster.pods.updatedCredentials
                                : List.of(cluster.pods.contexts.get(0).credential()))
                .containsExactly(SECOND);
        assertThat(path).isEqualTo(hasFirstAttemptArrived ? earlierPath : firstAttempt.get());
    }

    @Test
    void bindsANewQueryAndItsKeyToBothCredentialsOfItsSubmission() {
        ApiClient client = executor.client().withToken(null);
        String path = client.runQuery(
                        selectValues("3").setPodCredential(SECOND),
                        "Idempotency-Key",
                        "key",
                        PodCredential.HEADER_NAME,
                        formatJson(FIRST))
                .getHeader("Location");

        for (PodCredential credential :
                List.of(FIRST, SECOND, new PodCredential.Bearer("other", PodCredential.MAX_EXPIRY))) {
            boolean isOwner = credential.equals(FIRST) || credential.equals(SECOND);
            assertThat(client.get(path, PodCredential.HEADER_NAME, formatJson(credential))
                            .status())
                    .isEqualTo(isOwner ? 200 : 404);
            assertThat(client.runQuery(selectValues("3").setPodCredential(credential), "Idempotency-Key", "key")
                            .getHeader("Location")
                            .equals(path))
                    .isEqualTo(isOwner);
        }
    }

    @Test
    void repeatsAKeyThatIsBoundToTheCredentialInTheBody() {
        ApiClient client = executor.client().withToken(null);
        String path = client.runQuery(selectValues("3").setPodCredential(SECOND), "Idempotency-Key", "key")
                .getHeader("Location");

        for (int attempt = 0; attempt < 2; attempt++) {
            assertThat(client.runQuery(
                                    selectValues("3").setPodCredential(SECOND),
                                    "Idempotency-Key",
                                    "key",
                                    PodCredential.HEADER_NAME,
                                    formatJson(FIRST))
                            .getHeader("Location"))
                    .isEqualTo(path);
        }
        client.get(path, PodCredential.HEADER_NAME, formatJson(FIRST))
                .assertProblem(ErrorCode.QUERY_NOT_FOUND, "podCredential");
    }

    @Test
    void findsNoCredentialInTheNameOfASignedInUser() {
        String owner = Identity.ANONYMOUS.bindTo(FIRST).owner();

        QueryHeader header = new QueryHeader(owner, selectValues("3").build(), true, null, 0, "", null);

        assertThat(header.isOwnedBy("https://id.invalid bob," + owner)).isFalse();
    }

    @ParameterizedTest(name = "isTakenOver={0}")
    @ValueSource(booleans = {false, true})
    void refusesARenewalWithTheTokenOfAnotherUser(boolean isTakenOver) {
        PodCredential alice = new PodCredential.Bearer(cluster.issuer.mintToken("alice"));
        PodCredential bob = new PodCredential.Bearer(cluster.issuer.mintToken("bob"));
        String queryId = executor.client().withToken(null).startHeldQuery(alice).getQueryId();
        if (isTakenOver) {
            cluster.members.remove(executor.member());
        }

        assertThatThrownBy(() -> anonymousClient.withPodCredential(alice).resumeQuery(queryId, 3, bob))
                .hasMessageContaining("another user");

        assertThat(cluster.pods.updatedCredentials).isEmpty();
        assertThat(cluster.getClaimCount(queryId)).isZero();
    }

    @Test
    void refusesARenewalWithTheCredentialsOfAnotherClient() {
        PodCredential alice = new PodCredential.ClientCredentials("https://id.invalid", "alice", "secret");
        PodCredential bob = new PodCredential.ClientCredentials("https://id.invalid", "bob", "secret");
        String queryId = executor.client().withToken(null).startHeldQuery(alice).getQueryId();

        assertThatThrownBy(() -> anonymousClient.withPodCredential(alice).resumeQuery(queryId, 3, bob))
                .hasMessageContaining("another user");

        assertThat(cluster.pods.updatedCredentials).isEmpty();
    }

    @Test
    void acceptsARenewalWithTheSameWebIdAndAnotherSubject() {
        List<PodCredential> credentials = Stream.of("first-client", "second-client")
                .map(subject -> cluster.issuer.signClaims(
                        claims -> claims.subject(subject).claim("webid", "https://alice.invalid/#me")))
                .<PodCredential>map(PodCredential.Bearer::new)
                .toList();
        OpenStream stream = executor.client().withToken(null).startHeldQuery(credentials.get(0));

        anonymousClient
                .withPodCredential(credentials.get(0))
                .resumeQuery(stream.getQueryId(), 3, credentials.get(1))
                .close();

        assertThat(cluster.pods.updatedCredentials).containsExactly(credentials.get(1));
    }

    @Test
    void passesAResumesTokenOnlyToAQueryWithoutPodCredential() {
        String freshToken = cluster.issuer.mintToken("alice");
        ApiClient renewed = peer.client().withToken(freshToken);

        renewed.resumeQuery(executor.client().startHeldQuery(FIRST).path()).awaitEvent("accepted");
        assertThat(cluster.pods.updatedCredentials).isEmpty();
        renewed.resumeQuery(executor.client().startHeldQuery(null).path()).awaitEvent("accepted");
        assertThat(cluster.pods.updatedCredentials).containsExactly(new PodCredential.Bearer(freshToken));
    }

    @ParameterizedTest(name = "isOpaque={0}")
    @ValueSource(booleans = {false, true})
    void separatesUsersWhoseTokensShareAKey(boolean isOpaque) {
        Map<String, Object> key = FakeIssuer.generateKey().toJSONObject();
        PodCredential alice = new PodCredential.Dpop(
                isOpaque ? "alice" : cluster.issuer.mintToken("alice"), key, PodCredential.MAX_EXPIRY);
        PodCredential bob = new PodCredential.Dpop(
                isOpaque ? "bob" : cluster.issuer.mintToken("bob"), key, PodCredential.MAX_EXPIRY);
        ApiClient client = executor.client().withToken(null);

        String path = client.runQuery(selectValues("3").setPodCredential(alice)).getHeader("Location");

        client.get(path + "/rows", PodCredential.HEADER_NAME, formatJson(bob))
                .assertProblem(ErrorCode.QUERY_NOT_FOUND, "podCredential");
        assertThat(client.get(path + "/rows", PodCredential.HEADER_NAME, formatJson(alice))
                        .status())
                .isEqualTo(200);
    }

    @Test
    void recognizesTheOwnerThatVersion020LoggedForAKey() {
        String loggedOwner = "credential " + Hashing.sha256().hashString("\"key secret null\"", UTF_8);

        QueryHeader header = new QueryHeader(loggedOwner, selectValues("3").build(), true, null, 0, "", null);

        for (String secret : List.of("secret", "other")) {
            Identity identity = Identity.ANONYMOUS.bindTo(new PodCredential.Dpop("token", Map.of("d", secret)));
            assertThat(header.isOwnedBy(identity.owner())).isEqualTo(secret.equals("secret"));
        }
    }

    @ParameterizedTest(name = "isTakenOver={0}")
    @ValueSource(booleans = {false, true})
    void keepsTheNewestToken(boolean isTakenOver) {
        Instant now = Instant.now();
        PodCredential current = createBearer(now, now.plusSeconds(3600));
        PodCredential shortLivedSuccessor = createBearer(now.plusSeconds(1), now.plusSeconds(1800));
        String path = executor.client().startHeldQuery(current).path();
        LtqClient client = anonymousClient.withTokenSupplier(() -> cluster.issuer.mintToken("alice"));
        String queryId = path.substring(path.lastIndexOf('/') + 1);
        if (isTakenOver) {
            cluster.members.remove(executor.member());
            client.resumeQuery(queryId, 3, current).close();
        }

        for (PodCredential credential : List.of(
                createBearer(now.minusSeconds(60), now.plusSeconds(7200)),
                createBearer(null, now.plusSeconds(600)),
                createBearer(now.plusSeconds(1), now.minusSeconds(1)),
                new PodCredential.Withheld(),
                shortLivedSuccessor)) {
            client.resumeQuery(queryId, 3, credential).close();
        }

        assertThat(cluster.pods.updatedCredentials).containsExactly(shortLivedSuccessor);
    }

    @Test
    void replacesExpiredTokenByValidOneThatWasIssuedEarlier() {
        Instant now = Instant.now();
        PodCredential valid = createBearer(now.minusSeconds(120), now.plusSeconds(3600));
        OpenStream stream = executor.client().startHeldQuery(createBearer(now.minusSeconds(60), now.minusSeconds(1)));

        anonymousClient
                .withTokenSupplier(() -> cluster.issuer.mintToken("alice"))
                .resumeQuery(stream.getQueryId(), 3, valid)
                .close();

        assertThat(cluster.pods.updatedCredentials).containsExactly(valid);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            token        | {"type":"bearer","token":"%s"}
            privateJwk   | {"type":"dpop","token":"token","privateJwk":{"kid":"%s"}}
            clientSecret | {"type":"client_credentials","issuer":"https://id.invalid","clientId":"id","clientSecret":"%s"}
            """)
    void refusesOversizedCredentials(String fieldName, String template) {
        String credential = template.formatted("x".repeat(PodCredential.MAX_TOKEN_LENGTH + 1));

        executor.client()
                .send("POST", "/v1/queries", "{\"query\": \"ASK {}\", \"podCredential\": " + credential + "}")
                .assertProblem(ErrorCode.INVALID_REQUEST, "podCredential." + fieldName + " must have at most");
    }

    @Test
    void refusesATokenWithUnknownExpiry() {
        Map<String, Object> key = FakeIssuer.generateKey().toJSONObject();
        String path = executor.client().startHeldQuery(FIRST).path();

        for (PodCredential credential : List.of(
                new PodCredential.Bearer("opaque"),
                new PodCredential.Dpop("opaque", key),
                new PodCredential.Bearer(cluster.issuer.signClaims(claims -> claims.expirationTime(null))))) {
            peer.client()
                    .runQuery(selectValues("3").setPodCredential(credential))
                    .assertProblem(ErrorCode.INVALID_REQUEST, "podCredential.expiresAt is required");
            peer.client()
                    .send("POST", path + "/results", formatResume(credential))
                    .assertProblem(ErrorCode.INVALID_REQUEST, "podCredential.expiresAt is required");
        }

        assertThat(cluster.pods.updatedCredentials).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"2100-01-31T12:00:00Z", "2100-01-31t13:30:00.000+01:30", "2100-01-31 12:00:00-00:00"})
    void passesExpiresAtToTheFetcher(String expiresAt) {
        submitWithExpiry('"' + expiresAt + '"');

        assertThat(cluster.pods.contexts.get(0).credential())
                .isEqualTo(new PodCredential.Bearer("opaque", Instant.parse("2100-01-31T12:00:00Z")));
    }

    @ParameterizedTest
    @ValueSource(strings = {"4102444800", "\"\"", "\"2100-01-31T12:00:00\"", "\"+999999999-01-31T12:00:00Z\"", "{}"})
    void refusesMalformedExpiresAt(String json) {
        submitWithExpiry(json).assertProblem(ErrorCode.INVALID_REQUEST, "podCredential.expiresAt must be");
    }

    @Test
    void keepsTheOpaqueTokenThatExpiresLast() {
        Instant now = Instant.now();
        PodCredential.Bearer first = new PodCredential.Bearer("first", now.plusSeconds(600));
        PodCredential extended = first.withExpiresAt(now.plusSeconds(1200));
        String path = executor.client().withToken(null).startHeldQuery(first).path();
        String queryId = path.substring(path.lastIndexOf('/') + 1);

        for (PodCredential credential : List.of(extended, first)) {
            anonymousClient.resumeQuery(queryId, 3, credential).close();
        }

        assertThat(cluster.pods.updatedCredentials).containsExactly(extended);
    }

    /** The log holds no credential, so the node that takes over knows only the expiry that the resume states. */
    @Test
    void passesTheResumesExpiresAtToTheNodeThatTakesOver() {
        PodCredential.Bearer first =
                new PodCredential.Bearer("opaque", Instant.now().plusSeconds(600));
        PodCredential expired = first.withExpiresAt(Instant.parse("2020-01-31T12:00:00Z"));
        OpenStream stream = executor.client().startHeldQuery(first);
        cluster.members.remove(executor.member());

        peer.client()
                .send("POST", stream.path() + "/results", formatResume(new PodCredential.Bearer("opaque")))
                .assertProblem(ErrorCode.INVALID_REQUEST, "podCredential.expiresAt is required");
        anonymousClient
                .withTokenSupplier(() -> cluster.issuer.mintToken("alice"))
                .resumeQuery(stream.getQueryId(), 3, expired)
                .close();

        await().untilAsserted(() -> assertThat(cluster.pods.contexts)
                .extracting(FetchContext::credential)
                .containsExactly(first, expired));
    }

    @Test
    void recognizesTheOwnerThatVersion030LoggedForAnOpaqueToken() {
        String loggedOwner =
                "credential " + Hashing.sha256().hashString("{\"type\":\"bearer\",\"token\":\"first\"}", UTF_8);

        assertThat(Identity.ANONYMOUS.bindTo(FIRST).owner()).isEqualTo(loggedOwner);
    }

    private ApiClient.Reply submitWithExpiry(String json) {
        String body = Json.MAPPER
                .valueToTree(selectValues("3").setPodCredential(FIRST).build())
                .toString()
                .replace("\"first\"", "\"opaque\"")
                .replace('"' + PodCredential.MAX_EXPIRY.toString() + '"', json);
        return executor.client().send("POST", "/v1/queries", body);
    }

    private PodCredential createBearer(Instant issuedAt, Instant expiresAt) {
        return new PodCredential.Bearer(cluster.issuer.signClaims(claims ->
                claims.issueTime(issuedAt == null ? null : Date.from(issuedAt)).expirationTime(Date.from(expiresAt))));
    }

    private static String formatResume(PodCredential credential) {
        return "{\"podCredential\": " + formatJson(credential) + "}";
    }

    private static String formatJson(Object value) {
        return Json.MAPPER.valueToTree(value).toString();
    }
}
