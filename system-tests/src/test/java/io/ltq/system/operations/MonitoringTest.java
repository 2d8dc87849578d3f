package io.ltq.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.QueryStream;
import io.ltq.api.client.LtqClient;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.TestCluster;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks a real node's log and metrics against docs/operations/monitoring.md and the example alerts. */
class MonitoringTest {
    private static final Path HOME = Path.of(System.getProperty("ltq.home"));
    private static final Pattern METRIC_NAME = Pattern.compile("\\b(ltq|process|jvm)_\\w+");

    @TempDir
    private static Path directory;

    private static TestCluster cluster;
    private static ClusterProcess node;
    private static String queryId;

    @BeforeAll
    static void runQuery() throws IOException {
        cluster = TestCluster.start(directory, 1, List.of("--allowed-origins-only"));
        node = cluster.getNode("node-0");
        LtqClient client = LtqClient.newBuilder(List.of(node.getUrl()))
                .setBusyTimeout(Conditions.TIMEOUT)
                .build();
        try (QueryStream stream = client.submitQuery(QueryRequest.newBuilder("DESCRIBE <" + node.getUrl() + "/blocked>")
                .build())) {
            queryId = ((QueryEvent.Accepted) stream.readEvent()).id();
            stream.forEach(event -> {});
        }
        Conditions.waitUntil("the query is logged", () -> node.readLog().contains("Query stopped"));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void logHasOnlyThePrefixOfTheQueryIdAsField() throws IOException {
        assertThat(node.readLog())
                .containsPattern("(?m)^time=\\S+ level=INFO logger=\\w+ message=\"Query stopped\" query_id=\""
                        + Pattern.quote(queryId.substring(0, 16)) + "\" outcome=\"partial\"")
                .doesNotContain(queryId);
    }

    @Test
    void logHasTheTimesOfTheCriticalPathWithoutItsUrls() throws IOException {
        assertThat(node.readLog().lines().filter(line -> line.contains("Query stopped")))
                .singleElement()
                .asString()
                .containsPattern(" end_path_ms=\"\\d+/\\d+/\\d+\" last_row_path_ms=")
                .doesNotContain("/blocked");
    }

    @Test
    void logHasTheTraceIdOfAResume() throws IOException, InterruptedException {
        String traceId = "0af7651916cd43dd8448eb211c80319c";
        HttpRequest request = HttpRequest.newBuilder(node.getUrl().resolve("/v1/queries/" + queryId + "/results"))
                .header("traceparent", "00-" + traceId + "-b7ad6b7169203331-01")
                .build();

        assertThat(HttpClient.newHttpClient()
                        .send(request, HttpResponse.BodyHandlers.discarding())
                        .statusCode())
                .isEqualTo(200);

        String expectedFields = "query_id=\"" + queryId.substring(0, 16) + "\" trace_id=\"" + traceId + "\"";
        Conditions.waitUntil("the trace id is logged", () -> node.readLog().contains(expectedFields));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "deploy/prometheus-alerts.yml",
                "deploy/grafana-dashboard.json",
                "docs/operations/monitoring.md",
                "docs/operations/configuration.md"
            })
    void nodeExportsEveryMetricThatFileNames(String file) throws IOException, InterruptedException {
        List<String> exportedNames =
                findMetricNames(node.fetchText("/metrics", null).orElseThrow());

        assertThat(findMetricNames(Files.readString(HOME.resolve(file))))
                .isNotEmpty()
                .isSubsetOf(exportedNames);
    }

    private static List<String> findMetricNames(String text) {
        return METRIC_NAME
                .matcher(text)
                .results()
                .map(MatchResult::group)
                .distinct()
                .toList();
    }
}
