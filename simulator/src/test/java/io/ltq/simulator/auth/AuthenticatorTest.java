package io.ltq.simulator.auth;

import static io.ltq.simulator.auth.DpopProofs.createClaims;
import static io.ltq.simulator.auth.DpopProofs.signProof;
import static io.ltq.simulator.content.PodContent.ANONYMOUS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.jwk.ECKey;
import io.ltq.api.PodCredential;
import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.world.World;
import io.ltq.simulator.world.WorldSettings;
import java.text.ParseException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AuthenticatorTest {
    private static final int USER = 42;
    private static final String URL = "http://127.0.0.1:11001/u0/profile";

    private final Instant expiry = Instant.now().plusSeconds(600);
    private final TokenIssuer issuer = createIssuer(1);
    private final Authenticator authenticator =
            new Authenticator(new TokenCache(createIssuer(1)), AuthSettings.DEFAULT);
    private final PodCredential.Dpop credential = issuer.createDpopCredential(USER, expiry);

    @Test
    void acceptsATokenFromAnotherIssuerInstanceUntilItExpires() {
        String token = issuer.mintToken(USER, expiry);
        assertThat(token).hasSizeBetween(500, 700);
        assertThat(authenticateBearer(token)).isEqualTo(USER);
        assertThat(authenticator.authenticateBearer("Bearer " + token, expiry.toEpochMilli()))
                .isEqualTo(ANONYMOUS);
    }

    @Test
    void rejectsMalformedForeignAndKeyBoundBearerTokens() {
        assertThat(List.of("", "a.b.c", createIssuer(2).mintToken(USER, expiry), credential.token()))
                .map(this::authenticateBearer)
                .containsOnly(ANONYMOUS);
    }

    @Test
    void acceptsAProofOnce() throws Exception {
        String proof = signProof(parseKey(), createClaims("GET", URL, credential.token()));
        assertThat(authenticateDpop(proof)).isEqualTo(USER);
        assertThat(authenticateDpop(proof)).isEqualTo(ANONYMOUS);
    }

    @ParameterizedTest
    @CsvSource({"htm, POST", "htu, " + URL + "#me", "ath, other", "ath,", "jti,", "iat,"})
    void rejectsAProofWithAWrongOrMissingClaim(String name, String value) throws Exception {
        String proof = signProof(
                parseKey(), createClaims("GET", URL, credential.token()).claim(name, value));
        assertThat(authenticateDpop(proof)).isEqualTo(ANONYMOUS);
    }

    @Test
    void rejectsAProofWithAnotherKeyOrSignature() throws Exception {
        String proof = signProof(parseKey(), createClaims("GET", URL, credential.token()));
        String foreignProof = signProof(EcKeys.deriveKey(9, "other"), createClaims("GET", URL, credential.token()));
        String mixedProof =
                proof.substring(0, proof.lastIndexOf('.')) + foreignProof.substring(foreignProof.lastIndexOf('.'));
        assertThat(List.of(foreignProof, mixedProof, "", "a.b.c"))
                .map(this::authenticateDpop)
                .containsOnly(ANONYMOUS);
    }

    private static TokenIssuer createIssuer(long seed) {
        OriginLayout layout = OriginLayout.ofPortRange(false, List.of("127.0.0.1"), 11_000, 1);
        return new TokenIssuer(new World(WorldSettings.of().withSeed(seed), layout));
    }

    private ECKey parseKey() throws ParseException {
        return ECKey.parse(credential.privateJwk());
    }

    private int authenticateBearer(String token) {
        return authenticator.authenticateBearer("Bearer " + token, System.currentTimeMillis());
    }

    private int authenticateDpop(String proof) {
        return authenticator.authenticateDpop("DPoP " + credential.token(), proof, URL, System.currentTimeMillis());
    }
}
