package io.ltq.fetch.credential;

import io.ltq.api.LtqException;
import io.ltq.api.PodCredential;
import io.ltq.api.client.SignIn;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.http.HeaderField;
import io.ltq.fetch.http.IssuerHttpClient;
import io.ltq.fetch.pod.DocumentUrl;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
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
        Map<String, Object> privateJwk = ProofKey.generateJwk().toJSONObject();
        TokenEndpointClient endpoint = new TokenEndpointClient(
                credentials,
                ProofKey.parseKey(privateJwk),
                (url, fields, form) -> callIssuer(httpClient, url, fields, form));
        TokenSource tokens = new RenewingTokenSource(endpoint::requestToken, TimeSource.SYSTEM);
        return new DpopSignIn(() -> {
            try {
                return new PodCredential.Dpop(tokens.getToken().join().getValue(), privateJwk);
            } catch (CompletionException e) {
                throw e.getCause() instanceof LtqException refusal ? refusal : e;
            }
        });
    }

    @Override
    public Map<String, String> createHeaders(String method, URI url) {
        PodCredential.Dpop credential = session.get();
        AccessToken token =
                new AccessToken(credential.token(), new ProofSigner(ProofKey.parseKey(credential.privateJwk())));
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

    private static CompletableFuture<IssuerHttpClient.Response> callIssuer(
            HttpClient httpClient, DocumentUrl url, List<HeaderField> fields, @Nullable String form) {
        HttpRequest.Builder request =
                HttpRequest.newBuilder(URI.create(url.text())).header("Accept", "application/json");
        fields.forEach(field -> request.header(field.getName().name(), field.getValue()));
        if (form != null) {
            request.header("Content-Type", "application/x-www-form-urlencoded")
                    .POST(HttpRequest.BodyPublishers.ofString(form));
        }
        CompletableFuture<HttpResponse<byte[]>> exchange =
                httpClient.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        // The timeout of an HttpRequest would end at the response's headers.
        return exchange.copy()
                .orTimeout(IssuerHttpClient.RESPONSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .whenComplete((response, failure) -> exchange.cancel(true))
                .thenApply(response -> {
                    HttpHeaders headers = new DefaultHttpHeaders();
                    response.headers().map().forEach(headers::add);
                    return new IssuerHttpClient.Response(response.statusCode(), headers, response.body());
                });
    }
}
