package io.ltq.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** More large bodies than the buffers of the HTTP client hold: their retries, and what admission learns of them. */
class BodyBacklogTest extends LoopbackFixture {
    private static final byte[] BODY = " ".repeat(600_000).getBytes(UTF_8);

    /** The initial windows of this many bodies exceed their budget, a twelfth of the heap, by half. */
    private static final int DOCUMENT_COUNT = (int) (Runtime.getRuntime().maxMemory() / 8 / (128 * 1024));

    private final CompletableFuture<Void> lastBytesAllowed = new CompletableFuture<>();
    private final AtomicInteger fetchedCount = new AtomicInteger();

    @ParameterizedTest
    @EnumSource
    void repeatsRequestOnceAndOnlyAfterSpaceIsReserved(Protocol protocol) {
        TestServer server = startStalledServer(protocol);
        // Closing a connection would free its windows, after which retries are correct.
        server.maxResetCount = 0;
        requestDocuments(server, "alice", DOCUMENT_COUNT);
        await().atMost(30, SECONDS).until(() -> sessions.get(0).getFaultDelayNanos() > SECONDS.toNanos(3));
        assertThat(getFetcher().getCount(FetchCounter.RETRIES)).isZero();

        lastBytesAllowed.complete(null);

        await().atMost(60, SECONDS).until(() -> fetchedCount.get() == DOCUMENT_COUNT);
        assertThat(getFetcher().getCount(FetchCounter.RETRIES)).isPositive();
        assertThat(server.calls).hasSizeLessThan(2 * DOCUMENT_COUNT);
    }

    @Test
    void fetchesAllBodiesFromServerThatLimitsStreamResets() {
        TestServer server = startStalledServer(Protocol.HTTP_2);
        server.maxResetCount = 50;
        requestDocuments(server, "alice", DOCUMENT_COUNT);
        await().atMost(30, SECONDS)
                .until(() -> server.calls.stream()
                        .anyMatch(call -> !call.getConnection().isOpen()));

        lastBytesAllowed.complete(null);

        await().atMost(60, SECONDS).untilAsserted(() -> assertThat(fetchedCount).hasValue(DOCUMENT_COUNT));
        assertThat(server.calls).hasSizeLessThan(2 * DOCUMENT_COUNT);
    }

    @Test
    void servesOtherUserWhileRetriesWaitAndDropsThoseOfClosedSession() {
        requestDocuments(startStalledServer(Protocol.HTTP_2), "alice", DOCUMENT_COUNT);
        await().atMost(30, SECONDS).until(() -> sessions.get(0).getFaultDelayNanos() > SECONDS.toNanos(2));

        requestDocuments(startDelayingServer(0), "bob", 10);
        await().until(() -> fetchedCount.get() == 10);

        sessions.forEach(FetchSession::close);
        await().until(() -> getFetcher().getOpenDocumentCount() == 0);
    }

    @ParameterizedTest
    @CsvSource({"1,false", "2,false", "3,true"})
    void reportsBacklogAsWidespreadFromThreeUsers(int userCount, boolean expectedWidespread) {
        TestServer server = startDelayingServer(500);
        for (int index = 0; index < userCount; index++) {
            requestDocuments(server, "user" + index, 2 * DOCUMENT_COUNT / userCount);
        }

        await().atMost(30, SECONDS)
                .during(1500, MILLISECONDS)
                .until(() -> getFetcher().getBacklogExtent()
                        == (expectedWidespread ? BacklogExtent.WIDESPREAD : BacklogExtent.FEW_USERS));

        sessions.forEach(FetchSession::close);
        await().until(() -> getFetcher().getBacklogExtent() == BacklogExtent.NONE);
    }

    @Test
    void reportsNoBacklogWhileStalledPodsHoldTheBuffers() {
        TestServer server = startStalledServer(Protocol.HTTP_2);
        List.of("alice", "bob", "carol", "dave").forEach(name -> requestDocuments(server, name, DOCUMENT_COUNT / 4));

        await().atMost(30, SECONDS)
                .failFast(() -> getFetcher().getBacklogExtent() != BacklogExtent.NONE)
                .until(() -> sessions.stream().allMatch(session -> session.getFaultDelayNanos() > SECONDS.toNanos(3)));
    }

    private TestServer startStalledServer(Protocol protocol) {
        return startServer(protocol, call -> {
            sendAllButLastByte(call);
            lastBytesAllowed.thenRunAsync(
                    () -> sendLastByte(call), call.context().executor());
        });
    }

    private TestServer startDelayingServer(int lastByteDelayMs) {
        return startServer(
                Protocol.HTTP_2,
                call -> sendAllButLastByte(call)
                        .addListener(written -> call.context()
                                .executor()
                                .schedule(() -> sendLastByte(call), lastByteDelayMs, MILLISECONDS)));
    }

    private static ChannelFuture sendAllButLastByte(Call call) {
        call.context().write(Call.createHead(200, BODY.length));
        return call.context().writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(BODY, 0, BODY.length - 1)));
    }

    private static void sendLastByte(Call call) {
        call.context().writeAndFlush(new DefaultLastHttpContent(Unpooled.wrappedBuffer(BODY, 0, 1)));
    }

    private void requestDocuments(TestServer server, String userName, int count) {
        user = userName;
        startQuery(
                createUrls(count, index -> server.getOrigin() + "/" + userName + index + "/doc"),
                null,
                null,
                (requestId, result) -> fetchedCount.addAndGet(result instanceof FetchResult.Fetched ? 1 : 0));
    }
}
