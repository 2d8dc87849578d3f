package io.ltq.fetch;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Missed;
import io.ltq.fetch.TestServer.Protocol;
import io.ltq.fetch.http.Sha256;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2Stream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.lang3.ArrayUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseHandlingTest extends LoopbackFixture {
    @ParameterizedTest
    @EnumSource
    void mapsStatusesToOutcomes(Protocol protocol) {
        String origin = startServer(
                        protocol,
                        call -> call.sendStatus(
                                Integer.parseInt(call.path().substring(1, 4)), "location", "../moved/doc?x=1#it"))
                .getOrigin();

        assertThat(fetchDocuments(
                        Stream.of(301, 304, 401, 403, 404, 410, 500)
                                .map(status -> origin + "/" + status + "/doc")
                                .toList(),
                        null))
                .containsExactly(
                        new FetchResult.Redirected(origin + "/moved/doc?x=1"),
                        new Missed(Reason.HTTP_ERROR, 304, "The server answered 304 Not Modified"),
                        new FetchResult.Denied(401),
                        new FetchResult.Denied(403),
                        new FetchResult.Absent(404),
                        new FetchResult.Absent(410),
                        new Missed(Reason.HTTP_ERROR, 500, "The server answered 500 Internal Server Error"));
    }

    /** The base IRI is the URL as the query spelled it, which the fetcher does not keep. */
    @Test
    void returnsTriplesOnlyForUrlInNormalForm() {
        String turtle = "<#it> <urn:kept> 'first'; <urn:dropped> 'second' .";
        String origin = startServer(
                        Protocol.HTTP_1,
                        call -> call.sendResponse(200, turtle.getBytes(UTF_8), "content-type", "text/turtle"))
                .getOrigin();
        PredicateSet predicates = PredicateSet.of(List.of("urn:kept".getBytes(UTF_8)));

        List<FetchResult.Fetched> documents =
                startQuery(List.of(origin + "/a/doc", origin + "/a/%64oc"), null, predicates).stream()
                        .map(result -> (FetchResult.Fetched) result.join())
                        .toList();

        assertThat(documents).extracting(FetchResult.Fetched::projection).containsExactly(predicates, null);
        assertThat(getBodyText(documents.get(0))).contains("first").doesNotContain("second");
        assertThat(getBodyText(documents.get(1))).isEqualTo(turtle);
        assertThat(documents.get(0).sha256()).isEqualTo(documents.get(1).sha256());
    }

    @ParameterizedTest
    @EnumSource
    void storesOwnCopyOfBodyThatWasParsedInReadBuffer(Protocol protocol) {
        TestServer server = startServer(
                protocol,
                call -> call.sendResponse(
                        200,
                        createTurtle(call.path()).getBytes(UTF_8),
                        "content-type",
                        "text/turtle",
                        "cache-control",
                        "max-age=60"));
        List<String> paths = createUrls(50, index -> "/pod" + index + "/doc");
        List<String> urls =
                paths.stream().map(path -> server.getOrigin() + path).toList();
        PredicateSet predicates = PredicateSet.of(List.of("urn:kept".getBytes(UTF_8)));

        assertThat(startQuery(urls, null, predicates))
                .zipSatisfy(
                        paths,
                        (result, path) -> assertThat(getBodyText(result.join()))
                                .contains(path)
                                .doesNotContain("second"));
        assertThat(fetchDocuments(urls, null)).zipSatisfy(paths, (result, path) -> {
            assertThat(getBodyText(result)).isEqualTo(createTurtle(path));
            assertThat(((FetchResult.Fetched) result).sha256())
                    .isEqualTo(Sha256.computeHash(createTurtle(path).getBytes(UTF_8)));
        });
        assertThat(getFetcher().getCount(FetchCounter.CACHE_HITS)).isEqualTo(paths.size());
    }

    private static String createTurtle(String keptText) {
        return "<#it> <urn:kept> '" + keptText + "'; <urn:dropped> 'second' .";
    }

    @Test
    void refusesRedirectToOtherScheme() {
        TestServer server =
                startServer(Protocol.HTTP_1, call -> call.sendStatus(302, "location", "mailto:a@example.org"));

        assertThat(fetchDocument(server.getOrigin() + "/a/doc"))
                .isEqualTo(
                        new Missed(Reason.HTTP_ERROR, 302, "The redirect has no Location with an http or https URL"));
    }

    @ParameterizedTest
    @EnumSource
    void escapesRequestTarget(Protocol protocol) {
        TestServer server = startServer(protocol, TestServer.Call::sendTurtle);

        assertThat(getBodyText(fetchDocument(server.getOrigin() + "/a/é x\r\nEvil: 1")))
                .isEqualTo(TestServer.TURTLE);
        assertThat(server.calls.get(0).path()).isEqualTo("/a/%C3%A9%20x%0D%0AEvil:%201");
    }

    @ParameterizedTest
    @EnumSource
    void hashesHubSizedBodyAfterDecoding(Protocol protocol) throws Exception {
        byte[] body = TestServer.TURTLE.repeat(1_000_000).getBytes(UTF_8);
        byte[] compressed = compressBody(body);
        String origin = startServer(protocol, call -> {
                    boolean gzip = call.path().endsWith("gzip");
                    call.sendResponse(200, gzip ? compressed : body, "content-encoding", gzip ? "gzip" : "identity");
                })
                .getOrigin();

        for (FetchResult result : fetchDocuments(List.of(origin + "/a/plain", origin + "/a/gzip"), null)) {
            assertThat(Arrays.mismatch(((FetchResult.Fetched) result).body(), body))
                    .isEqualTo(-1);
            assertThat(((FetchResult.Fetched) result).sha256())
                    .isEqualTo(MessageDigest.getInstance("SHA-256").digest(body));
        }
    }

    @ParameterizedTest
    @EnumSource
    void limitsSizeOfRdfBodiesOnly(Protocol protocol) throws IOException {
        setLimits(10_000, 100);
        byte[] compressed = compressBody(new byte[10_001]);
        String origin = startServer(protocol, call -> {
                    switch (call.path()) {
                        case "/a/gzip" -> call.sendResponse(200, compressed, "content-encoding", "gzip");
                        case "/a/image" -> call.sendResponse(200, new byte[500_000], "content-type", "image/png");
                        default ->
                            call.sendResponse(
                                    200, new byte[Integer.parseInt(call.path().substring(3))]);
                    }
                })
                .getOrigin();

        assertMissed(fetchDocument(origin + "/a/10001"), Reason.TOO_LARGE, "10000 bytes");
        assertMissed(fetchDocument(origin + "/a/gzip"), Reason.TOO_LARGE, "10000 bytes");
        assertThat(fetchDocument(origin + "/a/image")).isEqualTo(new FetchResult.NotRdf("image/png"));
        assertThat(getBodyText(fetchDocument(origin + "/a/10000"))).hasSize(10_000);
    }

    @ParameterizedTest
    @EnumSource
    void failsOnHalfBody(Protocol protocol) {
        TestServer server = startServer(protocol, call -> call.sendHalfBody().addListener(ChannelFutureListener.CLOSE));

        assertMissed(fetchDocument(server.getOrigin() + "/a/doc"), Reason.UNREACHABLE, "The server");
    }

    @Test
    void failsOnTruncatedGzip() throws IOException {
        byte[] compressed = compressBody(TestServer.TURTLE.getBytes(UTF_8));
        TestServer server = startServer(
                Protocol.HTTP_1,
                call -> call.sendResponse(
                        200, Arrays.copyOf(compressed, compressed.length - 9), "content-encoding", "gzip"));

        assertMissed(fetchDocument(server.getOrigin() + "/a/doc"), Reason.HTTP_ERROR, "gzip");
    }

    @ParameterizedTest
    @EnumSource
    void timesOutBodyThatDoesNotEnd(Protocol protocol) {
        fetchTimeoutMs = 200;
        TestServer server = startServer(protocol, TestServer.Call::sendHalfBody);

        assertMissed(fetchDocument(server.getOrigin() + "/a/doc"), Reason.TIMEOUT, "No complete body");
    }

    /** In each raw response, {@code |} stands for CRLF. It is sent a byte at a time, and then the connection is closed. */
    @ParameterizedTest
    @CsvSource(
            delimiterString = " => ",
            value = {
                "HTTP/1.1 200 OK|CONTENT-TYPE: Text/Turtle; charset=UTF-8|Transfer-Encoding: chunked||2;x=y|ab|1|c|0|T: v|| => abc",
                "HTTP/1.0 200 OK|Content-Type: text/turtle||abc => abc",
                "HTTP/1.1 103 Early Hints|Link: </x>||HTTP/1.1 200|Content-Type:text/turtle|Content-Length: 3 ||abc => abc",
                "HTTP/1.1 200 OK|Content-Type: text/turtle|Transfer-Encoding: chunked||3|abc| => UNREACHABLE",
                "HTTP/1.1 200 OK|Content-Type: text/tur => UNREACHABLE",
                "HTTP/1.1 200 OK|Content-Type: text/turtle|Content-Length: 2|Content-Length: 3||abc => HTTP_ERROR",
                "SSH-2.0-OpenSSH|| => HTTP_ERROR"
            })
    void readsHttp1Framing(String rawResponse, String expected) {
        TestServer server = startServer(Protocol.HTTP_1, call -> {
            ChannelHandlerContext socket = call.context().pipeline().firstContext();
            for (byte octet : rawResponse.replace("|", "\r\n").getBytes(US_ASCII)) {
                socket.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {octet}));
            }
            socket.close();
        });

        FetchResult result = fetchDocument(server.getOrigin() + "/a/doc");

        assertThat(result instanceof Missed missed ? missed.reason().name() : getBodyText(result))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"'',true,abc", "'',false,UNREACHABLE", "'Content-Length: 3|',false,abc"})
    void requiresCloseNotifyAfterTlsBodyWithoutLength(String lengthField, boolean closeNotify, String expected)
            throws Exception {
        String rawResponse = "HTTP/1.1 200 OK|Content-Type: text/turtle|" + lengthField + "|abc";
        String origin = startTrustedTlsServer(Protocol.HTTP_1, call -> {
            ChannelPipeline pipeline = call.context().pipeline();
            pipeline.context(HttpServerCodec.class)
                    .writeAndFlush(Unpooled.copiedBuffer(rawResponse.replace("|", "\r\n"), US_ASCII))
                    .addListener(written -> (closeNotify ? pipeline : pipeline.firstContext()).close());
        });

        FetchResult result = fetchDocument(origin + "/a/doc");

        assertThat(result instanceof Missed missed ? missed.reason().name() : getBodyText(result))
                .isEqualTo(expected);
    }

    @ParameterizedTest
    @EnumSource
    void revalidatesWithinOneCredential(Protocol protocol) {
        TestServer server = startServer(protocol, call -> {
            if (call.headers().contains("if-none-match")) {
                call.sendStatus(304);
            } else {
                call.sendResponse(200, call.headers().get("authorization").getBytes(UTF_8), "etag", "\"same\"");
            }
        });
        String url = server.getOrigin() + "/a/doc";

        for (String token : List.of("alice", "bob", "alice")) {
            assertThat(getBodyText(fetchDocument(url, new PodCredential.Bearer(token))))
                    .isEqualTo("Bearer " + token);
        }
        assertThat(server.calls)
                .extracting(call -> call.headers().get("if-none-match"))
                .containsExactly(null, null, "\"same\"");
    }

    /** nghttp2, and so Apache and Node.js, send the empty last frame only while the stream has window. */
    @ParameterizedTest
    @ValueSource(ints = {131_071, 131_072, 131_073, 1_000_000})
    void leavesWindowForEndOfStreamAfterDeclaredLength(int byteCount) {
        TestServer server = startServer(Protocol.HTTP_2, call -> {
            call.context().write(TestServer.Call.createHead(200, byteCount));
            call.context()
                    .writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[byteCount])))
                    .addListener(written -> endStreamWhenWindowIsOpen(call));
        });

        assertThat(getBodyText(fetchDocument(server.getOrigin() + "/a/doc"))).hasSize(byteCount);
    }

    private static void endStreamWhenWindowIsOpen(TestServer.Call call) {
        Http2Connection connection =
                call.getConnection().pipeline().get(Http2FrameCodec.class).connection();
        Http2Stream stream = connection.stream(call.getStreamId());
        if (stream != null && connection.remote().flowController().windowSize(stream) > 0) {
            call.context().writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
        } else if (stream != null) {
            call.context().executor().schedule(() -> endStreamWhenWindowIsOpen(call), 10, MILLISECONDS);
        }
    }

    @Test
    void readsGzipMembersOnlyIfAllAreIntact() throws IOException {
        byte[] member = compressBody(TestServer.TURTLE.getBytes(UTF_8));
        byte[] intact = ArrayUtils.addAll(member, member);
        byte[] corrupt = intact.clone();
        corrupt[member.length] ^= 1;
        List<byte[]> bodies = List.of(
                intact, corrupt, Arrays.copyOf(intact, member.length + 1), Arrays.copyOf(intact, member.length + 14));
        String origin = startServer(
                        Protocol.HTTP_1,
                        call -> call.sendResponse(
                                200,
                                bodies.get(Integer.parseInt(call.path().substring(3))),
                                "content-encoding",
                                "gzip"))
                .getOrigin();

        List<FetchResult> results = fetchDocuments(createUrls(bodies.size(), index -> origin + "/a/" + index), null);

        assertThat(getBodyText(results.get(0))).isEqualTo(TestServer.TURTLE.repeat(2));
        results.stream().skip(1).forEach(result -> assertMissed(result, Reason.HTTP_ERROR, "gzip"));
    }

    @Test
    void ignoresWhitespaceAndZerosAfterLastGzipMember() throws IOException {
        byte[] member = compressBody(TestServer.TURTLE.getBytes(UTF_8));
        List<String> suffixes = List.of("\n", "\r\n\0\0 ", "\nx");
        String origin = startServer(
                        Protocol.HTTP_1,
                        call -> call.sendResponse(
                                200,
                                ArrayUtils.addAll(
                                        ArrayUtils.addAll(member, member),
                                        suffixes.get(Integer.parseInt(
                                                        call.path().substring(3)))
                                                .getBytes(UTF_8)),
                                "content-encoding",
                                "gzip"))
                .getOrigin();

        List<FetchResult> results = fetchDocuments(createUrls(suffixes.size(), index -> origin + "/a/" + index), null);

        assertThat(getBodyText(results.get(0))).isEqualTo(TestServer.TURTLE.repeat(2));
        assertThat(getBodyText(results.get(1))).isEqualTo(TestServer.TURTLE.repeat(2));
        assertMissed(results.get(2), Reason.HTTP_ERROR, "gzip");
    }

    private static byte[] compressBody(byte[] body) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(compressed)) {
            output.write(body);
        }
        return compressed.toByteArray();
    }
}
