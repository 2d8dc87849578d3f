package io.ltq.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSObject;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jose.util.Base64URL;
import io.ltq.api.Json;
import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.ltq.engine.spi.FetchResult.Missed;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.Representation;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import io.ltq.fetch.credential.ClientCredentialsFetcher;
import io.ltq.fetch.credential.CredentialRegistry;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class BoundCredentialTest extends LoopbackFixture {
    private final AtomicInteger issuedCount = new AtomicInteger();
    private final AtomicInteger nextIssuerStatus = new AtomicInteger();
    private volatile int lastingIssuerStatus;
    private volatile String tokenType = "DPoP";
    private volatile String tokenEndpoint;
    private volatile int lifetimeSeconds = 600;

    @ParameterizedTest
    @EnumSource
    void signsNewProofForEachRequestAndAnswersNonceChallenge(Protocol protocol) throws Exception {
        ECKey key = new ECKeyGenerator(Curve.P_256).generate();
        TestServer pod = startServer(protocol, call -> {
            if (hasNonce(call, "pod-nonce")) {
                call.sendTurtle();
            } else {
                call.sendStatus(401, "www-authenticate", "DPoP error=\"use_dpop_nonce\"", "dpop-nonce", "pod-nonce");
            }
        });
        policy = new FetchPolicy(policy.podPatterns(), policy.allowedOrigins(), List.of(), policy.http2Origins(), true);
        PodCredential credential = new PodCredential.Dpop("token", key.toJSONObject());

        assertThat(fetchDocument(pod.getOrigin() + "/a/doc?page=1", credential)).isInstanceOf(Fetched.class);
        assertThat(fetchDocument(pod.getOrigin() + "/a/doc?page=2", credential)).isInstanceOf(Fetched.class);

        String tokenHash = Base64URL.encode(MessageDigest.getInstance("SHA-256").digest("token".getBytes(UTF_8)))
                .toString();
        for (Call call : pod.calls) {
            JWSObject proof = parseProof(call);
            assertThat(call.headers().get("authorization")).isEqualTo("DPoP token");
            assertThat(proof.verify(new ECDSAVerifier(key))).isTrue();
            assertThat(proof.getHeader().getJWK()).isEqualTo(key.toPublicJWK());
            assertThat(proof.getPayload().toJSONObject())
                    .containsEntry("htm", "GET")
                    .containsEntry("htu", pod.getOrigin() + "/a/doc")
                    .containsEntry("ath", tokenHash);
        }
        assertThat(pod.calls)
                .extracting(call -> parseProof(call).getPayload().toJSONObject().get("jti"))
                .hasSize(3)
                .doesNotHaveDuplicates();
    }

    @Test
    void doesNotServeCachedResponseToSameTokenWithOtherKey() throws JOSEException {
        TestServer pod = startServer(Protocol.HTTP_1, call -> call.sendTurtle("cache-control", "max-age=600"));
        for (JWK key : List.of(new ECKeyGenerator(Curve.P_384).generate(), new RSAKeyGenerator(2048).generate())) {
            assertThat(fetchDocument(pod.getOrigin() + "/a/doc", new PodCredential.Dpop("token", key.toJSONObject())))
                    .isInstanceOf(Fetched.class);
        }

        assertThat(pod.calls).hasSize(2);
    }

    @Test
    void omitsOptionalMembersOfTheKeyFromProofs() throws JOSEException {
        TestServer pod = startServer(Protocol.HTTP_1, Call::sendTurtle);
        ECKey key = new ECKeyGenerator(Curve.P_256).keyID("k".repeat(1000)).generate();

        fetchDocument(pod.getOrigin() + "/a/doc", new PodCredential.Dpop("token", key.toJSONObject()));

        assertThat(parseProof(pod.calls.get(0)).getHeader().getJWK().toJSONObject())
                .containsOnlyKeys("kty", "crv", "x", "y");
    }

    @Test
    void rejectsKeyWithoutPrivatePart() throws JOSEException {
        TestServer pod = startServer(Protocol.HTTP_1, Call::sendTurtle);
        PodCredential credential = new PodCredential.Dpop(
                "token",
                new ECKeyGenerator(Curve.P_256).generate().toPublicJWK().toJSONObject(),
                PodCredential.MAX_EXPIRY);

        assertThatThrownBy(() -> CredentialRegistry.validateCredential(credential))
                .hasMessageContaining("privateJwk");
        assertRejected(fetchDocument(pod.getOrigin() + "/a/doc", credential), "privateJwk");
    }

    @Test
    void obtainsOneTokenForManyRequestsAndReplacesRevokedOne() {
        PodCredential credential =
                new PodCredential.ClientCredentials(startIssuer().getOrigin(), "id", "secret");
        TestServer pod = startServer(
                Protocol.HTTP_1,
                call -> call.sendStatus(call.headers().get("authorization").equals("DPoP token-1") ? 401 : 200));

        assertThat(fetchDocuments(createUrls(20, index -> pod.getOrigin() + "/" + index + "/doc"), credential))
                .hasOnlyElementsOfType(Fetched.class);
        assertThat(issuedCount).hasValue(2);
    }

    @ParameterizedTest
    @EnumSource
    void sendsTokenRequestsWithinThePodLimit(Protocol protocol) {
        TestServer issuer = startIssuer(protocol);
        tokenEndpoint = issuer.getOrigin() + "/bob/token";
        TestServer pod = startServer(Protocol.HTTP_1, Call::sendTurtle);

        List<CompletableFuture<FetchResult>> results = IntStream.range(0, 8)
                .mapToObj(index -> startQuery(
                                List.of(pod.getOrigin() + "/" + index + "/doc"),
                                new PodCredential.ClientCredentials(issuer.getOrigin(), "id", "secret" + index))
                        .get(0))
                .toList();
        // An open session requests a refused token again after a second, which is as long as the last result takes.
        for (int index = 0; index < results.size(); index++) {
            results.get(index).thenRun(sessions.get(index)::close);
        }

        results.forEach(result -> assertRejected(result.join(), "HTTP status 401"));
        List<Call> grants = issuer.calls.stream()
                .filter(call -> call.path().equals("/bob/token"))
                .toList();
        assertThat(grants)
                .hasSize(16)
                .allMatch(call -> call.body().equals("grant_type=client_credentials&scope=webid"));
        assertWithinPodLimit(grants);
    }

    @Test
    void sharesResponsesBetweenTheNodesOfOneClientOnly() {
        String issuer = startIssuer().getOrigin();
        PodCredential credential = new PodCredential.ClientCredentials(issuer, "id", "secret");
        TestServer pod = startServer(Protocol.HTTP_1, call -> call.sendTurtle("cache-control", "private, max-age=600"));
        String url = pod.getOrigin() + "/a/doc";

        assertThat(startQueryOnNewNode(url, credential).join()).isInstanceOf(Fetched.class);
        assertThat(startQueryOnNewNode(url, credential).join()).isInstanceOf(Fetched.class);

        assertThat(issuedCount).hasValue(2);
        assertThat(pod.calls).hasSize(1);
        assertRejected(
                fetchDocument(url, new PodCredential.ClientCredentials(issuer, "id", "wrong")), "HTTP status 401");
    }

    @Test
    void servesAllNodesOfOneClientIfEachKeyGetsANonceChallenge() throws JOSEException {
        TestServer pod = startServer(Protocol.HTTP_1, call -> {
            if (hasNonce(call, "pod-nonce")) {
                call.sendTurtle();
            } else {
                call.sendStatus(401, "www-authenticate", "DPoP error=\"use_dpop_nonce\"", "dpop-nonce", "pod-nonce");
            }
        });
        AtomicInteger permitCount = new AtomicInteger();
        authority = (shard, nowNanos) -> PermitGrant.ALL.limitPermits(permitCount.get());
        List<CompletableFuture<FetchResult>> results = new ArrayList<>();
        for (int index = 0; index < 6; index++) {
            PodCredential.Dpop token = new PodCredential.Dpop(
                    "token-" + index, new ECKeyGenerator(Curve.P_256).generate().toJSONObject());
            results.addAll(startQuery(
                    List.of(pod.getOrigin() + "/a/doc"), new PodCredential.IssuedToken(token, "ab".repeat(32))));
        }
        await().until(() -> sessions.stream().allMatch(session -> session.getFaultDelayNanos() > 0));

        permitCount.set(SendAuthority.POD_PERMIT_COUNT);

        assertThat(results).extracting(CompletableFuture::join).hasOnlyElementsOfType(Fetched.class);
    }

    @Test
    void sendsNoQueuedRequestWithAReplacedTokenOfTheSameClient() throws JOSEException {
        Map<String, Object> key = new ECKeyGenerator(Curve.P_256).generate().toJSONObject();
        String clientHash = "ab".repeat(32);
        TestServer pod = startServer(
                Protocol.HTTP_2,
                call -> call.sendResponse(
                        200, call.headers().get("authorization").getBytes(UTF_8)));
        AtomicInteger permitCount = new AtomicInteger();
        authority = (shard, nowNanos) -> PermitGrant.ALL.limitPermits(permitCount.get());
        List<CompletableFuture<FetchResult>> results = startQuery(
                List.of(pod.getOrigin() + "/a/doc"),
                new PodCredential.IssuedToken(new PodCredential.Dpop("old", key), clientHash));
        await().until(() -> sessions.get(0).getFaultDelayNanos() > 0);

        sessions.get(0)
                .updateCredential(new PodCredential.IssuedToken(new PodCredential.Dpop("fresh", key), clientHash));
        permitCount.set(SendAuthority.POD_PERMIT_COUNT);

        assertThat(getBodyText(results.get(0).join())).isEqualTo("DPoP fresh");
    }

    @Test
    void readsNoIssuedTokenFromJson() {
        byte[] json = Json.encodeValue(
                new PodCredential.IssuedToken(new PodCredential.Dpop("token", Map.of("kty", "EC")), "ab".repeat(32)));

        assertThatThrownBy(() -> Json.decodeValue(json, PodCredential.class))
                .hasCauseInstanceOf(InvalidTypeIdException.class);
    }

    @Test
    void obtainsATokenWhileTheCommonPoolIsOccupied() {
        PodCredential credential =
                new PodCredential.ClientCredentials(startIssuer().getOrigin(), "id", "secret");
        TestServer pod = startServer(Protocol.HTTP_1, Call::sendTurtle);
        Semaphore occupation = new Semaphore(0);
        for (int index = 0; index < 2 * Runtime.getRuntime().availableProcessors(); index++) {
            ForkJoinPool.commonPool().execute(occupation::acquireUninterruptibly);
        }
        try {
            assertThat(fetchDocument(pod.getOrigin() + "/a/doc", credential)).isInstanceOf(Fetched.class);
        } finally {
            occupation.release(Integer.MAX_VALUE);
        }
    }

    @Test
    void doesNotBlameTheCredentialForASkippedTokenRequest() {
        String issuer = startIssuer().getOrigin();
        nextIssuerStatus.set(429);

        assertMissed(
                fetchDocument(issuer + "/a/doc", new PodCredential.ClientCredentials(issuer, "id", "secret")),
                Reason.POD_RATE_LIMIT,
                "no token from issuer");
    }

    @Test
    void asksAnIssuerAgainSoonAfterOneLongRetryAfter() {
        PodCredential credential =
                new PodCredential.ClientCredentials(startIssuer().getOrigin(), "id", "secret");
        TestServer pod = startServer(Protocol.HTTP_1, Call::sendTurtle);
        nextIssuerStatus.set(503);

        await().atMost(Duration.ofMinutes(1))
                .pollInterval(Duration.ofMillis(500))
                .until(() -> fetchDocument(pod.getOrigin() + "/a/doc", credential) instanceof Fetched);
    }

    @Test
    void waitsForAnIssuerWhileTheClusterCannotFetch() {
        PodCredential credential =
                new PodCredential.ClientCredentials(startIssuer().getOrigin(), "id", "secret");
        TestServer pod = startServer(Protocol.HTTP_1, Call::sendTurtle);
        AtomicInteger permitCount = new AtomicInteger();
        authority = (shard, nowNanos) -> PermitGrant.ALL.limitPermits(permitCount.get());
        List<CompletableFuture<FetchResult>> results = startQuery(List.of(pod.getOrigin() + "/a/doc"), credential);
        await().until(() -> sessions.get(0).getFaultDelayNanos() > 0);
        assertThat(servers).allMatch(server -> server.calls.isEmpty());

        permitCount.set(SendAuthority.POD_PERMIT_COUNT);

        assertThat(results.get(0).join()).isInstanceOf(Fetched.class);
    }

    @Test
    void renewsExpiringToken() {
        lifetimeSeconds = 1;
        PodCredential credential =
                new PodCredential.ClientCredentials(startIssuer().getOrigin() + "/", "id", "secret");
        TestServer pod = startServer(
                Protocol.HTTP_1,
                call -> call.sendResponse(
                        200, call.headers().get("authorization").getBytes(UTF_8)));

        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThat(getBodyText(fetchDocument(pod.getOrigin() + "/a/doc", credential)))
                        .isNotEqualTo("DPoP token-1"));
    }

    @ParameterizedTest
    @CsvSource({"0, Fetched", "502, Missed"})
    void usesNoResponseAfterTheLifetimeOfAnOpaqueToken(int issuerStatus, String expectedResult) {
        lifetimeSeconds = 20;
        AtomicLong offsetNanos = new AtomicLong();
        timeSource = new TimeSource() {
            @Override
            public long getNanos() {
                return System.nanoTime() + offsetNanos.get();
            }

            @Override
            public long getEpochMillis() {
                return System.currentTimeMillis() + offsetNanos.get() / 1_000_000;
            }
        };
        PodCredential credential =
                new PodCredential.ClientCredentials(startIssuer().getOrigin(), "id", "secret");
        TestServer pod = startServer(Protocol.HTTP_1, call -> {
            boolean isExpired = call.headers().get("authorization").equals("DPoP token-1");
            if (isExpired) {
                lastingIssuerStatus = issuerStatus;
                offsetNanos.set(SECONDS.toNanos(lifetimeSeconds));
            }
            call.sendStatus(isExpired ? 404 : 200);
        });

        FetchResult result = fetchDocument(pod.getOrigin() + "/a/doc", credential);

        assertThat(result.getClass().getSimpleName()).as("%s", result).isEqualTo(expectedResult);
        assertThat(pod.calls).isNotEmpty();
    }

    @ParameterizedTest
    @EnumSource(names = {"ISSUER_METADATA", "LISTED_ISSUER_METADATA"})
    void suspectsItsRouteToAnIssuerOnlyIfThatIsListed(Representation representation) {
        TestServer stopped = new TestServer(Protocol.HTTP_1, null, Call::sendTurtle);
        String origin = stopped.getOrigin();
        stopped.close();
        policy = new FetchPolicy(List.of(), List.of(origin), List.of(), List.of(), true);

        assertMissed(
                RepresentationTest.fetchRepresentation(this, origin + "/keys", representation), Reason.UNREACHABLE);

        assertThat(getFetcher().getRouteMonitor().listSuspectOrigins(RouteMonitor.Scope.NAMED_ORIGIN))
                .isEqualTo(representation == Representation.LISTED_ISSUER_METADATA ? List.of(origin) : List.of());
    }

    @Test
    void sendsNothingToPodsWithoutBoundToken() {
        String issuer = startIssuer().getOrigin();
        TestServer pod = startServer(Protocol.HTTP_1, Call::sendTurtle);
        tokenType = "Bearer";
        String url = pod.getOrigin() + "/a/doc";

        assertRejected(
                fetchDocument(url, new PodCredential.ClientCredentials(issuer, "id", "wrong")), "HTTP status 401");
        assertRejected(
                fetchDocument(url, new PodCredential.ClientCredentials(issuer, "id", "secret")),
                "token_type is not DPoP");
        assertThat(pod.calls).isEmpty();
    }

    @Test
    void appliesAddressGuardToTokenEndpoint() {
        String issuer = startIssuer().getOrigin();
        TestServer unlisted = addServer(new TestServer(Protocol.HTTP_1, null, Call::sendTurtle));
        tokenEndpoint = unlisted.getOrigin() + "/token";

        assertRejected(
                fetchDocument(issuer + "/a/doc", new PodCredential.ClientCredentials(issuer, "id", "secret")),
                "no token from issuer " + issuer);
        assertThat(unlisted.calls).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "/a/2027-01-08T10:00:00Z, /a/2027-01-08T10%3A00%3A00Z",
        "'/a/me@home/1+1,2', /a/me%40home/1%2B1%2C2",
        "/a/%C3%A9%2F:%21, /a/%C3%A9%2F%3A!"
    })
    void learnsWhichSpellingOfTheUrlAServerExpects(String path, String encodedPath) throws JOSEException {
        AtomicReference<String> expectedPath = new AtomicReference<>(encodedPath);
        TestServer pod = startServer(Protocol.HTTP_1, call -> {
            Object claimedUrl = parseProof(call).getPayload().toJSONObject().get("htu");
            call.sendStatus(claimedUrl.equals("http://" + call.headers().get("host") + expectedPath.get()) ? 200 : 401);
        });
        PodCredential credential = new PodCredential.Dpop(
                "token", new ECKeyGenerator(Curve.P_256).generate().toJSONObject());
        String url = pod.getOrigin() + path;

        assertThat(fetchDocument(url, credential)).isInstanceOf(Fetched.class);
        assertThat(fetchDocument(url, credential)).isInstanceOf(Fetched.class);
        assertThat(pod.calls).hasSize(3);
        expectedPath.set(path);
        assertThat(fetchDocument(url, credential)).isInstanceOf(Fetched.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"RS256", "PS256", "ES384"})
    void signsWithExpensiveKeysOutsideTheEventLoops(String algorithmName) throws JOSEException {
        JWSAlgorithm algorithm = JWSAlgorithm.parse(algorithmName);
        JWK key = algorithm.equals(JWSAlgorithm.ES384)
                ? new ECKeyGenerator(Curve.P_384).generate()
                : new RSAKeyGenerator(2048).algorithm(algorithm).generate();
        TestServer pod = startServer(Protocol.HTTP_2, Call::sendTurtle);

        assertThat(fetchDocuments(
                        createUrls(12, index -> pod.getOrigin() + "/a/" + index),
                        new PodCredential.Dpop("token", key.toJSONObject())))
                .hasOnlyElementsOfType(Fetched.class);

        assertThat(getFetcher().getSigningNanos()).isPositive();
        JWSVerifier verifier =
                key instanceof ECKey ecKey ? new ECDSAVerifier(ecKey) : new RSASSAVerifier(key.toRSAKey());
        for (Call call : pod.calls) {
            JWSObject proof = parseProof(call);
            assertThat(proof.getHeader().getAlgorithm()).isEqualTo(algorithm);
            assertThat(proof.verify(verifier)).isTrue();
            assertThat(proof.getPayload().toJSONObject()).containsEntry("htu", pod.getOrigin() + call.path());
        }
    }

    @Test
    void usesARenewedCredentialForOpenAndQueuedRequests() {
        CompletableFuture<Void> renewed = new CompletableFuture<>();
        TestServer pod = startServer(
                Protocol.HTTP_2,
                call -> renewed.thenRun(() ->
                        call.sendStatus(call.headers().get("authorization").equals("Bearer fresh") ? 200 : 401)));
        List<CompletableFuture<FetchResult>> results = startQuery(
                createUrls(12, index -> pod.getOrigin() + "/a/" + index), new PodCredential.Bearer("expired"));
        await().until(() -> !pod.calls.isEmpty());

        sessions.get(0).updateCredential(new PodCredential.Bearer("fresh"));
        renewed.complete(null);

        assertThat(results).extracting(CompletableFuture::join).hasOnlyElementsOfType(Fetched.class);
    }

    @Test
    void sendsNoQueuedRequestWithAReplacedToken() {
        TestServer pod = startServer(
                Protocol.HTTP_2,
                call -> call.sendResponse(
                        200, call.headers().get("authorization").getBytes(UTF_8)));
        AtomicInteger permitCount = new AtomicInteger();
        authority = (shard, nowNanos) -> PermitGrant.ALL.limitPermits(permitCount.get());
        List<CompletableFuture<FetchResult>> results =
                startQuery(List.of(pod.getOrigin() + "/a/doc"), new PodCredential.Bearer("old"));
        await().until(() -> sessions.get(0).getFaultDelayNanos() > 0);

        sessions.get(0).updateCredential(new PodCredential.Bearer("fresh"));
        permitCount.set(SendAuthority.POD_PERMIT_COUNT);

        assertThat(getBodyText(results.get(0).join())).isEqualTo("Bearer fresh");
    }

    /** Each node obtains its own token, and the fixture's fetcher is the owner of all pods. */
    private CompletableFuture<FetchResult> startQueryOnNewNode(String url, PodCredential credential) {
        long nowNanos = System.nanoTime();
        CompletableFuture<FetchResult> result = new CompletableFuture<FetchResult>().orTimeout(2, MINUTES);
        FetchSession session = new ClientCredentialsFetcher(
                        getFetcher(), GlobalEventExecutor.INSTANCE, TimeSource.SYSTEM)
                .openSession(
                        new FetchContext(
                                user, credential, nowNanos, nowNanos + MINUTES.toNanos(1), fetchTimeoutMs, 600),
                        (requestId, fetched) -> result.complete(fetched));
        sessions.add(session);
        session.requestDocument(0, url, FetchPriority.URGENT);
        session.flushRequests();
        return result;
    }

    private static void assertRejected(FetchResult result, String expectedDetail) {
        assertThat(result).isInstanceOfSatisfying(Missed.class, missed -> {
            assertThat(missed.reason()).isEqualTo(Reason.CREDENTIAL_REJECTED);
            assertThat(missed.httpStatus()).isZero();
            assertThat(missed.detail()).contains(expectedDetail);
        });
    }

    private TestServer startIssuer() {
        return startIssuer(Protocol.HTTP_1);
    }

    private TestServer startIssuer(Protocol protocol) {
        String expectedAuthorization = "Basic " + Base64.getEncoder().encodeToString("id:secret".getBytes(UTF_8));
        TestServer issuer = startServer(protocol, call -> {
            int status = Math.max(nextIssuerStatus.getAndSet(0), lastingIssuerStatus);
            if (status != 0) {
                call.sendStatus(status, "retry-after", "3600");
            } else if (call.path().equals("/.well-known/openid-configuration")) {
                sendJson(call, 200, Map.of("token_endpoint", tokenEndpoint));
            } else if (!hasNonce(call, "issuer-nonce")) {
                sendJson(call, 400, Map.of("error", "use_dpop_nonce"));
            } else if (!call.headers().get("authorization").equals(expectedAuthorization)
                    || !call.body().contains("grant_type=client_credentials")) {
                sendJson(call, 401, Map.of("error", "invalid_client"));
            } else {
                sendJson(
                        call,
                        200,
                        Map.of(
                                "access_token",
                                "token-" + issuedCount.incrementAndGet(),
                                "token_type",
                                tokenType,
                                "expires_in",
                                lifetimeSeconds));
            }
        });
        tokenEndpoint = issuer.getOrigin() + "/token";
        return issuer;
    }

    private static void sendJson(Call call, int status, Map<String, Object> body) {
        call.sendResponse(
                status, Json.MAPPER.valueToTree(body).toString().getBytes(UTF_8), "dpop-nonce", "issuer-nonce");
    }

    private static boolean hasNonce(Call call, String nonce) {
        return nonce.equals(parseProof(call).getPayload().toJSONObject().get("nonce"));
    }

    private static JWSObject parseProof(Call call) {
        return Assertions.assertDoesNotThrow(
                () -> JWSObject.parse(call.headers().get("dpop")));
    }
}
