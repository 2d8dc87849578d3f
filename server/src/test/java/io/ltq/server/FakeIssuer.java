package io.ltq.server;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** An OpenID issuer on a loopback port. */
public final class FakeIssuer implements AutoCloseable {
    private final HttpServer server;
    private final AtomicInteger keyDownloadCount = new AtomicInteger();
    private volatile boolean available = true;
    private volatile ECKey key = generateKey();

    public FakeIssuer() {
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
        addDocument("/.well-known/openid-configuration", () -> "{\"jwks_uri\":\"" + getUrl() + "/keys\"}");
        addDocument("/keys", () -> {
            keyDownloadCount.incrementAndGet();
            return getKeySet();
        });
        server.start();
    }

    public String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    public String getKeySet() {
        return new JWKSet(key).toString();
    }

    public int getKeyDownloadCount() {
        return keyDownloadCount.get();
    }

    public void startOutage() {
        available = false;
    }

    public void rotateKey() {
        key = generateKey();
    }

    public String mintToken(String subject) {
        return signClaims(claims -> claims.subject(subject));
    }

    /** Signs claims that are valid for an hour, as changed by {@code customizer}. */
    public String signClaims(Consumer<JWTClaimsSet.Builder> customizer) {
        JWTClaimsSet.Builder claims = new JWTClaimsSet.Builder()
                .issuer(getUrl())
                .subject("alice")
                .audience("ltq")
                .expirationTime(Date.from(Instant.now().plus(Duration.ofHours(1))));
        customizer.accept(claims);
        SignedJWT jwt = new SignedJWT(
                new JWSHeader.Builder(JWSAlgorithm.ES256).keyID(key.getKeyID()).build(), claims.build());
        try {
            jwt.sign(new ECDSASigner(key));
        } catch (JOSEException exception) {
            throw new IllegalStateException(exception);
        }
        return jwt.serialize();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void addDocument(String path, Supplier<String> content) {
        server.createContext(path, exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(available ? 200 : 500, 0);
                exchange.getResponseBody().write(content.get().getBytes(StandardCharsets.UTF_8));
            }
        });
    }

    /** Returns a key whose id is its thumbprint. */
    static ECKey generateKey() {
        try {
            return new ECKeyGenerator(Curve.P_256).keyIDFromThumbprint(true).generate();
        } catch (JOSEException exception) {
            throw new IllegalStateException(exception);
        }
    }
}
