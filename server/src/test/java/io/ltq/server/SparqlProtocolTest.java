package io.ltq.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.ErrorCode;
import io.ltq.server.ApiClient.Reply;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFLanguages;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.sparql.exec.QueryExec;
import org.apache.jena.sparql.exec.http.QueryExecHTTP;
import org.apache.jena.sparql.exec.http.QuerySendMode;
import org.apache.jena.sparql.resultset.ResultsReader;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SparqlProtocolTest {
    private static final String PATTERN = "{ <" + FakePods.ORIGIN + "3> <" + FakePods.ORIGIN + "value> ?value }";
    private static final String SELECT = "SELECT ?value " + PATTERN + " ORDER BY ?value";
    private static final String SELECT_PATH = formatPath(SELECT);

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

    @ParameterizedTest
    @CsvSource({
        "SELECT *,text/csv",
        "SELECT *,application/sparql-results+xml",
        "CONSTRUCT { ?value ?value ?value . [] <urn:p> ?value },text/turtle",
        "CONSTRUCT { [] <urn:p> ?value },application/ld+json"
    })
    void announcesTheLengthOfALargeResultOverHttp10(String form, String mediaType) throws IOException {
        String path = formatPath(form + PATTERN.replace("3>", "20000>"));
        URI server = URI.create(CLIENT.baseUrl());
        try (Socket socket = new Socket(server.getHost(), server.getPort())) {
            socket.getOutputStream()
                    .write(("GET " + path + " HTTP/1.0\r\nHost: localhost\r\nAccept: " + mediaType + "\r\n\r\n")
                            .getBytes(StandardCharsets.ISO_8859_1));
            String response = new String(socket.getInputStream().readAllBytes(), StandardCharsets.ISO_8859_1);
            int bodyIndex = response.indexOf("\r\n\r\n") + 4;

            assertThat(response.length() - bodyIndex).isGreaterThan(100_000);
            assertThat(response.substring(0, bodyIndex))
                    .containsIgnoringCase("content-length: " + (response.length() - bodyIndex) + "\r\n");
        }
    }

    @Test
    void refusesXmlForAControlCharacterAfterManyRows() {
        String query = "SELECT (IF(?value < 5000, ?value, '\\b') AS ?text) " + PATTERN.replace("3>", "5000>")
                + " ORDER BY ?value";
        Reply reply = CLIENT.get(formatPath(query), "Accept", "application/sparql-results+xml");
        assertThat(reply.status()).isEqualTo(406);
        assertThat(reply.body()).contains("U+0008 in a value of ?text");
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

    @ParameterizedTest
    @ValueSource(strings = {"application/sparql-results+json", "application/sparql-results+xml"})
    void marksPartialSolutionsInABodyThatJenaParses(String mediaType) {
        Lang language = RDFLanguages.contentTypeToLang(mediaType);
        ResultsReader reader = ResultsReader.create().lang(language).build();

        assertThat(reader.readRowSet(fetchMarkedBody(SELECT, mediaType)).stream())
                .hasSize(3);
        assertThat(reader.readAny(fetchMarkedBody("ASK { ?s ?p 7 }", mediaType)).getBooleanResult())
                .isFalse();
        assertThat(CLIENT.get(SELECT_PATH, "Accept", mediaType).body()).doesNotContain("partial");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "text/turtle",
                "application/n-triples",
                "application/n-quads",
                "application/trig",
                "application/rdf+xml"
            })
    void marksAPartialGraphInABodyThatJenaParses(String mediaType) {
        Map.of(PATTERN, 3, "{ ?s ?p 7 }", 0).forEach((pattern, expectedSize) -> {
            InputStream body = fetchMarkedBody("CONSTRUCT WHERE " + pattern, mediaType);
            assertThat(RDFParser.source(body)
                            .lang(RDFLanguages.contentTypeToLang(mediaType))
                            .toGraph()
                            .size())
                    .isEqualTo(expectedSize);
        });
    }

    @Test
    void escapesFormulasInCsvAndTsv() {
        String path = formatPath("SELECT ?cell { VALUES ?cell { '=1+1' '@SUM(A1)' -5 'a=b' } }") + "&seed="
                + FakePods.ORIGIN + "1";

        assertThat(CLIENT.get(path, "Accept", "text/csv").body().lines())
                .containsExactlyInAnyOrder("cell", "'=1+1", "'@SUM(A1)", "-5", "a=b");
        assertThat(CLIENT.get(path, "Accept", "text/tab-separated-values")
                        .body()
                        .lines())
                .containsExactlyInAnyOrder("?cell", "\"\\u003D1+1\"", "\"\\u0040SUM(A1)\"", "-5", "\"a=b\"");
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

    /** Returns the answer over the document {@code /3}, which is partial because a second seed exceeds the budget. */
    private static InputStream fetchMarkedBody(String query, String mediaType) {
        String parameters = "&rule=none&maxDocuments=1&seed=" + FakePods.ORIGIN + "3&seed=" + FakePods.ORIGIN + "4";
        String body =
                CLIENT.get(formatPath(query) + parameters, "Accept", mediaType).body();
        assertThat(body).containsAnyOf("\"ltqStatus\": \"partial\"", "Ltq-Status: partial");
        return new ByteArrayInputStream(body.getBytes(StandardCharsets.UTF_8));
    }

    private static String formatPath(String query) {
        return "/sparql?query=" + URLEncoder.encode(query, StandardCharsets.UTF_8);
    }

    private static QueryExec createExecution(String query, String mediaType, QuerySendMode mode) {
        return QueryExecHTTP.service(CLIENT.baseUrl() + "/sparql")
                .query(query)
                .acceptHeader(mediaType)
                .sendMode(mode)
                .build();
    }
}
