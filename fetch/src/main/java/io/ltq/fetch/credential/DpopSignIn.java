package io.ltq.fetch.credential;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.api.client.SignIn;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.credential.TokenEndpointClient.Response;
import io.ltq.fetch.http.TokenGrant;
import io.ltq.fetch.pod.DocumentUrl;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Signs a client in with a key-bound token, and lets the cluster read pods with that token and key. Thread-safe. */
public final class DpopSignIn implements SignIn {

    private final Supplier<PodCredential.Dpop> session;

    private DpopSignIn(Supplier<PodCredential.Dpop> session) {
        this.session = session;
    }

    /** {@code session} returns the current token and its key, and is called for every request. */
    public static DpopSignIn ofSession(Supplier<PodCredential.Dpop> session) {
        return new DpopSignIn(session);
    }

    /** Obtains and renews tokens for a new key through {@code httpClient}. The secret goes only to the issuer. */
    public static DpopSignIn ofClientCredentials(PodCredential.ClientCredentials credentials, HttpClient httpClient) {
        TokenEndpointClient endpoint = new TokenEndpointClient(
                credentials, (url, authentication) -> callIssuer(httpClient, url, authentication));
        RenewingTokenSource tokens = new RenewingTokenSource(endpoint::requestToken, TimeSource.SYSTEM);
        return new DpopSignIn(() -> {
            try {
                return tokens.getToken().join();
            } catch (CompletionException e) {
                throw e.getCause() instanceof LtqException refusal ? refusal : e;
            }
        });
    }

    @Override
    public Map<String, String> createHeaders(String method, URI url) {
        PodCredential.Dpop credential = session.get();
        AccessToken token = new AccessToken(credential, new ProofSigner(ProofKey.parseKey(credential.privateJwk())));
        DocumentUrl target = Objects.requireNonNull(DocumentUrl.parse(url.toString()), "url must be an http(s) URL");
        return Map.of(
                "Authorization",
                "DPoP " + credential.token(),
                "DPoP",
                token.createProof(method, target).getValue());
    }

    @Override
    public PodCredential.Dpop getPodCredential() {
        return session.get();
    }

    private static CompletableFuture<Response> callIssuer(
            HttpClient httpClient, DocumentUrl url, PodCredential.@Nullable Dpop authentication) {
        CompletableFuture<HttpResponse<byte[]>> response;
        if (authentication == null) {
            response = sendRequest(httpClient, HttpRequest.newBuilder(URI.create(url.text())));
        } else {
            ProofSigner signer = new ProofSigner(ProofKey.parseKey(authentication.privateJwk()));
            AccessToken secret = new AccessToken(authentication, signer);
            response = postGrant(httpClient, url, secret).thenCompose(first -> {
                String nonce = first.headers().firstValue("dpop-nonce").orElse(null);
                return signer.storeNonce(url, nonce)
                                && new String(first.body(), UTF_8).contains(ProofSigner.NONCE_ERROR)
                        ? postGrant(httpClient, url, secret)
                        : CompletableFuture.completedFuture(first);
            });
        }
        return response.thenApply(received -> new Response(received.statusCode(), received.body()));
    }

    private static CompletableFuture<HttpResponse<byte[]>> postGrant(
            HttpClient httpClient, DocumentUrl url, AccessToken secret) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url.text()))
                .header("Content-Type", TokenGrant.CONTENT_TYPE)
                .POST(HttpRequest.BodyPublishers.ofString(TokenGrant.FORM));
        Objects.requireNonNull(secret.createHeaderFields(url))
                .forEach(field -> request.header(field.getName().name(), field.getValue()));
        return sendRequest(httpClient, request);
    }

    private static CompletableFuture<HttpResponse<byte[]>> sendRequest(
            HttpClient httpClient, HttpRequest.Builder request) {
        CompletableFuture<HttpResponse<byte[]>> exchange = httpClient.sendAsync(
                request.header("Accept", "application/json").build(), HttpResponse.BodyHandlers.ofByteArray());
        // The timeout of an HttpRequest would end at the response's headers.
        return exchange.copy()
                .orTimeout(TokenEndpointClient.RESPONSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((response, failure) -> exchange.cancel(true));
    }
}
