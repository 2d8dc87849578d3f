package io.ltq.fetch.credential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.engine.spi.Representation;
import io.ltq.fetch.pod.DocumentUrl;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges client credentials for a token that is bound to a new key (RFC 6749, section 4.4). Thread-safe. */
public final class TokenEndpointClient {
    /** How long an issuer may take to answer. */
    public static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(5);

    private static final Logger LOG = LoggerFactory.getLogger(TokenEndpointClient.class);
    private static final int DEFAULT_LIFETIME_SECONDS = 300;
    private static final int MAX_RESPONSE_BYTES = 256 << 10;

    /** {@code lifetimeNanos} counts from the start of {@link #requestToken}, and so includes its waits. */
    record Grant(PodCredential.Dpop token, long lifetimeNanos) {}

    record Response(int status, byte[] body) {}

    /** Requests the {@link Representation} of {@code url}, and answers a demand for a nonce. */
    interface IssuerCalls {
        CompletableFuture<Response> sendRequest(DocumentUrl url, PodCredential.@Nullable Dpop authentication);
    }

    /** Its message quotes nothing that the issuer sent, so it is safe to log. */
    static final class GrantException extends LtqException {
        private static final long serialVersionUID = 1;

        GrantException(ErrorCode code, String detail) {
            super(code, detail);
        }

        GrantException(String detail) {
            this(ErrorCode.INVALID_TOKEN, detail);
        }
    }

    private final IssuerCalls client;
    private final DocumentUrl discoveryUrl;
    private final PodCredential.Dpop authentication;

    TokenEndpointClient(PodCredential.ClientCredentials credentials, IssuerCalls client) {
        this.client = client;
        discoveryUrl = getDiscoveryUrl(credentials);
        authentication =
                createAuthentication(credentials, ProofKey.generateJwk().toJSONObject());
    }

    static DocumentUrl getDiscoveryUrl(PodCredential.ClientCredentials credentials) {
        String issuer = credentials.issuer();
        DocumentUrl url =
                DocumentUrl.parse(issuer + (issuer.endsWith("/") ? "" : "/") + ".well-known/openid-configuration");
        if (url == null || issuer.contains("?") || issuer.contains("#")) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST, "podCredential.issuer must be an http(s) URL without query or fragment");
        }
        return url.withRepresentation(Representation.ISSUER_METADATA);
    }

    /** Returns the credential of a request for a {@link Representation#TOKEN_GRANT}, or throws {@code invalid_request}. */
    static PodCredential.Dpop createAuthentication(
            PodCredential.ClientCredentials credentials, Map<String, Object> privateJwk) {
        String secret = URLEncoder.encode(credentials.clientId(), UTF_8) + ":"
                + URLEncoder.encode(credentials.clientSecret(), UTF_8);
        return new PodCredential.Dpop(Base64.getEncoder().encodeToString(secret.getBytes(UTF_8)), privateJwk);
    }

    /** The future fails with {@code invalid_token}, or with the code of a {@link GrantException} of the client. */
    CompletableFuture<Grant> requestToken() {
        return client.sendRequest(discoveryUrl, null)
                .thenApply(TokenEndpointClient::readTokenEndpoint)
                .thenCompose(endpoint -> client.sendRequest(endpoint, authentication))
                .thenApply(this::readGrant)
                .exceptionally(error -> {
                    throw reportFailure(requireNonNullElse(error.getCause(), error));
                });
    }

    private static DocumentUrl readTokenEndpoint(Response response) {
        DocumentUrl endpoint = DocumentUrl.parse(
                readJson(response, "discovery").path("token_endpoint").asText());
        if (endpoint == null) {
            throw new GrantException("the discovery document has no valid token_endpoint");
        }
        return endpoint.withRepresentation(Representation.TOKEN_GRANT);
    }

    private Grant readGrant(Response response) {
        JsonNode grant = readJson(response, "token");
        // The token goes to any pod, which could replay it if it were not bound to the key.
        if (!grant.path("token_type").asText().equalsIgnoreCase("DPoP")) {
            throw new GrantException("token_type is not DPoP");
        }
        int lifetimeSeconds = Math.max(1, grant.path("expires_in").asInt(DEFAULT_LIFETIME_SECONDS));
        return new Grant(
                new PodCredential.Dpop(grant.path("access_token").asText(), authentication.privateJwk()),
                SECONDS.toNanos(lifetimeSeconds));
    }

    private static JsonNode readJson(Response response, String requestName) {
        if (response.status() != HttpResponseStatus.OK.code()) {
            throw new GrantException("the " + requestName + " request got HTTP status " + response.status());
        }
        if (response.body().length > MAX_RESPONSE_BYTES) {
            throw new GrantException("the " + requestName + " response exceeds " + MAX_RESPONSE_BYTES + " bytes");
        }
        try {
            return Json.MAPPER.readTree(response.body());
        } catch (IOException e) {
            throw new GrantException("the " + requestName + " response is not JSON");
        }
    }

    private LtqException reportFailure(Throwable error) {
        GrantException cause = error instanceof GrantException known
                ? known
                : new GrantException(error.getClass().getSimpleName());
        LOG.info("No token from issuer {}: {}", discoveryUrl.getOrigin(), cause.getDetail());
        return new LtqException(
                cause.getCode(), "no token from issuer " + discoveryUrl.getOrigin() + ": " + cause.getDetail());
    }
}
