package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.PodCredential;
import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.ltq.engine.spi.FetchResult.Missed;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import io.netty.channel.Channel;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.Http2Error;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A request loses nothing by what other requests cause, or by a limit of the server's connections. */
class BystanderTest extends LoopbackFixture {
    /** Like nginx, the server does not announce its limit, and ends the connection. Both users read the same pods. */
    @ParameterizedTest
    @CsvSource({"8192,12000,0", "8192,10,8100", "1024,1500,0", "1024,10,1500"})
    void failsOnlyOversizedRequests(int maxFieldBytes, int tokenBytes, int queryBytes) {
        TestServer server = startServer(Protocol.HTTP_2, call -> {
            if (Math.max(
                            call.path().length() + 100,
                            call.headers().get("authorization").length())
                    > maxFieldBytes) {
                call.sendGoAway(call.getStreamId(), Http2Error.ENHANCE_YOUR_CALM);
                call.getConnection().pipeline().firstContext().close();
            } else {
                call.context().executor().schedule(() -> call.sendTurtle(), 100, MILLISECONDS);
            }
        });
        server.announcesHeadLimit = false;
        List<String> urls = createUrls(60, index -> server.getOrigin() + "/" + index % 30 + "/" + index);

        List<CompletableFuture<FetchResult>> bystanders = startQuery(urls, new PodCredential.Bearer("small"));
        List<FetchResult> oversized = fetchDocuments(
                urls.stream().map(url -> url + "?" + "x".repeat(queryBytes)).toList(),
                new PodCredential.Bearer("x".repeat(tokenBytes)));

        assertThat(bystanders).extracting(CompletableFuture::join).hasOnlyElementsOfType(Fetched.class);
        assertThat(oversized)
                .allSatisfy(result -> assertMissed(
                        result,
                        Reason.HTTP_ERROR,
                        "ENHANCE_YOUR_CALM",
                        "too large",
                        "authorization " + (tokenBytes + 7)));
        if (maxFieldBytes > 4096) {
            assertThat(server.calls).hasSize(2 * urls.size());
        }
    }

    @Test
    void sharesConnectionOnceLargeRequestWasAccepted() {
        TestServer server = startServer(Protocol.HTTP_2, Call::sendTurtle);
        server.announcesHeadLimit = false;
        PodCredential credential = new PodCredential.Bearer("x".repeat(6000));
        fetchDocument(server.getOrigin() + "/pod/first", credential);

        assertThat(fetchDocuments(createUrls(9, index -> server.getOrigin() + "/pod/" + index), credential))
                .hasOnlyElementsOfType(Fetched.class);
        assertThat(server.calls.stream().map(Call::getConnection).distinct()).hasSize(2);
    }

    @ParameterizedTest
    @EnumSource
    void namesSizesWhenServerAnswers431(Protocol protocol) {
        TestServer server = startServer(protocol, call -> call.sendStatus(431));

        FetchResult result = fetchDocument(server.getOrigin() + "/a/doc", new PodCredential.Bearer("secret"));

        assertMissed(result, Reason.HTTP_ERROR, "431", "authorization 13");
        assertThat(((Missed) result).httpStatus()).isEqualTo(431);
        assertThat(((Missed) result).detail()).doesNotContain("secret");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void readsEverythingFromServerThatLimitsRequestsPerConnection(int maxRequestCount) {
        Map<Channel, Integer> requestCounts = new HashMap<>();
        TestServer server = startServer(Protocol.HTTP_2, call -> {
            int requestCount = requestCounts.merge(call.getConnection(), 1, Integer::sum);
            if (requestCount == maxRequestCount) {
                call.sendGoAway(call.getStreamId(), Http2Error.NO_ERROR);
            }
            if (requestCount <= maxRequestCount) {
                call.sendTurtle();
            }
        });
        List<String> urls = createUrls(400, index -> server.getOrigin() + "/" + index + "/doc");

        assertThat(fetchDocuments(urls, null)).hasOnlyElementsOfType(Fetched.class);
        assertThat(server.calls).hasSizeLessThan(3 * urls.size());
    }

    @Test
    void returnsToFewConnectionsAfterSingleGoAway() {
        AtomicInteger callCount = new AtomicInteger();
        TestServer server = startServer(Protocol.HTTP_2, call -> {
            if (callCount.getAndIncrement() == 0) {
                call.sendGoAway(0, Http2Error.NO_ERROR);
            } else {
                call.sendTurtle();
            }
        });

        for (int index = 0; index < 9; index++) {
            assertThat(fetchDocument(server.getOrigin() + "/pod/" + index)).isInstanceOf(Fetched.class);
        }

        assertThat(getFetcher().getCount(FetchCounter.CONNECTIONS_OPENED)).isEqualTo(2);
    }

    @Test
    void repeatsRequestsThatExceededStreamLimitBeforeSettingsArrived() throws Exception {
        String origin = startTrustedTlsServer(Protocol.HTTP_2, Call::sendTurtle);
        servers.get(0).settings.maxConcurrentStreams(2);

        assertThat(fetchDocuments(createUrls(60, index -> origin + "/" + index + "/doc"), null))
                .hasOnlyElementsOfType(Fetched.class);
    }

    @Test
    void spendsNoRetryOnRefusedStreams() {
        AtomicInteger callCount = new AtomicInteger();
        TestServer server = startServer(Protocol.HTTP_2, call -> {
            if (callCount.incrementAndGet() < 9) {
                call.context().writeAndFlush(new DefaultHttp2ResetFrame(Http2Error.REFUSED_STREAM));
            } else {
                call.sendTurtle();
            }
        });

        assertThat(fetchDocument(server.getOrigin() + "/a/doc")).isInstanceOf(Fetched.class);
    }

    /** After 100 rejected streams, node:http2 ends the session and resets the accepted ones with INTERNAL_ERROR. */
    @Test
    void repeatsRequestsThatAnOverloadedConnectionResets() {
        List<Call> firstCalls = new ArrayList<>();
        TestServer server = startServer(Protocol.HTTP_2, call -> {
            if (firstCalls.size() == 3) {
                call.sendTurtle();
                return;
            }
            firstCalls.add(call);
            if (firstCalls.size() == 3) {
                call.context().writeAndFlush(new DefaultHttp2ResetFrame(Http2Error.ENHANCE_YOUR_CALM));
                for (Call accepted : firstCalls.subList(0, 2)) {
                    accepted.context().writeAndFlush(new DefaultHttp2ResetFrame(Http2Error.INTERNAL_ERROR));
                }
            }
        });

        assertThat(fetchDocuments(createUrls(3, index -> server.getOrigin() + "/pod/" + index), null))
                .hasOnlyElementsOfType(Fetched.class);
    }

    @Test
    void failsOnlyRequestThatCrashesConnection() {
        TestServer server = startServer(Protocol.HTTP_2, call -> {
            if (call.path().endsWith("/0")) {
                call.getConnection().pipeline().firstContext().close();
            } else {
                call.context().executor().schedule(() -> call.sendTurtle(), 100, MILLISECONDS);
            }
        });

        List<FetchResult> results = fetchDocuments(createUrls(3, index -> server.getOrigin() + "/pod/" + index), null);

        assertMissed(results.get(0), Reason.UNREACHABLE);
        assertThat(results.subList(1, 3)).hasOnlyElementsOfType(Fetched.class);
    }
}
