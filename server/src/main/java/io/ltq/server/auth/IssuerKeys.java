package io.ltq.server.auth;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.nimbusds.jose.jwk.JWKSet;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.engine.spi.TimeSource;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.text.ParseException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The signing keys of one OpenID issuer, found through its discovery document. Thread-safe; no method blocks.
 *
 * <p>Downloads are coalesced and spaced, so forged tokens cannot flood the issuer. A download that comes too soon is
 * delayed and not refused, so those tokens cannot make a rotated key fail either.
 */
final class IssuerKeys {
    private static final Logger LOG = LoggerFactory.getLogger(IssuerKeys.class);
    private static final Duration DOWNLOAD_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration MIN_DOWNLOAD_INTERVAL = Duration.ofMillis(500);
    private static final Duration MAX_KEY_AGE = Duration.ofMinutes(5);

    private final String issuer;
    private final HttpClient client;
    private final TimeSource time;
    private @Nullable JWKSet keys;
    private @Nullable CompletableFuture<JWKSet> download;
    private long keysLoadedAtNanos;
    private long nextDownloadNanos;

    /** Takes {@code issuer} without a trailing slash. */
    IssuerKeys(String issuer, HttpClient client, TimeSource time) {
        this.issuer = issuer;
        this.client = client;
        this.time = time;
        nextDownloadNanos = time.getNanos();
    }

    /** Returns the last known keys. Old ones are refreshed in the background, and stay in use if the issuer is down. */
    synchronized JWKSet getCachedKeys() {
        if (keys == null) {
            return new JWKSet();
        }
        JWKSet cachedKeys = keys;
        if (time.getNanos() - keysLoadedAtNanos > MAX_KEY_AGE.toNanos()) {
            refreshKeys();
        }
        return cachedKeys;
    }

    /** Downloads the current keys. The future fails with {@code unavailable}. */
    synchronized CompletableFuture<JWKSet> refreshKeys() {
        if (download == null || download.isDone()) {
            long nowNanos = time.getNanos();
            long delayNanos = Math.max(0, nextDownloadNanos - nowNanos);
            nextDownloadNanos = nowNanos + delayNanos + MIN_DOWNLOAD_INTERVAL.toNanos();
            download = CompletableFuture.completedFuture(issuer + "/.well-known/openid-configuration")
                    .thenComposeAsync(
                            this::downloadText, CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS))
                    .thenApply(this::parseKeysUrl)
                    .thenCompose(this::downloadText)
                    .thenApply(this::storeKeys)
                    .orTimeout(DOWNLOAD_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .exceptionally(failure -> {
                        LOG.warn("Cannot load the signing keys of issuer {}: {}", issuer, failure.toString());
                        throw new LtqException(
                                ErrorCode.UNAVAILABLE, "cannot load the signing keys of issuer " + issuer, failure);
                    });
        }
        return download;
    }

    private CompletableFuture<String> downloadText(String url) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url))
                .timeout(DOWNLOAD_TIMEOUT)
                .build();
        return client.sendAsync(request, HttpResponse.BodyHandlers.ofString()).thenApply(response -> {
            if (response.statusCode() != 200) {
                throw new IllegalStateException("GET " + url + " returned status " + response.statusCode());
            }
            return response.body();
        });
    }

    private String parseKeysUrl(String discoveryDocument) {
        try {
            String url =
                    Json.MAPPER.readTree(discoveryDocument).path("jwks_uri").asText();
            if (!url.startsWith(issuer.startsWith("https:") ? "https:" : "http")) {
                throw new IllegalStateException("jwks_uri must be a URL as secure as the issuer's, got '" + url + "'");
            }
            return url;
        } catch (JsonProcessingException exception) {
            throw new IllegalStateException("the discovery document is not JSON", exception);
        }
    }

    private synchronized JWKSet storeKeys(String json) {
        try {
            keys = JWKSet.parse(json);
            keysLoadedAtNanos = time.getNanos();
            return keys;
        } catch (ParseException exception) {
            throw new IllegalStateException("jwks_uri does not return a JWK set", exception);
        }
    }
}
