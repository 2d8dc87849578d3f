package io.ltq.server.warmup;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JOSEObjectType;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import io.ltq.api.QueryRequest;
import io.ltq.fetch.credential.NativeCrypto;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.RequestOptions;
import java.time.Instant;
import java.util.Date;
import java.util.Map;
import java.util.UUID;

/** An OpenID issuer on a loopback port, with a key that never leaves the process. Thread-safe. */
public final class WarmUpIssuer {
    public static final String AUDIENCE = "warm-up";

    private final ECKey key;
    private final String keyThumbprint;
    private final ECDSASigner signer;
    private final String url;

    public WarmUpIssuer(Vertx vertx) {
        try {
            key = new ECKeyGenerator(Curve.P_256).generate();
            keyThumbprint = key.computeThumbprint().toString();
            signer = new ECDSASigner(key);
        } catch (JOSEException exception) {
            throw new IllegalStateException("cannot generate a P-256 key", exception);
        }
        NativeCrypto.findProvider().ifPresent(signer.getJCAContext()::setProvider);
        url = WarmUpPods.startServer(vertx, this::serveRequest);
    }

    public String getUrl() {
        return url;
    }

    /** Adds the headers with which {@code user} sends {@code request} to {@code nodeUrl}. */
    void authorizeRequest(RequestOptions request, String nodeUrl, String user, boolean usesDpop) {
        Instant now = Instant.now();
        JWTClaimsSet.Builder token = new JWTClaimsSet.Builder()
                .issuer(url)
                .subject(user)
                .audience(AUDIENCE)
                .expirationTime(Date.from(now.plusMillis(QueryRequest.DEFAULT_TIMEOUT_MS)));
        if (usesDpop) {
            token.claim("cnf", Map.of("jkt", keyThumbprint));
            request.putHeader(
                    "DPoP",
                    signJwt(
                            new JWSHeader.Builder(JWSAlgorithm.ES256)
                                    .type(new JOSEObjectType("dpop+jwt"))
                                    .jwk(key.toPublicJWK()),
                            new JWTClaimsSet.Builder()
                                    .jwtID(UUID.randomUUID().toString())
                                    .issueTime(Date.from(now))
                                    .claim("htm", request.getMethod().name())
                                    .claim("htu", nodeUrl + request.getURI())));
        }
        request.putHeader(
                HttpHeaders.AUTHORIZATION,
                (usesDpop ? "DPoP " : "Bearer ") + signJwt(new JWSHeader.Builder(JWSAlgorithm.ES256), token));
    }

    private String signJwt(JWSHeader.Builder header, JWTClaimsSet.Builder claims) {
        SignedJWT jwt = new SignedJWT(header.build(), claims.build());
        try {
            jwt.sign(signer);
        } catch (JOSEException exception) {
            throw new IllegalStateException("cannot create an ES256 signature", exception);
        }
        return jwt.serialize();
    }

    private void serveRequest(HttpServerRequest request) {
        request.response()
                .end(
                        request.path().equals("/keys")
                                ? new JWKSet(key.toPublicJWK()).toString()
                                : "{\"jwks_uri\":\"" + url + "/keys\"}");
    }
}
