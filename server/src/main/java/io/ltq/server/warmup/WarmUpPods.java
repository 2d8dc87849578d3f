package io.ltq.server.warmup;

import io.ltq.fetch.FetchPolicy;
import io.vertx.core.Handler;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import java.util.List;

/**
 * Generated pods on two loopback ports, one for each HTTP version. A pod has a profile that links to other pods and to
 * posts. A few documents are denied, absent, redirected, slow or never sent, so that compiled code covers those branches too. Thread-safe.
 */
public final class WarmUpPods {
    static final String PREFIXES = """
            PREFIX ex: <https://warm-up.invalid/vocabulary#>
            PREFIX xsd: <http://www.w3.org/2001/XMLSchema#>
            """;

    public static final String HOST = "127.0.0.1";
    private static final int FOLLOW_COUNT = 150;

    /** With its profile and reactions, a pod has no more documents than permits. */
    private static final int POST_COUNT = 3;

    /** One in this many pods uses HTTP/1.1, or is shared by all queries. */
    private static final int RARE_POD_INTERVAL = 8;

    /** A stalled pod delays the end of its query, so most queries have none. */
    private static final int STALLED_POD_INTERVAL = 4 * FOLLOW_COUNT;

    private static final String TURTLE_PREFIXES =
            PREFIXES.replace("PREFIX", "@prefix").replace(">", "> .");
    private static final String TEXT = "The quick brown fox jumps over the lazy dog. ".repeat(12);

    private final Vertx vertx;
    private final String http1Origin;
    private final String http2Origin;

    public WarmUpPods(Vertx vertx) {
        this.vertx = vertx;
        http1Origin = startServer(vertx, this::serveRequest);
        http2Origin = startServer(vertx, this::serveRequest);
    }

    public FetchPolicy createPolicy() {
        List<String> origins = List.of(http1Origin, http2Origin);
        return new FetchPolicy(
                        origins.stream().map(origin -> origin + "/*/").toList(),
                        origins,
                        origins,
                        List.of(http2Origin),
                        true)
                .withUniformOrigins(List.of(http2Origin));
    }

    /** Different viewers follow mostly different pods. */
    String getWebId(int viewerIndex) {
        return getProfileUrl((1L + viewerIndex) * (FOLLOW_COUNT + 1));
    }

    /** Returns the origin of a new server, which stops with {@code vertx}. */
    static String startServer(Vertx vertx, Handler<HttpServerRequest> handler) {
        return "http://" + HOST + ":"
                + vertx.createHttpServer()
                        .requestHandler(handler)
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
        if (pod % STALLED_POD_INTERVAL != STALLED_POD_INTERVAL - 1) {
            vertx.setTimer(
                    1 + Math.floorMod(request.path().hashCode(), 100), unused -> sendDocument(request, pod, name));
        }
    }

    private void sendDocument(HttpServerRequest request, long pod, String name) {
        HttpServerResponse response = request.response();
        int faultIndex = name.equals("post0") ? (int) (pod % 50) : -1;
        boolean isPrivate = pod % 2 == 0 && pod > FOLLOW_COUNT;
        if (faultIndex == 0) {
            response.setStatusCode(404).end();
        } else if (faultIndex == 1) {
            response.setStatusCode(301).putHeader(HttpHeaders.LOCATION, "post1").end();
        } else if (faultIndex == 2 || (isPrivate && !request.headers().contains(HttpHeaders.AUTHORIZATION))) {
            response.setStatusCode(faultIndex == 2 ? 403 : 401).end();
        } else {
            String entityTag = "\"" + pod + name + "\"";
            response.putHeader(HttpHeaders.CONTENT_TYPE, "text/turtle").putHeader(HttpHeaders.ETAG, entityTag);
            // The pod limit would pace all queries if a shared pod were not cacheable.
            if (pod <= FOLLOW_COUNT || pod % 5 != 0) {
                response.putHeader(
                        HttpHeaders.CACHE_CONTROL,
                        isPrivate ? "private, no-cache" : "public, max-age=" + (3 + pod % 7));
            }
            if (entityTag.equals(request.getHeader(HttpHeaders.IF_NONE_MATCH))) {
                response.setStatusCode(304).end();
            } else {
                response.end(TURTLE_PREFIXES + createTriples(pod, name));
            }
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
                long followed = index % RARE_POD_INTERVAL == 0 ? index / RARE_POD_INTERVAL : pod + index;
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
