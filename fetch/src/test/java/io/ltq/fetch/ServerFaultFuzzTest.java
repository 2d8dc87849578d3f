package io.ltq.fetch;

import static io.ltq.fetch.Fuzzing.pickElement;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.TestServer.Call;
import io.ltq.fetch.TestServer.Protocol;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2ResetFrame;
import io.netty.handler.codec.http2.Http2Error;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever a server does to its connections, each document ends with its own whole body or with a cause. */
class ServerFaultFuzzTest extends LoopbackFixture {
    private static final int DOCUMENT_COUNT = 20;

    @ParameterizedTest
    @EnumSource
    void endsEachDocumentWithItsBodyOrCause(Protocol protocol) {
        Map<String, Random> randomsByPath = new ConcurrentHashMap<>();
        TestServer server =
                startServer(protocol, call -> answerRandomly(call, protocol, randomsByPath.get(call.path())));
        AtomicInteger podCount = new AtomicInteger();
        AtomicInteger readCount = new AtomicInteger();

        Fuzzing.checkSeeds(25, random -> {
            List<String> paths = createUrls(DOCUMENT_COUNT, index -> "/" + podCount.incrementAndGet() + "/doc");
            paths.forEach(path -> randomsByPath.put(path, new Random(random.nextLong())));
            List<FetchResult> results = fetchDocuments(
                    paths.stream().map(server.getOrigin()::concat).toList(), null);
            for (int index = 0; index < DOCUMENT_COUNT; index++) {
                if (results.get(index) instanceof FetchResult.Missed missed) {
                    assertThat(missed.detail()).isNotBlank().doesNotContain("Exception");
                } else {
                    assertThat(getBodyText(results.get(index))).isEqualTo(paths.get(index));
                    readCount.incrementAndGet();
                }
            }
            server.calls.clear();
        });

        assertThat(readCount.get()).isGreaterThan(podCount.get() / 2);
        await().until(() -> getFetcher().getOpenDocumentCount() == 0);
    }

    private static void answerRandomly(Call call, Protocol protocol, Random random) {
        ChannelHandlerContext socket = call.getConnection().pipeline().firstContext();
        Http2Error error = pickElement(random, List.of(Http2Error.values()));
        switch (random.nextInt(protocol == Protocol.HTTP_2 ? 0 : 2, 30)) {
            case 0 -> call.context().writeAndFlush(new DefaultHttp2ResetFrame(error));
            case 1 -> {
                call.sendGoAway(
                        random.nextInt(call.getStreamId() + 1), random.nextBoolean() ? Http2Error.NO_ERROR : error);
                socket.close();
            }
            case 2 -> socket.close();
            case 3 -> call.sendHalfBody().addListener(ChannelFutureListener.CLOSE);
            case 4 -> {
                byte[] noise = new byte[1 + random.nextInt(40)];
                random.nextBytes(noise);
                socket.writeAndFlush(Unpooled.wrappedBuffer(noise)).addListener(written -> socket.close());
            }
            default -> call.sendResponse(200, call.path().getBytes(UTF_8));
        }
    }
}
