package io.ltq.server.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nimbusds.jose.util.Base64URL;
import io.ltq.api.ErrorCode;
import io.ltq.server.FakeIssuer;
import io.ltq.server.OffsetClock;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthenticatorTest {
    private static final String OPERATOR_TOKEN = "0123456789abcdef";

    @AutoClose
    private final FakeIssuer issuer = new FakeIssuer();

    private final OffsetClock clock = new OffsetClock();
    private final Authenticator authenticator = createAuthenticator(new AuthConfig(
            List.of(issuer.getUrl() + "/"),
            List.of("ltq"),
            false,
            List.of(issuer.getUrl() + " root"),
            OPERATOR_TOKEN,
            List.of()));

    @Test
    void namesTheUserByWebIdElseSubject() {
        assertThat(getUser(issuer.mintToken("alice"))).isEqualTo(issuer.getUrl() + " alice");
        assertThat(getUser(issuer.signClaims(claims -> claims.claim("webid", "https://a.example/#me"))))
                .isEqualTo(issuer.getUrl() + " https://a.example/#me");
    }

    @Test
    void rejectsInvalidClaims() {
        assertRejected(issuer.signClaims(claims -> claims.issuer("https://other.example")), "--issuer");
        assertRejected(issuer.signClaims(claims -> claims.expirationTime(null)), "no exp");
        assertRejected(
                issuer.signClaims(
                        claims -> claims.notBeforeTime(Date.from(Instant.now().plus(Duration.ofMinutes(10))))),
                "not valid before");
        assertRejected(issuer.signClaims(claims -> claims.subject(null)), "sub claim");
        assertRejected(issuer.signClaims(claims -> claims.audience("other")), "aud claim");
        assertRejected(issuer.signClaims(claims -> claims.claim("cnf", Map.of("jkt", "thumbprint"))), "bound to a key");
    }

    @ParameterizedTest
    @CsvSource({
        "https://id.example, , , true",
        "https://id.example, , solid, true",
        "https://id.example, , mail ltq, true",
        "https://id.example, , mail, false",
        "https://id.example, mail, mail, true",
        "https://id.example, mail, solid, false",
        "https://id.example, mail, , false",
        "http://id.example, , mail, false",
        "http://id.example, , solid, true",
        "http://localhost.example, , mail, false",
        "http://127.0.0.1.example, , mail, false",
        "https://localhost, , mail, false",
        "http://localhost:3000/, , mail, true",
        "http://127.0.0.1:9000, , mail, true",
        "http://[::1]:9000/realm, , mail, true",
        "http://127.0.0.1:9000, ltq, mail, false",
        "http://id.example, ltq, mail, false"
    })
    void acceptsOnlyAudiencesOfThisService(
            String issuerUrl, @Nullable String configuredAudiences, @Nullable String tokenAudiences, boolean expected) {
        AuthConfig config =
                new AuthConfig(List.of(issuerUrl), splitWords(configuredAudiences), false, List.of(), null, List.of());
        assertThat(config.acceptsAudience(splitWords(tokenAudiences)) || config.acceptsAnyAudience(issuerUrl))
                .isEqualTo(expected);
    }

    @Test
    void rejectsForgedTokens() {
        String[] alice = issuer.mintToken("alice").split("\\.", -1);
        String[] bob = issuer.mintToken("bob").split("\\.", -1);
        assertRejected(bob[0] + "." + alice[1] + "." + bob[2], "signature");
        assertRejected(Base64URL.encode("{\"alg\":\"none\"}") + "." + alice[1] + ".", "well-formed");
        assertRejected(Base64URL.encode("{\"alg\":\"HS256\"}") + "." + alice[1] + "." + alice[2], "RSA or ECDSA");
        assertRejected("text", "well-formed");
        assertRejected(Base64URL.encode("null") + "." + alice[1] + "." + alice[2], "well-formed");
        assertRejected(alice[0] + "." + Base64URL.encode("null") + "." + alice[2], "well-formed");
    }

    @Test
    void rejectsACachedTokenOnceItExpires() {
        String token = issuer.signClaims(
                claims -> claims.expirationTime(Date.from(Instant.now().plusSeconds(100))));
        assertThat(getUser(token)).isNotNull();
        clock.advanceTime(Duration.ofSeconds(100));
        assertRejected(token, "expired");
    }

    @Test
    void followsKeyRotation() {
        assertThat(getUser(issuer.mintToken("alice"))).isNotNull();
        String oldToken = issuer.mintToken("bob");
        issuer.rotateKey();
        assertThat(getUser(issuer.mintToken("carol"))).endsWith("carol");
        assertThat(getUser(issuer.mintToken("dave"))).endsWith("dave");
        assertThat(issuer.getKeyDownloadCount()).isEqualTo(2);
        assertRejected(oldToken, "signature");
    }

    @Test
    void rejectsAKeyThatWasWithdrawnWhileTheNodeWasIdle() {
        String knownToken = issuer.mintToken("alice");
        assertThat(getUser(knownToken)).isNotNull();
        String newToken = issuer.mintToken("bob");
        issuer.rotateKey();

        clock.advanceTime(Duration.ofSeconds(330));

        assertRejected(newToken, "signature");
        assertRejected(knownToken, "signature");
    }

    @Test
    void usesKnownKeysWhileTheIssuerIsDownButOnlyForFiveMinutes() {
        assertThat(getUser(issuer.mintToken("alice"))).isNotNull();
        issuer.startOutage();
        clock.advanceTime(Duration.ofMinutes(3));
        assertThat(getUser(issuer.mintToken("bob"))).endsWith("bob");
        clock.advanceTime(Duration.ofMinutes(2));
        assertFailure(
                authenticator.authenticateUser(createRequest("Bearer " + issuer.mintToken("bob"))),
                ErrorCode.UNAVAILABLE,
                "signing keys");
    }

    @Test
    void reportsUnknownKeyAsUnavailableWhileTheIssuerIsDown() {
        assertThat(getUser(issuer.mintToken("alice"))).isNotNull();
        issuer.startOutage();
        clock.advanceTime(Duration.ofMinutes(3));
        issuer.rotateKey();
        assertFailure(
                authenticator.authenticateUser(createRequest("Bearer " + issuer.mintToken("bob"))),
                ErrorCode.UNAVAILABLE,
                "signing keys");
    }

    @Test
    void ignoresTokensWithoutAnIssuer() {
        Authenticator anonymous =
                createAuthenticator(new AuthConfig(List.of(), List.of(), false, List.of(), OPERATOR_TOKEN, List.of()));
        String authorization = "Bearer " + issuer.mintToken("root");
        assertThat(anonymous.authenticateUser(createRequest(authorization)).join())
                .isEqualTo(Identity.ANONYMOUS);
        assertFailure(anonymous.authenticateOperator(createRequest(authorization)), ErrorCode.FORBIDDEN, "operator");
    }

    @Test
    void allowsAMissingButNotAnInvalidTokenIfAnonymousQueriesAreAllowed() {
        assertFailure(authenticator.authenticateUser(createRequest(null)), ErrorCode.INVALID_TOKEN, "Authorization");
        Authenticator lenient = createAuthenticator(
                new AuthConfig(List.of(issuer.getUrl()), List.of(), true, List.of(), null, List.of()));
        assertThat(lenient.authenticateUser(createRequest(null)).join()).isEqualTo(Identity.ANONYMOUS);
        assertFailure(lenient.authenticateUser(createRequest("Bearer text")), ErrorCode.INVALID_TOKEN, "well-formed");
    }

    @Test
    void recognizesOperatorsByTokenOrUser() {
        assertThat(authenticator
                        .authenticateOperator(createRequest("bearer " + OPERATOR_TOKEN))
                        .join())
                .isNotNull();
        assertThat(authenticator
                        .authenticateOperator(createRequest("Bearer " + issuer.mintToken("root")))
                        .join())
                .isNotNull();
        assertFailure(
                authenticator.authenticateOperator(createRequest("Bearer " + issuer.mintToken("alice"))),
                ErrorCode.FORBIDDEN,
                "operator");
    }

    @Test
    void keepsSignInOnIfTheIssuerOfItsFirstPolicyIsRemoved() {
        AtomicReference<List<String>> issuers = new AtomicReference<>(List.of(issuer.getUrl()));
        Authenticator joined = new Authenticator(
                new AuthConfig(List.of(), List.of(), false, List.of(), null, List.of()),
                new Authenticator.ClusterServices(issuers::get, null, null),
                Runnable::run,
                clock);

        issuers.set(List.of());

        assertFailure(joined.authenticateUser(createRequest(null)), ErrorCode.INVALID_TOKEN, "Authorization");
    }

    /** Bearer tokens of listed issuers have no proof, and an issuer whose address is blocked needs no fetcher. */
    private Authenticator createAuthenticator(AuthConfig config) {
        WebLookups lookups = new PodLookups(null, null, url -> true, Runnable::run, clock);
        return new Authenticator(
                config, new Authenticator.ClusterServices(config::issuers, lookups, null), Runnable::run, clock);
    }

    private static AuthRequest createRequest(@Nullable String authorization) {
        return new AuthRequest(authorization, List.of(), "GET", "/sparql", false);
    }

    private static List<String> splitWords(@Nullable String text) {
        return text == null ? List.of() : List.of(text.split(" "));
    }

    private String getUser(String token) {
        return authenticator
                .authenticateUser(createRequest("Bearer " + token))
                .join()
                .user();
    }

    private void assertRejected(String token, String expectedDetail) {
        assertFailure(
                authenticator.authenticateUser(createRequest("Bearer " + token)),
                ErrorCode.INVALID_TOKEN,
                expectedDetail);
    }

    private static void assertFailure(
            CompletableFuture<Identity> result, ErrorCode expectedCode, String expectedDetail) {
        assertThatThrownBy(result::join)
                .cause()
                .hasMessageContaining(expectedDetail)
                .hasFieldOrPropertyWithValue("code", expectedCode);
    }
}
