package io.ltq.server;

import static io.ltq.server.ApiClient.selectValues;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.hash.Hashing;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.util.Base64URL;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.PodCredential;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchConfig;
import io.ltq.server.ApiClient.Reply;
import io.ltq.server.TestCluster.TestNode;
import io.ltq.server.auth.PodLookups;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DpopSignInTest {
    private static final String PATH = "/v1/queries";
    private static final String WEB_ID = FakePods.ORIGIN + "profile#me";
    private static final String OWN_ISSUER = FakePods.ORIGIN + "idp/";

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    private final TestNode node = cluster.startNode();
    private final ECKey key = FakeIssuer.generateKey();
    private final String token = mintToken(claims -> {});

    @BeforeEach
    void publishDocuments() {
        publishProfile(cluster.issuer.getUrl() + "/");
        cluster.pods.documents.put(
                "idp/.well-known/openid-configuration", "{\"jwks_uri\": \"" + OWN_ISSUER + "keys\"}");
        cluster.pods.documents.put("idp/keys", cluster.issuer.getKeySet());
    }

    @Test
    void acceptsProofsForTheNodesUrlsAndWithholdsTheTokenFromPods() {
        String nodeUrl = node.member().url();
        String tokenHash = Base64URL.encode(
                        Hashing.sha256().hashString(token, UTF_8).asBytes())
                .toString();

        for (String baseUrl :
                List.of(nodeUrl, nodeUrl.replace("127.0.0.1", "localhost"), "HTTPS://LTQ.example:443/api")) {
            String proof =
                    createProof(claims -> claims.claim("htu", baseUrl + PATH).claim("ath", tokenHash));
            assertThat(submitQuery(node, token, proof).getEvents("row")).hasSize(3);
        }

        assertThat(cluster.pods.contexts)
                .last()
                .extracting(FetchContext::credential)
                .isEqualTo(new PodCredential.Withheld());
    }

    @Test
    void rejectsInvalidProofs() {
        Instant now = Instant.now();
        assertRejected(createProof(claims -> claims.claim("htm", "GET")), "htm POST");
        assertRejected(createProof(claims -> claims.claim("htu", TestCluster.PUBLIC_URL + "/sparql")), "htu");
        assertRejected(createProof(claims -> claims.claim("htu", "https://pod.example" + PATH)), "--public-url");
        assertRejected(createProof(claims -> claims.claim("htu", null)), "htu");
        assertRejected(createProof(claims -> claims.claim("htu", 1)), "well-formed");
        assertRejected(createProof(claims -> claims.issueTime(Date.from(now.minusSeconds(130)))), "iat");
        assertRejected(createProof(claims -> claims.issueTime(Date.from(now.plusSeconds(300)))), "iat");
        assertRejected(createProof(claims -> claims.issueTime(null)), "iat");
        assertRejected(createProof(claims -> claims.jwtID(null)), "jti");
        assertRejected(createProof(claims -> claims.claim("ath", "other")), "ath");

        ECKey otherKey = FakeIssuer.generateKey();
        assertRejected(signProof("JWT", key, key, claims -> {}), "typ");
        assertRejected(signProof("dpop+jwt", otherKey, otherKey, claims -> {}), "to which the token is bound");
        assertRejected(signProof("dpop+jwt", key, otherKey, claims -> {}), "signature");
        assertRejected("text", "well-formed");
        submitQuery(node, token).assertProblem(ErrorCode.INVALID_TOKEN, "got 0");
        submitQuery(node, token, createProof(), createProof()).assertProblem(ErrorCode.INVALID_TOKEN, "got 2");
    }

    @Test
    void requiresTheSchemeThatMatchesTheToken() {
        node.client()
                .withToken(token)
                .runQuery(selectValues("3"))
                .assertProblem(ErrorCode.INVALID_TOKEN, "Authorization: DPoP");
        submitQuery(node, cluster.issuer.mintToken("alice"), createProof())
                .assertProblem(ErrorCode.INVALID_TOKEN, "Authorization: Bearer");
    }

    @Test
    void rejectsAReusedProofAtEveryNodeAlthoughOneIsUnreachable() {
        List<TestNode> nodes = Stream.concat(
                        Stream.of(node), Stream.generate(cluster::startNode).limit(3))
                .toList();
        await().until(() -> nodes.stream().allMatch(cluster::hasCaughtUp));
        cluster.addUnreachableMember();

        for (TestNode first : nodes) {
            String proof = createProof();
            assertThat(submitQuery(first, token, proof).status()).isEqualTo(201);
            nodes.forEach(
                    second -> submitQuery(second, token, proof).assertProblem(ErrorCode.INVALID_TOKEN, "used before"));
        }
        node.client().send("POST", "/internal/key-bindings", "").assertProblem(ErrorCode.NOT_FOUND, "only nodes");
    }

    @Test
    void rejectsAReusedProofAtNodesThatJoinedAfterItsUse() {
        String proof = createProof();
        assertThat(submitQuery(node, token, proof).status()).isEqualTo(201);
        List<TestNode> successors = List.of(cluster.startNode(), cluster.startNode());
        await().until(() -> cluster.hasCaughtUp(successors.get(0)) && cluster.hasCaughtUp(successors.get(1)));

        cluster.members.remove(node.member());

        submitQuery(successors.get(0), token, proof).assertProblem(ErrorCode.INVALID_TOKEN, "used before");
    }

    @Test
    void rejectsReusedProofsWhileSeveralNodesJoinTogether() {
        String proof = createProof();
        assertThat(submitQuery(node, token, proof).status()).isEqualTo(201);

        for (TestNode joining : cluster.startJoiningNodes(node)) {
            submitQuery(joining, token, proof).assertProblem(ErrorCode.INVALID_TOKEN, "used before");
        }
    }

    @Test
    void answersUnavailableOnceTheWorkersHaveStopped() {
        cluster.authWorkers = task -> {
            throw new RejectedExecutionException("the pool is terminated");
        };

        submitQuery(node, token, createProof()).assertProblem(ErrorCode.UNAVAILABLE, "stopping");
    }

    @Test
    void servesAForwardedCallOnOneProof() {
        ApiClient peer = cluster.startNode().client().withToken(null);
        String path = submitQuery(node, token, createProof()).getHeader("Location") + "/rows";
        String proof = createProof(claims -> claims.claim("htm", "GET").claim("htu", TestCluster.PUBLIC_URL + path));

        Reply page = peer.get(path + "?limit=2", "Authorization", "DPoP " + token, "DPoP", proof);

        assertThat(page.getJson().path("rows")).hasSize(2);
    }

    @Test
    void requiresTheWebIdToNameTheIssuer() {
        publishProfile("https://other.example/");
        submitQuery(node, token, createProof()).assertProblem(ErrorCode.INVALID_TOKEN, "solid:oidcIssuer");
        publishProfile(cluster.issuer.getUrl());
        assertThat(submitQuery(node, token, createProof()).status()).isEqualTo(201);

        cluster.pods.documents.remove("profile");
        cluster.authClock.advanceTime(Duration.ofMinutes(5));
        String laterProof = createProof(
                claims -> claims.issueTime(Date.from(Instant.ofEpochMilli(cluster.authClock.getEpochMillis()))));
        submitQuery(node, token, laterProof).assertProblem(ErrorCode.INVALID_TOKEN, "but is absent");
    }

    @Test
    void rejectsAWebIdThatIsNoHttpIri() {
        for (String webId : List.of("urn:alice", WEB_ID + "> ?p ?o . <x")) {
            assertThat(submitQuery(node, mintToken(claims -> claims.claim("webid", webId)), createProof())
                            .status())
                    .isEqualTo(401);
        }
    }

    @Test
    void trustsTheIssuerThatAWebIdNamesOnlyWhileThePolicySaysSo() {
        String ownToken = mintToken(claims -> claims.issuer(OWN_ISSUER));
        submitQuery(node, ownToken, createProof()).assertProblem(ErrorCode.INVALID_TOKEN, "--issuer");
        assertThat(cluster.pods.contexts).as("lookups").isEmpty();

        cluster.trustedIssuers = List.of("*");
        submitQuery(node, ownToken, createProof()).assertProblem(ErrorCode.INVALID_TOKEN, "solid:oidcIssuer");
        node.client()
                .withToken(cluster.issuer.signClaims(
                        claims -> claims.issuer(OWN_ISSUER).claim("webid", WEB_ID)))
                .runQuery(selectValues("3"))
                .assertProblem(ErrorCode.INVALID_TOKEN, "solid:oidcIssuer");
        submitQuery(node, mintToken(claims -> claims.issuer(OWN_ISSUER).claim("webid", null)), createProof())
                .assertProblem(ErrorCode.INVALID_TOKEN, "webid claim");
        submitQuery(node, mintToken(claims -> claims.issuer(FakePods.ORIGIN + "missing")), createProof())
                .assertProblem(ErrorCode.INVALID_TOKEN, "no public document");
        publishProfile(OWN_ISSUER);
        assertThat(submitQuery(node, ownToken, createProof()).status()).isEqualTo(201);

        cluster.trustedIssuers = List.of();
        submitQuery(node, ownToken, createProof()).assertProblem(ErrorCode.INVALID_TOKEN, "--issuer");
    }

    @Test
    void loadsTheKeysOfAListedIssuerThroughTheFetcherIfItMayBeAPod() {
        cluster.trustedIssuers = List.of(OWN_ISSUER);

        Reply reply = node.client()
                .withToken(cluster.issuer.signClaims(claims -> claims.issuer(OWN_ISSUER)))
                .runQuery(selectValues("3"));

        assertThat(reply.status()).isEqualTo(201);
    }

    @Test
    void spreadsProfileLookupsOverEnoughUsersForAPodToShedTheirExcess() {
        PodLookups lookups =
                new PodLookups(node.engine(), cluster.pods, url -> false, Runnable::run, TimeSource.SYSTEM);
        publishProfile(OWN_ISSUER);

        for (int index = 0; index < 3 * FetchConfig.MIN_SHEDDING_USER_COUNT; index++) {
            assertThat(lookups.fetchIssuers(WEB_ID).join()).containsExactly(OWN_ISSUER);
        }

        assertThat(cluster.pods.contexts.stream().map(FetchContext::user).distinct())
                .hasSize(FetchConfig.MIN_SHEDDING_USER_COUNT);
    }

    private void publishProfile(String issuer) {
        cluster.pods.documents.put("profile", """
                PREFIX solid: <http://www.w3.org/ns/solid/terms#>
                <#me> solid:oidcIssuer <%s> . <#other> solid:oidcIssuer <%s>, <%s> .
                """.formatted(issuer, cluster.issuer.getUrl(), OWN_ISSUER));
    }

    private String mintToken(Consumer<JWTClaimsSet.Builder> customizer) {
        return cluster.issuer.signClaims(claims -> customizer.accept(
                claims.audience("solid").claim("webid", WEB_ID).claim("cnf", Map.of("jkt", key.getKeyID()))));
    }

    private String createProof() {
        return createProof(claims -> {});
    }

    private String createProof(Consumer<JWTClaimsSet.Builder> customizer) {
        return signProof("dpop+jwt", key, key, customizer);
    }

    private static String signProof(
            String type, ECKey namedKey, ECKey signingKey, Consumer<JWTClaimsSet.Builder> customizer) {
        JWTClaimsSet.Builder claims = new JWTClaimsSet.Builder()
                .jwtID(UUID.randomUUID().toString())
                .issueTime(Date.from(Instant.now()))
                .claim("htm", "POST")
                .claim("htu", TestCluster.PUBLIC_URL + PATH);
        customizer.accept(claims);
        SignedJWT proof = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.ES256)
                        .type(new JOSEObjectType(type))
                        .jwk(namedKey.toPublicJWK())
                        .build(),
                claims.build());
        Assertions.assertDoesNotThrow(() -> proof.sign(new ECDSASigner(signingKey)));
        return proof.serialize();
    }

    private void assertRejected(String proof, String expectedDetail) {
        Reply reply = submitQuery(node, token, proof);
        reply.assertProblem(ErrorCode.INVALID_TOKEN, expectedDetail);
        assertThat(reply.getHeader("WWW-Authenticate")).startsWith("DPoP ").contains("invalid_dpop_proof");
    }

    private static Reply submitQuery(TestNode target, String accessToken, String... proofs) {
        String[] headers = Stream.concat(
                        Stream.of("Authorization", "DPoP " + accessToken),
                        Stream.of(proofs).flatMap(proof -> Stream.of("DPoP", proof)))
                .toArray(String[]::new);
        return target.client()
                .withToken(null)
                .send("POST", PATH, Json.encodeValue(selectValues("3").build()), headers);
    }
}
