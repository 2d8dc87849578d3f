package io.ltq.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.ltq.api.ErrorCode;
import io.ltq.api.Json;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Calls one node with one token, or none, and checks every response against the OpenAPI file. */
record ApiClient(String baseUrl, String token) {
    private static final HttpClient HTTP_CLIENT =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    /** A whole response. */
    record Reply(int status, java.net.http.HttpHeaders headers, String body) {
        String getHeader(String name) {
            return headers.firstValue(name).orElse(null);
        }

        JsonNode getJson() {
            return parseJson(body);
        }

        List<JsonNode> getEvents(String type) {
            return body.lines()
                    .map(ApiClient::parseJson)
                    .filter(event -> event.path("type").asText().equals(type))
                    .toList();
        }

        void assertProblem(ErrorCode expectedCode, String expectedDetail) {
            assertThat(status).as(body).isEqualTo(expectedCode.getHttpStatus());
            assertThat(getHeader("Content-Type")).isEqualTo("application/problem+json");
            assertThat(getJson().path("code").asText()).isEqualTo(expectedCode.getWireName());
            assertThat(getJson().path("detail").asText()).contains(expectedDetail);
        }
    }

    /** The stream of a query that is still running. */
    record OpenStream(String path, Iterator<JsonNode> events) {
        String getQueryId() {
            return path.substring(path.lastIndexOf('/') + 1);
        }

        JsonNode awaitEvent(String type) {
            JsonNode event = Stream.generate(events::next)
                    .filter(next -> next.path("type").asText().equals(type))
                    .findFirst()
                    .orElseThrow();
            OpenApiContract.verifyEvent(event.toString());
            return event;
        }
    }

    static JsonNode parseJson(String json) {
        try {
            return Json.MAPPER.readTree(json);
        } catch (JsonProcessingException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    /** Creates a request for the values, in ascending order, of the named documents of {@link FakePods}. */
    static QueryRequest.Builder selectValues(String... documentNames) {
        return QueryRequest.newBuilder(
                        "SELECT ?value { ?document <" + FakePods.ORIGIN + "value> ?value } ORDER BY ?value")
                .setSeeds(Arrays.stream(documentNames)
                        .map(name -> FakePods.ORIGIN + name)
                        .toList())
                .setReachability(Reachability.ofRule(Reachability.Rule.NONE))
                .setTimeoutMs(120_000);
    }

    ApiClient withToken(String otherToken) {
        return new ApiClient(baseUrl, otherToken);
    }

    Reply get(String path, String... headers) {
        return send("GET", path, "", headers);
    }

    Reply runQuery(QueryRequest.Builder request, String... headers) {
        return send("POST", "/v1/queries", Json.encodeValue(request.build()), headers);
    }

    /** Starts a query over three values and the held document, and reads its first three rows. */
    OpenStream startHeldQuery(PodCredential credential) {
        OpenStream stream = startQuery(selectValues("3", "held").setPodCredential(credential));
        IntStream.range(0, 3)
                .forEach(offset -> assertThat(
                                stream.awaitEvent("row").path("offset").asInt())
                        .isEqualTo(offset));
        return stream;
    }

    OpenStream startQuery(QueryRequest.Builder request, String... headers) {
        HttpResponse<Stream<String>> response = HTTP_CLIENT
                .sendAsync(
                        createRequest("POST", "/v1/queries", Json.encodeValue(request.build()), headers),
                        HttpResponse.BodyHandlers.ofLines())
                .join();
        assertThat(response.statusCode()).isEqualTo(201);
        return new OpenStream(
                response.headers().firstValue("Location").orElseThrow(),
                response.body().map(ApiClient::parseJson).iterator());
    }

    OpenStream resumeQuery(String path) {
        Stream<String> lines = HTTP_CLIENT
                .sendAsync(createRequest("GET", path + "/results", new byte[0]), HttpResponse.BodyHandlers.ofLines())
                .join()
                .body();
        return new OpenStream(path, lines.map(ApiClient::parseJson).iterator());
    }

    Reply send(String method, String path, String body, String... headers) {
        return send(method, path, body.getBytes(StandardCharsets.UTF_8), headers);
    }

    Reply send(String method, String path, byte[] body, String... headers) {
        HttpRequest request = createRequest(method, path, body, headers);
        HttpResponse<String> response = HTTP_CLIENT
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .orTimeout(60, TimeUnit.SECONDS)
                .join();
        Reply reply = new Reply(response.statusCode(), response.headers(), response.body());
        OpenApiContract.verifyReply(request, reply);
        return reply;
    }

    private HttpRequest createRequest(String method, String path, byte[] body, String... headers) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(baseUrl + path))
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
        if (token != null) {
            request.header("Authorization", "Bearer " + token);
        }
        return (headers.length == 0 ? request : request.headers(headers)).build();
    }
}
