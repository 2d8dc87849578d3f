package io.ltq.embedded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reason;
import io.ltq.bench.verify.AnswerVerifier;
import io.ltq.bench.verify.DocumentSource;
import io.ltq.fetch.FetchPolicy;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** JSON whose context is named by its Link header (JSON-LD 1.1, section 6.1). */
@Timeout(120)
class LinkedContextTest {
    private static final int TIMEOUT_MILLIS = 100_000;
    private static final byte[] CONTEXT = "{\"@context\": {\"id\": \"@id\", \"name\": \"urn:name\"}}".getBytes(UTF_8);

    private final List<QueryEvent> events = new ArrayList<>();
    private HttpServer server;
    private String origin;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.start();
        origin = "http://127.0.0.1:" + server.getAddress().getPort();
        addResponse("/context", "application/ld+json", CONTEXT);
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            application/json                | {"id": "#a", "name": "A"}                                  | 0      | 1
            application/json                | {"id": "#a", "name": "A"}                                  | 600000 | 1
            Application/JSON; charset=UTF-8 | [{"@id": "#a", "name": "A"}, {"name": "B"}]                | 0      | 2
            application/geo+json            | {"@context": {"nick": "urn:name"}, "name": "A", "nick": 1} | 0      | 2
            application/activity+json       | {"name": "A"}                                              | 0      | 1
            application/ld+json             | {"name": "A", "urn:name": "B"}                             | 0      | 1
            """)
    void appliesContextUnlessMediaTypeIsJsonLd(
            String contentType, String json, int paddingBytes, int expectedRowCount) {
        byte[] body = (json + " ".repeat(paddingBytes)).getBytes(UTF_8);
        addResponse("/data", contentType, body, "context");

        Manifest manifest = runQuery();

        assertThat(manifest.rowCount()).isEqualTo(expectedRowCount);
        DocumentSource source = new DocumentSource() {
            @Override
            public Stream<Body> findBodies(ManifestEntry entry) {
                return Stream.of(new Body(contentType, body, origin + "/context", null));
            }

            @Override
            public byte[] findJsonLdContext(String url) {
                return CONTEXT;
            }
        };
        assertThat(AnswerVerifier.verifyAnswer(manifest, events, source)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "missing, cannot load the JSON-LD context",
        "urn:context, not an http or https URL",
        "context other, more than one JSON-LD context"
    })
    void failsWithoutExactlyOneLoadableContext(String references, String expectedDetail) {
        addResponse("/data", "application/json", "{}".getBytes(UTF_8), references.split(" "));

        ManifestEntry entry = runQuery().documents().get(0);

        assertThat(entry.reason()).isEqualTo(Reason.PARSE_ERROR);
        assertThat(entry.detail()).contains(expectedDetail);
    }

    @Test
    void findsNoRdfInJsonWithoutContext() {
        addResponse("/data", "application/geo+json", "{\"name\": \"A\"}".getBytes(UTF_8));

        ManifestEntry entry = runQuery().documents().get(0);

        assertThat(entry.outcome()).isEqualTo(Outcome.NOT_RDF);
        assertThat(entry.contentType()).isEqualTo("application/geo+json");
    }

    private void addResponse(String path, String contentType, byte[] body, String... contextReferences) {
        server.createContext(path, exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().add("Content-Type", contentType);
                for (String reference : contextReferences) {
                    exchange.getResponseHeaders()
                            .add("Link", "<" + reference + ">; rel=\"http://www.w3.org/ns/json-ld#context\"");
                }
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
    }

    private Manifest runQuery() {
        FetchPolicy policy = new FetchPolicy(List.of(), List.of(origin), List.of(), List.of(), true);
        try (EmbeddedEngine engine = new EmbeddedEngine(policy)) {
            EmbeddedQuery query = engine.submitQuery(QueryRequest.newBuilder("SELECT ?name { ?s <urn:name> ?name }")
                    .setSeeds(List.of(origin + "/data"))
                    .setTimeoutMs(TIMEOUT_MILLIS)
                    .setFetchTimeoutMs(TIMEOUT_MILLIS)
                    .build());
            query.forEach(events::add);
            return query.getManifest();
        }
    }
}
