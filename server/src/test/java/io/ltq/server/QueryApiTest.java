package io.ltq.server;

import static io.ltq.server.ApiClient.selectValues;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.engine.spi.FetchContext;
import io.ltq.server.ApiClient.OpenStream;
import io.ltq.server.ApiClient.Reply;
import java.nio.charset.Charset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryApiTest {
    @AutoClose
    private static final TestCluster CLUSTER = new TestCluster();

    private static final ApiClient CLIENT = CLUSTER.startNode().client();

    @Test
    void streamsRowsWithRanksAndTheLabel() {
        Reply reply = CLIENT.runQuery(selectValues("3", "missing"));
        assertThat(reply.status()).isEqualTo(201);
        assertThat(reply.body()).startsWith("{\"type\":\"accepted\"");
        assertThat(reply.getHeader("Location"))
                .isEqualTo("/v1/queries/"
                        + reply.getEvents("accepted").get(0).path("id").asText());
        List<Integer> values = new ArrayList<>();
        reply.getEvents("row")
                .forEach(row -> values.add(
                        row.path("rank").asInt(),
                        row.at("/bindings/value/value").asInt()));
        assertThat(values).containsExactly(1, 2, 3);
        assertThat(reply.getEvents("end").get(0).path("status").asText()).isEqualTo("complete");
        assertThat(CLUSTER.pods.contexts)
                .last()
                .extracting(FetchContext::credential)
                .isEqualTo(new PodCredential.Bearer(CLIENT.token()));
    }

    @Test
    void resumesAtAnOffsetOrAfterTheLastEventId() {
        String path = CLIENT.runQuery(selectValues("5")).getHeader("Location");
        assertThat(CLIENT.get(path + "/results?offset=3").getEvents("row"))
                .extracting(row -> row.path("offset").asInt())
                .containsExactly(3, 4);
        Reply events = CLIENT.get(path + "/results?offset=0", "Accept", "text/event-stream", "Last-Event-ID", "3");
        assertThat(events.getHeader("Content-Type")).isEqualTo("text/event-stream");
        assertThat(events.body())
                .matches(
                        "data: .*accepted.*\n\nid: 4\ndata: .*\"offset\":4.*\n\ndata: .*\"settled\".*\n\ndata: .*\"end\".*\n\n");
        CLIENT.get(path + "/results?offset=-1").assertProblem(ErrorCode.INVALID_REQUEST, "offset");
    }

    @Test
    void pagesRowsInFinalOrder() {
        String path = CLIENT.runQuery(selectValues("50")).getHeader("Location");
        assertThat(CLIENT.get(path + "/rows").getJson().path("rows")).hasSize(20);
        assertThat(CLIENT.get(path + "/rows?start=48&limit=2147483647")
                        .getJson()
                        .path("rows"))
                .extracting(row -> row.at("/value/value").asInt())
                .containsExactly(49, 50);
        assertThat(CLIENT.get(path + "/rows?start=99").getJson().path("rows")).isEmpty();
    }

    @Test
    void streamsAndFiltersTheManifestOfAHub() {
        String path = CLIENT.runQuery(selectValues("hub")
                                .setReachability(Reachability.ofPath("<" + FakePods.ORIGIN + "link>"))
                                .setMaxDocuments(3))
                        .getHeader("Location")
                + "/manifest";
        assertThat(CLIENT.get(path).getJson().path("documents").size()).isEqualTo(FakePods.HUB_LINK_COUNT + 1);
        assertThat(CLIENT.get(path + "?outcome=read,absent").getJson().findValuesAsText("outcome"))
                .containsExactlyInAnyOrder("read", "absent", "absent");
        assertThat(CLIENT.get(path + "?urlPrefix=" + FakePods.ORIGIN + "member-19999")
                        .getJson()
                        .path("documents"))
                .hasSize(11);
        CLIENT.get(path + "?outcome=red").assertProblem(ErrorCode.INVALID_REQUEST, "outcome must be one of [read,");
    }

    @Test
    void sendsPreviewsAndHeartbeatsUntilCancelled() {
        OpenStream stream = CLIENT.startQuery(QueryRequest.newBuilder("SELECT (COUNT(*) AS ?count) { ?s ?p ?o }")
                .setSeeds(List.of(FakePods.ORIGIN + "3", FakePods.ORIGIN + "held"))
                .setTimeoutMs(120_000));
        stream.awaitEvent("preview");
        stream.awaitEvent("progress");
        assertThat(CLIENT.get(stream.path()).getJson().path("state").asText()).isEqualTo("running");
        CLIENT.get(stream.path() + "/manifest").assertProblem(ErrorCode.NOT_FINISHED, "running");
        assertThat(CLIENT.send("DELETE", stream.path(), "")
                        .getJson()
                        .path("status")
                        .asText())
                .isEqualTo("partial");
        assertThat(stream.awaitEvent("end").at("/reasons/cancelled").asInt()).isEqualTo(1);
    }

    @Test
    void servesAStalledReaderAfterTheQueryHasEnded() {
        OpenStream stream = CLIENT.startQuery(selectValues("60000"));
        await().atMost(Duration.ofSeconds(60))
                .until(() -> CLIENT.get(stream.path())
                        .getJson()
                        .path("state")
                        .asText()
                        .equals("ended"));
        assertThat(stream.awaitEvent("end").path("rowCount").asInt()).isEqualTo(60_000);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ''                                                       | must be a JSON object
            {"query": secret}                                        | not valid JSON at line 1, column
            {"query": "a"} {}                                        | not valid JSON
            {"query": "a", "query": "b"}                             | repeats a field
            {}                                                       | query is required
            {"query": 1}                                             | query must be a string
            {"query": "a", "timeout": 1}                             | unknown field timeout; expected one of [
            {"query": "a", "timeoutMs": "secret"}                    | timeoutMs must be an integer
            {"query": "a", "timeoutMs": 1.5}                         | timeoutMs must be an integer
            {"query": "a", "timeoutMs": 99999999999}                 | timeoutMs must be a 32-bit integer
            {"query": "a", "timeoutMs": 0}                           | timeoutMs must be in [1,
            {"query": "a", "seeds": "secret"}                        | seeds must be an array
            {"query": "a", "seeds": [null]}                          | must not be null
            {"query": "a", "reachability": {"whithin": []}}          | unknown field reachability.whithin
            {"query": "a", "reachability": {"rule": "any"}}          | reachability.rule must be one of [path,
            {"query": "a", "podCredential": {"token": "secret"}}     | podCredential.type must be one of
            {"query": "a", "podCredential": {"type": "bearer"}}      | podCredential.token is required
            """)
    void namesTheDefectOfARequestBodyWithoutQuotingIt(String body, String expectedDetail) {
        Reply reply = CLIENT.send("POST", "/v1/queries", body);
        reply.assertProblem(ErrorCode.INVALID_REQUEST, expectedDetail);
        assertThat(reply.body()).doesNotContain("secret");
    }

    @ParameterizedTest
    @CsvSource({"UTF-8,true", "utf-16le,true", "ISO-8859-1,false"})
    void decodesTheBodyInItsCharset(String charset, boolean byteOrderMark) {
        String body = (byteOrderMark ? "\uFEFF" : "") + "{\"query\": \"SELECT ('é' AS ?text) {}\",\r\n\"seeds\": [\""
                + FakePods.ORIGIN + "1\"]}";
        Reply reply = CLIENT.send(
                "POST",
                "/v1/queries",
                body.getBytes(Charset.forName(charset)),
                "Content-Type",
                "Application/JSON; charset=" + charset);
        assertThat(reply.getEvents("row").get(0).at("/bindings/text/value").asText())
                .isEqualTo("é");
    }

    @Test
    void answersEveryErrorWithAProblem() {
        CLIENT.runQuery(QueryRequest.newBuilder("SELECT * {")).assertProblem(ErrorCode.INVALID_QUERY, "line 1");
        CLIENT.withToken("text").runQuery(selectValues("1")).assertProblem(ErrorCode.INVALID_TOKEN, "JWT");
        CLIENT.send("POST", "/v1/queries", new byte[3 << 20]).assertProblem(ErrorCode.REQUEST_TOO_LARGE, "body");
        CLIENT.get("/sparql?query=" + "a".repeat(66_000)).assertProblem(ErrorCode.REQUEST_TOO_LARGE, "POST");
        CLIENT.get("/v1/queries/unknown").assertProblem(ErrorCode.QUERY_NOT_FOUND, "unknown");
        CLIENT.get("/v2").assertProblem(ErrorCode.NOT_FOUND, "/v2");
        Reply wrongMethod = CLIENT.send("PUT", "/v1/queries/unknown", "");
        wrongMethod.assertProblem(ErrorCode.METHOD_NOT_ALLOWED, "PUT");
        assertThat(wrongMethod.getHeader("Allow")).contains("DELETE", "GET");
    }

    @ParameterizedTest
    @CsvSource({
        "https://other.example, cross-site, text/plain, 403",
        "https://other.example, same-site, text/plain, 403",
        "http://other.example, , text/plain, 403",
        "null, , application/x-www-form-urlencoded, 403",
        "https://app.example, cross-site, text/plain, 201",
        "https://proxy.example, same-origin, text/plain, 201",
        "http://proxy.example, , application/json, 201"
    })
    void startsNoQueryForAForeignPage(String origin, String site, String contentType, int expectedStatus) {
        List<String> headers = new ArrayList<>(List.of("Origin", origin, "Content-Type", contentType));
        if (site != null) {
            headers.addAll(List.of("Sec-Fetch-Site", site));
        }
        String body = Json.MAPPER.valueToTree(selectValues("1").build()).toString();

        Reply reply = CLIENT.withToken(null).send("POST", "/v1/queries", body, headers.toArray(String[]::new));

        assertThat(reply.status()).isEqualTo(expectedStatus);
    }

    @Test
    void startsNoQueryForAnImageOfAForeignPage() {
        CLIENT.withToken(null)
                .get("/sparql?query=ASK%7B%7D", "Sec-Fetch-Site", "cross-site")
                .assertProblem(ErrorCode.FORBIDDEN, "--cors-origin");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Mozilla/5.0 (X11; rv:140.0) Gecko/20100101 Firefox/140.0 |               |                           | 403
            Mozilla/5.0 (X11) AppleWebKit/537.36 Chrome/140.0.0.0    | Referer       | http://other.example/OWN/ | 403
            Mozilla/5.0 (X11) AppleWebKit/537.36 Chrome/140.0.0.0    | Referer       | OWN/console               | 200
            Mozilla/5.0 (X11) AppleWebKit/537.36 Chrome/140.0.0.0    | Referer       | ALLOWED/                  | 200
            Mozilla/5.0 (X11) AppleWebKit/537.36 Chrome/140.0.0.0    | Origin        | ALLOWED                   | 200
            Mozilla/5.0 (X11) AppleWebKit/537.36 Chrome/140.0.0.0    | Authorization | Basic YTpi                | 403
            Mozilla/5.0 (Windows NT 10.0; en-US) PowerShell/7.4.0    |               |                           | 200
            Mozilla/5.0 (compatible; Google-Apps-Script)             |               |                           | 200
            """)
    void startsNoQueryForAForeignPagesGetOverPlainHttp(
            String userAgent, String name, String value, int expectedStatus) {
        List<String> headers = new ArrayList<>(List.of("User-Agent", userAgent));
        if (name != null) {
            headers.addAll(
                    List.of(name, value.replace("OWN", CLIENT.baseUrl()).replace("ALLOWED", TestCluster.CORS_ORIGIN)));
        }

        String path = "/sparql?query=ASK%7B%3C" + FakePods.ORIGIN + "1%3E%3Fp%3Fo%7D";

        Reply reply = CLIENT.withToken(null).get(path, headers.toArray(String[]::new));

        assertThat(reply.status()).isEqualTo(expectedStatus);
    }

    @Test
    void allowsOnlyConfiguredCorsOrigins() {
        Reply preflight = CLIENT.send(
                "OPTIONS",
                "/v1/queries",
                "",
                "Origin",
                TestCluster.CORS_ORIGIN,
                "Access-Control-Request-Method",
                "POST",
                "Access-Control-Request-Headers",
                "authorization");
        assertThat(preflight.getHeader("Access-Control-Allow-Origin")).isEqualTo(TestCluster.CORS_ORIGIN);
        assertThat(preflight.getHeader("Access-Control-Allow-Headers")).isEqualTo("authorization");
        assertThat(CLIENT.runQuery(selectValues("1"), "Origin", TestCluster.CORS_ORIGIN)
                        .getHeader("Access-Control-Expose-Headers"))
                .contains("Location", "Ltq-Status");
        assertThat(CLIENT.runQuery(selectValues("1"), "Origin", "https://other.example")
                        .getHeader("Access-Control-Allow-Origin"))
                .isNull();
    }
}
