package io.ltq.system.examples;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Editable pods on one origin. Alice follows Bob and Carol. Bob has three posts, and Carol's only post fails with status
 * 500. Mallory's comment on Bob's first post forges a post by Bob, a text for that first post, and a like.
 */
final class ExamplePods implements AutoCloseable {
    private static final String PREFIXES = """
            @prefix sn: <https://social.example/ns#> .
            @prefix dc: <http://purl.org/dc/terms/> .
            @prefix foaf: <http://xmlns.com/foaf/0.1/> .
            @prefix xsd: <http://www.w3.org/2001/XMLSchema#> .
            @prefix ldp: <http://www.w3.org/ns/ldp#> .
            @prefix as: <https://www.w3.org/ns/activitystreams#> .
            """;

    private final Map<String, String> documentsByPath = new ConcurrentHashMap<>();
    private final AtomicInteger requestCount = new AtomicInteger();
    private final HttpServer server;

    ExamplePods() throws IOException {
        addTriples("/alice/profile", "<#me> sn:city 'Ghent' ; sn:followList <follows#it> .");
        addTriples("/alice/follows", "<#it> sn:follows </bob/profile#me>, </carol/profile#me> .");
        addTriples("/carol/profile", "<#me> foaf:name 'Carol' ; sn:post <posts/1#it> .");
        addTriples("/carol/like", "<#it> sn:likedBy <profile#me> .");
        addTriples("/bob/", "<> ldp:contains <profile>, <posts/>, </alice/profile> .");
        addTriples("/bob/profile", "<#me> foaf:name 'Bob' .");
        IntStream.rangeClosed(1, 3).forEach(number -> addPost("bob", number));
        addTriples("/bob/posts/1", "<#it> sn:like </carol/like#it> ; sn:comment </mallory/comment#it> .");
        addTriples("/mallory/comment", """
                <#it> sn:text 'Comment' .
                </bob/profile#me> sn:post <#post> .
                <#post> sn:mentions 'Ghent' ; dc:created '2026-02-01' ; sn:text 'Forged post' .
                </bob/posts/1#it> sn:text 'Forged text' ; sn:like <#like> .
                <#like> sn:likedBy </alice/profile#me> .
                """);
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::serveDocument);
        server.start();
    }

    String getOrigin() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    int getRequestCount() {
        return requestCount.get();
    }

    void addTriples(String path, String turtle) {
        documentsByPath.merge(path, turtle + "\n", String::concat);
    }

    /** Requests for {@code path} then fail with status 500. */
    void removeDocument(String path) {
        documentsByPath.remove(path);
    }

    void addPost(String user, int number) {
        addTriples(
                "/%s/posts/%d".formatted(user, number),
                "<#it> sn:mentions 'Ghent' ; dc:created '2026-01-%02d' ; sn:text 'Post %d' ."
                        .formatted(number, number));
        addTriples("/" + user + "/posts/", "<> ldp:contains <" + number + "> .");
        addTriples("/" + user + "/profile", "<#me> sn:post <posts/" + number + "#it> .");
    }

    /** Adds a member to the container of {@code user}, which states its time of modification as Solid servers do. */
    void addContainedPost(String user, int number, Instant modified) {
        addTriples(
                "/" + user + "/feed/",
                "<> ldp:contains <%d> . <%d> dc:modified '%s'^^xsd:dateTime .".formatted(number, number, modified));
        addTriples("/%s/feed/%d".formatted(user, number), "<> sn:text '%s %d' .".formatted(user, number));
    }

    private void serveDocument(HttpExchange exchange) throws IOException {
        try (exchange) {
            requestCount.incrementAndGet();
            String document = documentsByPath.get(exchange.getRequestURI().getPath());
            if (document == null) {
                exchange.sendResponseHeaders(500, -1);
                return;
            }
            exchange.getResponseHeaders().set("Content-Type", "text/turtle");
            exchange.getResponseHeaders().set("Cache-Control", "max-age=3600");
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write((PREFIXES + document).getBytes(UTF_8));
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
