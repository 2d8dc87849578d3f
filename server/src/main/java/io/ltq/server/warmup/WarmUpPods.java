package io.ltq.server.warmup;

import io.ltq.fetch.FetchPolicy;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.core.http.RequestOptions;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Generated pods on two loopback ports, one for each HTTP version. A pod has a profile that links to other pods and to
 * posts. A few documents are denied, absent or redirected, so that compiled code covers those branches too. Thread-safe.
 */
final class WarmUpPods implements AutoCloseable {
    static final String PREFIXES = """
            PREFIX ex: <https://warm-up.invalid/vocabulary#>
            PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>
            """;

    private static final String HOST = "127.0.0.1";
    private static final int FOLLOW_COUNT = 150;

    /** With its profile and reactions, a pod has no more documents than permits. */
    private static final int POST_COUNT = 3;

    /** One in this many pods uses HTTP/1.1, or is shared by all queries. */
    private static final int RARE_POD_INTERVAL = 8;

    private static final String TURTLE_PREFIXES =
            PREFIXES.replace("PREFIX", "@prefix").replace(">", "> .");
    private static final String TEXT = "The quick brown fox jumps over the lazy dog. ".repeat(12);

    private final Vertx vertx = Vertx.vertx(new VertxOptions().setEventLoopPoolSize(1));
    private final HttpClient client = vertx.createHttpClient();
    private final String http1Origin = startServer();
    private final String http2Origin = startServer();

    FetchPolicy createPolicy() {
        List<String> origins = List.of(http1Origin, http2Origin);
        return new FetchPolicy(
                origins.stream().map(origin -> origin + "/*/").toList(), origins, origins, List.of(http2Origin), true);
    }

    /** Different viewers follow mostly different pods. */
    String getWebId(int viewerIndex) {
        return getProfileUrl((1L + viewerIndex) * (FOLLOW_COUNT + 1));
    }

    /** Requests a document with the client that forwards queries. */
    CompletableFuture<?> requestDocument() {
        return client.request(new RequestOptions()
                        .setAbsoluteURI(http1Origin + "/0/profile")
                        .setIdleTimeout(5_000))
                .compose(request -> request.send().compose(HttpClientResponse::body))
                .toCompletionStage()
                .toCompletableFuture();
    }

    @Override
    public void close() {
        vertx.close().await();
    }

    private String startServer() {
        return "http://" + HOST + ":"
                + vertx.createHttpServer()
                        .requestHandler(this::serveRequest)
                        .listen(0, HOST)
                        .await()
                        .actualPort();
    }

    private String getProfileUrl(long pod) {
        return (pod % RARE_POD_INTERVAL == 0 ? http1Origin : http2Origin) + "/" + pod + "/profile#me";
    }

    private void serveRequest(HttpServerRequest request) {
        String[] segments = request.path().split("/", -1);
        long pod = Long.parseLong(segments[1]);
        String name = segments[2];
        HttpServerResponse response = request.response();
        int faultIndex = name.equals("post0") ? (int) (pod % 50) : -1;
        if (faultIndex == 0) {
            response.setStatusCode(404).end();
        } else if (faultIndex == 1) {
            response.setStatusCode(301).putHeader(HttpHeaders.LOCATION, "post1").end();
        } else if (faultIndex == 2
                || (pod % 2 == 0 && pod > FOLLOW_COUNT && !request.headers().contains(HttpHeaders.AUTHORIZATION))) {
            response.setStatusCode(faultIndex == 2 ? 403 : 401).end();
        } else {
            response.putHeader(HttpHeaders.CONTENT_TYPE, "text/turtle")
                    .putHeader(HttpHeaders.ETAG, "\"" + pod + name + "\"")
                    .putHeader(
                            HttpHeaders.CACHE_CONTROL,
                            pod % 2 == 0 && pod > FOLLOW_COUNT ? "private, no-cache" : "public, max-age=60")
                    .end(TURTLE_PREFIXES + createTriples(pod, name));
        }
    }

    private String createTriples(long pod, String name) {
        StringBuilder turtle = new StringBuilder();
        if (name.equals("profile")) {
            turtle.append(
                    "<#me> a ex:Person ; ex:name \"User " + pod + "\" ; ex:city ex:city0 ; ex:list <follows#it> .\n");
            for (int index = 0; index < POST_COUNT; index++) {
                turtle.append("<#me> ex:post <post" + index + "#it> .\n");
            }
        } else if (name.equals("follows")) {
            for (int index = 1; index <= FOLLOW_COUNT; index++) {
                long followed = index % RARE_POD_INTERVAL == 0 ? index : pod + index;
                turtle.append("<#it> ex:follows <" + getProfileUrl(followed) + "> .\n");
            }
        } else {
            turtle.append(
                    "<#it> ex:text \"" + TEXT + pod + "\"@en ;\n  ex:created \"2020-01-01T00:00:" + (10 + pod % 50)
                            + "Z\"^^xsd:dateTime ;\n  ex:size " + pod % 100 + " ; ex:mentions ex:city" + pod % 7
                            + " , [ ex:label \"place\" ] ;\n  ex:like <like-" + name + "#it> ; ex:by <profile#me> .\n");
        }
        return turtle.toString();
    }
}
