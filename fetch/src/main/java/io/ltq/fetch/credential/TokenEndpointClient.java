package io.ltq.fetch.credential;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.fetch.http.HeaderField;
import io.ltq.fetch.http.IssuerHttpClient.Response;
import io.ltq.fetch.pod.DocumentUrl;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.net.URLEncoder;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Exchanges client credentials for a DPoP-bound token (RFC 6749, section 4.4) at the issuer's token endpoint. */
final class TokenEndpointClient {
    private static final Logger LOG = LoggerFactory.getLogger(TokenEndpointClient.class);
    private static final String GRANT_FORM = "grant_type=client_credentials&scope=webid";
    private static final int DEFAULT_LIFETIME_SECONDS = 300;

    record Grant(AccessToken token, long lifetimeNanos) {}

    /** Sends a GET, or a POST if there is a {@code form}. */
    interface IssuerCalls {
        CompletableFuture<Response> sendRequest(DocumentUrl url, List<HeaderField> fields, @Nullable String form);
    }

    /** Its message quotes nothing that the issuer sent, so it is safe to log. */
    private static final class GrantException extends RuntimeException {
        private static final long serialVersionUID = 1;

        GrantException(String message) {
            super(message);
        }
    }

    private final IssuerCalls client;
    private final DocumentUrl discoveryUrl;
    private final HeaderField clientAuthorization;
    private final ProofSigner issuerSigner;

    /** An issuer's nonce is not valid at its origin's pods. */
    private final ProofSigner podSigner;

    TokenEndpointClient(PodCredential.ClientCredentials credentials, ProofKey key, IssuerCalls client) {
        issuerSigner = new ProofSigner(key);
        podSigner = new ProofSigner(key);
        this.client = client;
        discoveryUrl = getDiscoveryUrl(credentials);
        String secret = URLEncoder.encode(credentials.clientId(), UTF_8) + ":"
                + URLEncoder.encode(credentials.clientSecret(), UTF_8);
        clientAuthorization = new HeaderField(
                HeaderField.Name.AUTHORIZATION, "Basic " + Base64.getEncoder().encodeToString(secret.getBytes(UTF_8)));
    }

    static DocumentUrl getDiscoveryUrl(PodCredential.ClientCredentials credentials) {
        String issuer = credentials.issuer();
        DocumentUrl url =
                DocumentUrl.parse(issuer + (issuer.endsWith("/") ? "" : "/") + ".well-known/openid-configuration");
        if (url == null || issuer.contains("?") || issuer.contains("#")) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST, "podCredential.issuer must be an http(s) URL without query or fragment");
        }
        return url;
    }

    CompletableFuture<Grant> requestToken() {
        return client.sendRequest(discoveryUrl, List.of(), null)
                .thenApply(TokenEndpointClient::readTokenEndpoint)
                .thenCompose(endpoint -> postGrant(endpoint, true))
                .thenApply(this::readGrant)
                .exceptionally(error -> {
                    throw reportFailure(requireNonNullElse(error.getCause(), error));
                });
    }

    private CompletableFuture<Response> postGrant(DocumentUrl endpoint, boolean mayRetry) {
        List<HeaderField> fields = List.of(clientAuthorization, issuerSigner.createProof("POST", endpoint, null));
        return client.sendRequest(endpoint, fields, GRANT_FORM).thenCompose(response -> {
            boolean nonceRequired =
                    issuerSigner.storeNonce(endpoint, response.headers().get("dpop-nonce"))
                            && new String(response.body(), UTF_8).contains(ProofSigner.NONCE_ERROR);
            return nonceRequired && mayRetry ? postGrant(endpoint, false) : CompletableFuture.completedFuture(response);
        });
    }

    private static DocumentUrl readTokenEndpoint(Response response) {
        DocumentUrl endpoint = DocumentUrl.parse(
                readJson(response, "discovery").path("token_endpoint").asText());
        if (endpoint == null) {
            throw new GrantException("the discovery document has no valid token_endpoint");
        }
        return endpoint;
    }

    private Grant readGrant(Response response) {
        JsonNode grant = readJson(response, "token");
        // The token goes to any pod, which could replay it if it were not bound to the key.
        if (!grant.path("token_type").asText().equalsIgnoreCase("DPoP")) {
            throw new GrantException("token_type is not DPoP");
        }
        // Validates the token as a header value.
        String token = new PodCredential.Bearer(grant.path("access_token").asText()).token();
        int lifetimeSeconds = Math.max(1, grant.path("expires_in").asInt(DEFAULT_LIFETIME_SECONDS));
        return new Grant(new AccessToken(token, podSigner), SECONDS.toNanos(lifetimeSeconds));
    }

    private static JsonNode readJson(Response response, String requestName) {
        if (response.status() != HttpResponseStatus.OK.code()) {
            throw new GrantException("the " + requestName + " request got HTTP status " + response.status());
        }
        try {
            return Json.MAPPER.readTree(response.body());
        } catch (IOException e) {
            throw new GrantException("the " + requestName + " response is not JSON");
        }
    }

    private LtqException reportFailure(Throwable error) {
        String cause = error instanceof GrantException
                ? error.getMessage()
                : error.getClass().getSimpleName();
        LOG.info("No token from issuer {}: {}", discoveryUrl.getOrigin(), cause);
        return new LtqException(
                ErrorCode.INVALID_TOKEN, "no token from issuer " + discoveryUrl.getOrigin() + ": " + cause);
    }
}
