package io.ltq.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.ErrorCode;
import io.ltq.server.ApiClient.Reply;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.apache.jena.sparql.exec.QueryExec;
import org.apache.jena.sparql.exec.http.QueryExecHTTP;
import org.apache.jena.sparql.exec.http.QuerySendMode;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SparqlProtocolTest {
    private static final String PATTERN = "{ <" + FakePods.ORIGIN + "3> <" + FakePods.ORIGIN + "value> ?value }";
    private static final String SELECT = "SELECT ?value " + PATTERN + " ORDER BY ?value";
    private static final String SELECT_PATH = "/sparql?query=" + URLEncoder.encode(SELECT, StandardCharsets.UTF_8);

    @AutoClose
    private static final TestCluster CLUSTER = new TestCluster();

    private static final ApiClient CLIENT = CLUSTER.startNode().client();

    @ParameterizedTest
    @CsvSource({
        "application/sparql-results+json,asGetAlways",
        "application/sparql-results+xml,asPost",
        "text/csv,asPostForm",
        "text/tab-separated-values,asPost"
    })
    void servesJenaSolutionsInFinalOrder(String mediaType, QuerySendMode mode) {
        try (QueryExec execution = createExecution(SELECT, mediaType, mode)) {
            assertThat(execution.select().stream().map(row -> row.get("value").getLiteralLexicalForm()))
                    .containsExactly("1", "2", "3");
        }
    }

    @ParameterizedTest
    @CsvSource({"application/sparql-results+json,3,true", "application/sparql-results+xml,4,false"})
    void servesJenaBooleans(String mediaType, String value, boolean expected) {
        try (QueryExec execution =
                createExecution("ASK " + PATTERN.replace("?value", value), mediaType, QuerySendMode.asPost)) {
            assertThat(execution.ask()).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "text/turtle",
                "application/n-triples",
                "application/n-quads",
                "application/trig",
                "application/ld+json",
                "application/rdf+xml"
            })
    void servesJenaGraphs(String mediaType) {
        try (QueryExec execution = createExecution("CONSTRUCT WHERE " + PATTERN, mediaType, QuerySendMode.asPost)) {
            assertThat(execution.construct().stream()
                            .map(triple -> triple.getObject().getLiteralValue()))
                    .containsExactlyInAnyOrder(1, 2, 3);
        }
    }

    @Test
    void labelsAPartialAnswerAndLinksItsManifest() {
        assertThat(CLIENT.get(SELECT_PATH).getHeader("Ltq-Status")).isEqualTo("complete");
        Reply reply = CLIENT.get(SELECT_PATH + "&rule=none&timeoutMs=50&seed=" + FakePods.ORIGIN + "held");
        assertThat(reply.getHeader("Ltq-Status")).isEqualTo("partial");
        String link = reply.getHeader("Link");
        assertThat(CLIENT.get(link.substring(1, link.indexOf('>')))
                        .getJson()
                        .at("/documents/0/reason")
                        .asText())
                .isEqualTo("deadline");
    }

    @Test
    void streamsALargeResultInThePreferredFormat() {
        Reply reply = CLIENT.send(
                "POST",
                "/sparql",
                SELECT.replace("/3>", "/30000>"),
                "Content-Type",
                "application/sparql-query",
                "Accept",
                "*/*;q=0.1, Text/CSV; charset=utf-8");
        assertThat(reply.body().lines().skip(1).map(Integer::valueOf).toList())
                .isEqualTo(IntStream.rangeClosed(1, 30_000).boxed().toList());
    }

    @Test
    void describesTheServiceWithoutAQuery() {
        assertThat(CLIENT.get("/sparql?rule=solid").body()).contains("sd:endpoint <>");
    }

    @Test
    void refusesWhatItDoesNotSupport() {
        CLIENT.get("/sparql?query=").assertProblem(ErrorCode.INVALID_REQUEST, "query is required");
        CLIENT.get(SELECT_PATH + "&query=x").assertProblem(ErrorCode.INVALID_REQUEST, "once");
        CLIENT.get(SELECT_PATH + "&default-graph-uri=x").assertProblem(ErrorCode.UNSUPPORTED_QUERY, "seed");
        CLIENT.get(SELECT_PATH, "Accept", "text/turtle").assertProblem(ErrorCode.NOT_ACCEPTABLE, "text/csv");
        CLIENT.get(SELECT_PATH, "Accept", "text;q=x,;").assertProblem(ErrorCode.NOT_ACCEPTABLE, "text/csv");
        CLIENT.send("POST", "/sparql", SELECT)
                .assertProblem(ErrorCode.UNSUPPORTED_MEDIA_TYPE, "application/sparql-query");
        CLIENT.send("POST", "/sparql", "CLEAR ALL", "Content-Type", "application/sparql-update")
                .assertProblem(ErrorCode.UNSUPPORTED_QUERY, "Update");
        CLIENT.send("POST", "/sparql", "query=%zz", "Content-Type", "application/x-www-form-urlencoded")
                .assertProblem(ErrorCode.INVALID_REQUEST, "percent-encoding");
    }

    private static QueryExec createExecution(String query, String mediaType, QuerySendMode mode) {
        return QueryExecHTTP.service(CLIENT.baseUrl() + "/sparql")
                .query(query)
                .acceptHeader(mediaType)
                .sendMode(mode)
                .build();
    }
}
