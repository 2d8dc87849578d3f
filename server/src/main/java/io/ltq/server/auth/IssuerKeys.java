package io.ltq.server.auth;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.credential.TokenEndpointClient;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The signing keys of OpenID issuers, found through their discovery documents. An issuer is fetched like a pod, since it
 * may share its origin with one. Only an issuer that the operator has listed is also asked directly, at an address that no
 * pod may have. Thread-safe; no method blocks. Issuers are given without a trailing slash.
 */
final class IssuerKeys {
    private static final Logger LOG = LoggerFactory.getLogger(IssuerKeys.class);

    /** The largest key set takes about 128 KiB, so the sets take at most a 32nd of the heap. */
    private static final long MAX_UNLISTED_ISSUER_COUNT = Runtime.getRuntime().maxMemory() / 32 / (128 << 10);

    private final WebLookups lookups;
    private final TimeSource time;
    private final Map<String, RefreshingValue<SigningKeys>> listedKeys = new ConcurrentHashMap<>();
    private final Cache<String, RefreshingValue<SigningKeys>> unlistedKeys =
            Caffeine.newBuilder().maximumSize(MAX_UNLISTED_ISSUER_COUNT).build();

    /** Community Solid Server answers 400 to the h2c upgrade that this client attempts by default. */
    private final HttpClient client = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NORMAL)
            .build();

    IssuerKeys(WebLookups lookups, TimeSource time) {
        this.lookups = lookups;
        this.time = time;
    }

    /** The download fails with {@code unavailable}. */
    RefreshingValue<SigningKeys> getListedKeys(String issuer) {
        return listedKeys.computeIfAbsent(
                issuer, unused -> new RefreshingValue<>(() -> downloadListedKeys(issuer), time));
    }

    /** The download fails as those of {@link WebLookups} do. */
    RefreshingValue<SigningKeys> getUnlistedKeys(String issuer) {
        return unlistedKeys.get(
                issuer, unused -> new RefreshingValue<>(() -> downloadKeys(issuer, lookups::fetchJson), time));
    }

    private CompletableFuture<SigningKeys> downloadListedKeys(String issuer) {
        return downloadKeys(
                        issuer,
                        url -> lookups.fetchListedJson(url)
                                .thenCompose(json -> json.map(CompletableFuture::completedFuture)
                                        .orElseGet(() -> downloadText(url))))
                .exceptionally(failure -> {
                    LOG.warn("Cannot load the signing keys of issuer {}: {}", issuer, failure.toString());
                    throw new LtqException(
                            ErrorCode.UNAVAILABLE, "cannot load the signing keys of issuer " + issuer, failure);
                });
    }

    private static CompletableFuture<SigningKeys> downloadKeys(
            String issuer, Function<String, CompletableFuture<String>> downloader) {
        return downloader
                .apply(issuer + "/.well-known/openid-configuration")
                .thenCompose(discoveryDocument -> downloader.apply(parseKeysUrl(issuer, discoveryDocument)))
                .thenApply(SigningKeys::parseKeySet);
    }

    private CompletableFuture<String> downloadText(String url) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url))
                .timeout(TokenEndpointClient.RESPONSE_TIMEOUT)
                .build();
        return client.sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .thenApply(response -> {
                    if (response.statusCode() != 200) {
                        throw new IllegalStateException("GET " + url + " returned status " + response.statusCode());
                    }
                    return response.body();
                })
                .orTimeout(TokenEndpointClient.RESPONSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static String parseKeysUrl(String issuer, String discoveryDocument) {
        try {
            String url =
                    Json.MAPPER.readTree(discoveryDocument).path("jwks_uri").asText();
            if (!url.startsWith(issuer.startsWith("https:") ? "https:" : "http")) {
                throw Jwts.createRejection("the jwks_uri of issuer " + issuer + " must be a URL as secure as its own");
            }
            return url;
        } catch (JsonProcessingException exception) {
            throw Jwts.createRejection("the discovery document of issuer " + issuer + " is not JSON");
        }
    }
}
