package io.ltq.embedded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import io.ltq.api.Completeness;
import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reason;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.rdf.jsonld.PreloadedContexts;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.FetchPolicy;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that are no Solid pods. The engine may contact only the test's server. */
@Timeout(120)
class ExternalServerTest {
    private static final int TIMEOUT_MILLIS = 100_000;
    private static final String NAME = "https://www.w3.org/ns/activitystreams#name";
    private static final String CONTEXT = "{\"@context\": {\"title\": \"" + NAME + "\"}}";

    private record Reply(int status, String contentType, String body) {}

    private final List<String> authorizedPaths = new CopyOnWriteArrayList<>();
    private FetchConfig config = FetchConfig.DEFAULT;
    private HttpServer server;
    private String origin;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.start();
        origin = "http://127.0.0.1:" + server.getAddress().getPort();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "application/activity+json",
                "application/ld+json;profile=\"https://www.w3.org/ns/activitystreams\""
            })
    void readsActivityStreamsWithoutFetchingTheContext(String mediaType) {
        String note = "{\"@context\": \"https://www.w3.org/ns/activitystreams\", \"id\": \"#it\", \"name\": \"A\"}";
        addHandler(
                "/data",
                headers -> headers.getFirst("Accept").contains(mediaType)
                        ? new Reply(200, mediaType, note)
                        : new Reply(200, "text/html", "<p>A"));

        assertHasOneRow(runQuery(), Completeness.COMPLETE);
    }

    @Test
    void usesAPreloadedContextOfABlockedHost() {
        config = config.withJsonLdContexts(
                new PreloadedContexts(Map.of("https://vocabulary.invalid/v1", CONTEXT.getBytes(UTF_8))));
        addDocument("https://vocabulary.invalid/v1#");

        assertHasOneRow(runQuery(), Completeness.COMPLETE);
    }

    @Test
    void requestsAPublicContextWithoutTheCredential() {
        addHandler("/context", headers -> new Reply(200, "application/ld+json", CONTEXT));
        addDocument("context");

        assertHasOneRow(runQuery(), Completeness.COMPLETE);
        assertThat(authorizedPaths).containsExactly("/data");
    }

    @Test
    void requestsAPrivateContextAgainWithTheCredential() {
        addHandler(
                "/context",
                headers -> new Reply(headers.containsKey("Authorization") ? 200 : 401, "application/ld+json", CONTEXT));
        addDocument("context");

        assertHasOneRow(runQuery(), Completeness.COMPLETE);
    }

    @Test
    void readsAnAnonymousCopyFromAServerThatRejectsEveryToken() {
        addHandler(
                "/data",
                headers -> new Reply(
                        headers.containsKey("Authorization") ? 401 : 200, "text/turtle", "<#it> <" + NAME + "> 'A' ."));

        Manifest manifest = runQuery();

        assertHasOneRow(manifest, Completeness.PARTIAL);
        assertThat(manifest.documents()).extracting(ManifestEntry::reason).containsExactly(Reason.ANONYMOUS_COPY);
    }

    @ParameterizedTest
    @ValueSource(ints = {401, 403, 404, 500})
    void reportsTheRejectionIfThereIsNoAnonymousCopy(int anonymousStatus) {
        addHandler(
                "/data",
                headers -> new Reply(headers.containsKey("Authorization") ? 401 : anonymousStatus, "text/plain", "No"));

        assertThat(runQuery().documents())
                .extracting(ManifestEntry::reason)
                .containsExactly(Reason.CREDENTIAL_REJECTED);
    }

    private static void assertHasOneRow(Manifest manifest, Completeness expectedStatus) {
        assertThat(manifest.rowCount()).as("%s", manifest.documents()).isEqualTo(1);
        assertThat(manifest.status()).isEqualTo(expectedStatus);
    }

    private void addDocument(String contextUrl) {
        addHandler(
                "/data",
                headers -> new Reply(
                        200, "application/ld+json", "{\"@context\": \"" + contextUrl + "\", \"title\": \"A\"}"));
    }

    private void addHandler(String path, Function<Headers, Reply> handler) {
        server.createContext(path, exchange -> {
            try (exchange) {
                if (exchange.getRequestHeaders().containsKey("Authorization")) {
                    authorizedPaths.add(path);
                }
                Reply reply = handler.apply(exchange.getRequestHeaders());
                byte[] body = reply.body().getBytes(UTF_8);
                exchange.getResponseHeaders().add("Content-Type", reply.contentType());
                exchange.sendResponseHeaders(reply.status(), body.length);
                exchange.getResponseBody().write(body);
            }
        });
    }

    private Manifest runQuery() {
        FetchPolicy policy = new FetchPolicy(List.of(), List.of(origin), List.of(origin), List.of(), true);
        try (EmbeddedEngine engine = new EmbeddedEngine(policy, config, EngineConfig.DEFAULT)) {
            EmbeddedQuery query = engine.submitQuery(QueryRequest.newBuilder("SELECT ?name { ?s <" + NAME + "> ?name }")
                    .setSeeds(List.of(origin + "/data"))
                    .setPodCredential(new PodCredential.Bearer("token", PodCredential.MAX_EXPIRY))
                    .setTimeoutMs(TIMEOUT_MILLIS)
                    .setFetchTimeoutMs(TIMEOUT_MILLIS)
                    .build());
            query.forEach(event -> {});
            return query.getManifest();
        }
    }
}
