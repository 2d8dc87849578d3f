package io.ltq.system.faults;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reason;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.record.QueryRecord;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.Faults;
import io.ltq.system.harness.PromiseAssertions;
import io.ltq.system.harness.UserQuery;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A pod whose access rules the test controls serves private documents, with headers that invite sharing them. */
@Tag("slow")
class PrivateDocumentTest {
    private static final String SECRET = "confidential7f3a";
    private static final String TURTLE = "<#" + SECRET + "> <urn:text> '" + SECRET + "' .";
    private static final String ALL_TEXTS = "SELECT ?text { ?s <urn:text> ?text }";
    private static final int FIRST_USER = 1;
    private static final int SECOND_USER = 2;

    private static HttpServer podServer;

    @AutoClose
    private static Deployment deployment;

    private final String podPath = "/" + UUID.randomUUID() + "/";
    private final Set<String> authorizedTokens = ConcurrentHashMap.newKeySet();
    private final List<Integer> responseStatuses = new CopyOnWriteArrayList<>();

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        podServer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        podServer.start();
        deployment = Deployment.start(
                directory,
                3,
                FaultRun.WORLD,
                "--allow-origin=" + getOrigin(),
                "--bearer-origin=" + getOrigin(),
                "--pod-pattern=" + getOrigin() + "/*/");
    }

    @AfterAll
    static void stopPodServer() {
        podServer.stop(0);
    }

    @BeforeEach
    void authorizeFirstUser() {
        authorizedTokens.add(deployment.getToken(FIRST_USER));
    }

    @Test
    void deniesARevokedUserWhileAnotherRevalidatesTheSameEntityTag() {
        String url = publishDocument("note", "text/turtle", TURTLE);
        authorizedTokens.add(deployment.getToken(SECOND_USER));
        for (int user : List.of(FIRST_USER, SECOND_USER, FIRST_USER)) {
            assertThat(runQuery(user, ALL_TEXTS, url).replayedRows()).hasSize(1);
        }

        authorizedTokens.remove(deployment.getToken(FIRST_USER));
        responseStatuses.clear();

        assertThat(runQuery(SECOND_USER, ALL_TEXTS, url).replayedRows()).hasSize(1);
        QueryRecord revoked = runQuery(FIRST_USER, ALL_TEXTS, url);
        assertThat(revoked.manifest().documents())
                .extracting(ManifestEntry::outcome)
                .containsExactly(Outcome.DENIED);
        assertThat(revoked.toString()).doesNotContain(SECRET);
        assertThat(responseStatuses).containsSubsequence(304, 403);
    }

    @Test
    void keepsPrivateContentOutOfLogsAndMetricsWhenParsingOrEvaluationFails() throws Exception {
        List<String> malformedUrls = List.of(
                publishDocument("a-" + SECRET, "text/turtle", TURTLE + SECRET + ":undefined ."),
                publishDocument("b-" + SECRET, "application/trig", "{ " + TURTLE + SECRET),
                publishDocument(
                        "c-" + SECRET, "application/ld+json", "{\"@context\": {\"@version\": \"" + SECRET + "\"}}"),
                publishDocument("d-" + SECRET, "application/rdf+xml", "<" + SECRET + "></other>"));
        for (String url : malformedUrls) {
            assertThat(PromiseAssertions.getEnd(runQuery(FIRST_USER, ALL_TEXTS, url))
                            .reasons())
                    .containsOnlyKeys(Reason.PARSE_ERROR);
        }
        String url = publishDocument(
                "values",
                "text/turtle",
                "<#s> <urn:text> '%s'^^<http://www.w3.org/2001/XMLSchema#integer>, '%s' ."
                        .formatted(SECRET, "a".repeat(100) + SECRET + "!"));
        assertThat(runQuery(FIRST_USER, ALL_TEXTS + " ORDER BY (?text + 1) IRI(?text) ?text", url)
                        .replayedRows())
                .hasSize(2);
        assertThat(runQuery(FIRST_USER, "SELECT * { ?s ?p ?o FILTER regex(?o, '^(.*a){30}\\\\1$') }", url)
                        .findEvent(QueryEvent.Failure.class))
                .isPresent();

        Faults.restoreCluster(deployment.cluster());
        for (ClusterProcess node : deployment.cluster().getNodes()) {
            assertThat(node.readLog().lines()).as("the log of %s", node).noneMatch(line -> line.contains(SECRET));
            assertThat(node.fetchText("/metrics", null).orElseThrow()).doesNotContain(SECRET, podPath);
        }
    }

    /** The pod limit spreads the documents over five seconds, so most are fetched after the takeover. */
    @Test
    void fetchesWithTheRefreshedTokenAfterATakeover() {
        List<String> urls = IntStream.range(10, 60)
                .mapToObj(index -> publishDocument("note-" + index, "text/turtle", TURTLE))
                .toList();
        AtomicReference<String> token = new AtomicReference<>(deployment.getToken(FIRST_USER));
        String refreshedToken = deployment
                .simulator()
                .getTokenIssuer()
                .mintToken(FIRST_USER, Instant.now().plus(Duration.ofHours(1)));
        authorizedTokens.add(refreshedToken);
        LtqClient client = deployment.cluster().createClient().withTokenSupplier(token::get);
        AtomicReference<String> id = new AtomicReference<>();

        QueryRecord record = Deployment.recordQuery(
                client,
                FIRST_USER,
                UserQuery.newRequestBuilder(ALL_TEXTS)
                        .setSeeds(urls)
                        .setTimeoutMs(60_000)
                        .build(),
                event -> {
                    if (event instanceof QueryEvent.Accepted accepted) {
                        id.set(accepted.id());
                    } else if (event instanceof QueryEvent.Row row && row.offset() == 0) {
                        deployment.cluster().findExecutor(client, id.get()).killProcess();
                        authorizedTokens.remove(token.getAndSet(refreshedToken));
                    }
                });

        assertThat(record.wasResumed()).as("the query was resumed").isTrue();
        assertThat(PromiseAssertions.getEnd(record).counts()).containsEntry(Outcome.READ, urls.size());
        assertThat(record.replayedRows()).hasSameSizeAs(urls);
    }

    private static QueryRecord runQuery(int user, String sparql, String seed) {
        QueryRequest request =
                UserQuery.newRequestBuilder(sparql).setSeeds(List.of(seed)).build();
        return Deployment.recordQuery(deployment.createClient(user), user, request, event -> {});
    }

    /** Serves {@code body} to {@link #authorizedTokens}, and returns its URL. */
    private String publishDocument(String name, String contentType, String body) {
        podServer.createContext(podPath + name, exchange -> {
            int status = selectStatus(exchange);
            responseStatuses.add(status);
            Map.of("Content-Type", contentType, "Cache-Control", "public, no-cache", "ETag", "\"1\"")
                    .forEach(exchange.getResponseHeaders()::add);
            try (exchange) {
                exchange.sendResponseHeaders(status, status == 200 ? 0 : -1);
                if (status == 200) {
                    exchange.getResponseBody().write(body.getBytes(UTF_8));
                }
            }
        });
        return getOrigin() + podPath + name;
    }

    private int selectStatus(HttpExchange exchange) {
        String authorization = exchange.getRequestHeaders().getFirst("Authorization");
        if (authorization == null) {
            return 401;
        }
        if (!authorizedTokens.contains(authorization.replace("Bearer ", ""))) {
            return 403;
        }
        return exchange.getRequestHeaders().containsKey("If-None-Match") ? 304 : 200;
    }

    private static String getOrigin() {
        return "http://127.0.0.1:" + podServer.getAddress().getPort();
    }
}
