package io.ltq.simulator;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** The JDK's HTTP client, which shares no protocol code with the simulator. */
record SimulatorClient(HttpClient httpClient) {
    static SimulatorClient createPlainClient() {
        return new SimulatorClient(createBuilder(HttpClient.Version.HTTP_1_1).build());
    }

    static SimulatorClient createTlsClient(HttpClient.Version version, Path caFile)
            throws IOException, GeneralSecurityException {
        KeyStore trustStore = KeyStore.getInstance(KeyStore.getDefaultType());
        trustStore.load(null, null);
        try (InputStream input = Files.newInputStream(caFile)) {
            trustStore.setCertificateEntry(
                    "ca", CertificateFactory.getInstance("X.509").generateCertificate(input));
        }
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trustStore);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, trust.getTrustManagers(), null);
        return new SimulatorClient(createBuilder(version).sslContext(context).build());
    }

    static HttpRequest.Builder createRequest(String url, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(url));
        return headers.length == 0 ? request : request.headers(headers);
    }

    CompletableFuture<HttpResponse<String>> sendRequest(HttpRequest.Builder request) {
        return httpClient
                .sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .orTimeout(60, TimeUnit.SECONDS);
    }

    HttpResponse<String> fetchUrl(String url, String... headers) {
        return sendRequest(createRequest(url, headers)).join();
    }

    private static HttpClient.Builder createBuilder(HttpClient.Version version) {
        return HttpClient.newBuilder().version(version).proxy(HttpClient.Builder.NO_PROXY);
    }
}
