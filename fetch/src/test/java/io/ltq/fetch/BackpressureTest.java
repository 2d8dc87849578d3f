package io.ltq.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Forty bodies of 20 MiB are several times the budget for bodies in transfer. */
class BackpressureTest extends LoopbackFixture {
    private static final int BODY_COUNT = 40;
    private static final int CHUNK_BYTES = 256 * 1024;
    private static final int CHUNK_COUNT = 80;
    private static final ByteBuf CHUNK =
            Unpooled.unreleasableBuffer(Unpooled.directBuffer().writeZero(CHUNK_BYTES));

    private final AtomicLong sentBytes = new AtomicLong();

    @BeforeEach
    void disableCache() {
        config = new FetchConfig(
                0, FetchConfig.DEFAULT.maxDocumentBytes(), 1000, Duration.ZERO, Duration.ZERO, List.of());
    }

    @ParameterizedTest
    @CsvSource({"HTTP_1,true", "HTTP_1,false", "HTTP_2,true", "HTTP_2,false"})
    void slowsUnfinishedBodiesAndStopsThemWithTheirQuery(Protocol protocol, boolean hasLength) {
        AtomicInteger closedCount = new AtomicInteger();
        TestServer server = startServer(protocol, call -> {
            if (call.path().startsWith("/other")) {
                sendChunks(call, hasLength, 2, true);
            } else {
                call.context().channel().closeFuture().addListener(closed -> closedCount.incrementAndGet());
                sendChunks(call, hasLength, CHUNK_COUNT, false);
            }
        });
        List<CompletableFuture<FetchResult>> results =
                startQuery(createUrls(BODY_COUNT, index -> server.getOrigin() + "/" + index + "/doc"), null);
        await().until(() -> sentBytes.get() > 2L * CHUNK_COUNT * CHUNK_BYTES);

        assertThat(getBodyText(fetchDocument(server.getOrigin() + "/other/doc")))
                .hasSize(2 * CHUNK_BYTES);
        await().during(Duration.ofMillis(500)).until(() -> server.calls.size() == BODY_COUNT + 1);
        assertThat(results).noneMatch(CompletableFuture::isDone);
        assertThat(sentBytes.get()).isLessThan((long) BODY_COUNT * CHUNK_COUNT * CHUNK_BYTES / 2);

        sessions.get(0).close();
        await().until(() -> closedCount.get() == BODY_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"HTTP_1,false", "HTTP_2,true", "HTTP_2,false"})
    void readsEachBodyOnce(Protocol protocol, boolean hasLength) {
        TestServer server = startServer(protocol, call -> sendChunks(call, hasLength, CHUNK_COUNT, true));
        AtomicInteger wholeCount = new AtomicInteger();

        startQuery(
                createUrls(BODY_COUNT / 2, index -> server.getOrigin() + "/" + index + "/doc"),
                null,
                null,
                (requestId, result) -> wholeCount.addAndGet(
                        result instanceof Fetched document && document.body().length == CHUNK_COUNT * CHUNK_BYTES
                                ? 1
                                : 0));

        await().atMost(Duration.ofMillis(GENEROUS_TIMEOUT_MS)).until(() -> wholeCount.get() == BODY_COUNT / 2);
        assertThat(server.calls).hasSize(BODY_COUNT / 2);
    }

    private void sendChunks(Call call, boolean hasLength, int chunkCount, boolean ends) {
        HttpResponse head = Call.createHead(200, chunkCount * CHUNK_BYTES + (ends ? 0 : 1));
        HttpUtil.setTransferEncodingChunked(head, !hasLength);
        continueBody(call, call.context().writeAndFlush(head), chunkCount, ends);
    }

    private void continueBody(Call call, ChannelFuture previousWrite, int remainingCount, boolean ends) {
        previousWrite.addListener(written -> {
            if (written.isSuccess() && remainingCount > 0) {
                sentBytes.addAndGet(CHUNK_BYTES);
                continueBody(
                        call,
                        call.context().writeAndFlush(new DefaultHttpContent(CHUNK.duplicate())),
                        remainingCount - 1,
                        ends);
            } else if (written.isSuccess() && ends) {
                call.context().writeAndFlush(LastHttpContent.EMPTY_LAST_CONTENT);
            }
        });
    }
}
