package io.ltq.fetch.benchmark;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.fetch.Transports;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Settings;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;

/**
 * The pods of {@link FetchBenchmark}: 64 loopback ports that answer every GET with 1 KB and the simulator's header
 * fields after 20-400 ms (1% after up to 2.5 s), flushing once per tick. Of the pods, 5% never answer and 1% reset
 * their requests. System property {@code host} selects another address. Paths that start with {@code /public} are public, and two thirds of
 * those have a lifetime. Arguments: {@code h1|h2 basePort tickMs}.
 */
public final class BenchmarkServer {
    static final String HOST = System.getProperty("host", "127.0.0.1");

    private static final int ORIGIN_COUNT = 64;
    private static final int STALLED_PERCENT = 5;

    /** 1,000 bytes, of which the benchmark's sessions keep two triples. */
    private static final String TURTLE = "%-1000s".formatted("""
            @prefix ex: <urn:example:> .
            <#it> ex:kept <../profile/card#me>, <../posts/1#it>; ex:date "2026-01-01"; ex:text "%s" .
            """.formatted("word ".repeat(170)));

    private static final ByteBuf BODY =
            Unpooled.unreleasableBuffer(Unpooled.directBuffer().writeBytes(TURTLE.getBytes(US_ASCII)));
    private static final ThreadLocal<DelayedResponses> RESPONSES = ThreadLocal.withInitial(DelayedResponses::new);

    private BenchmarkServer() {}

    public static void main(String[] arguments) throws InterruptedException {
        EventLoopGroup group =
                Transports.createEventLoopGroup(Math.min(4, Runtime.getRuntime().availableProcessors()), "server");
        group.forEach(loop -> loop.scheduleWithFixedDelay(
                () -> RESPONSES.get().sendDue(), 0, Long.parseLong(arguments[2]), MILLISECONDS));
        ServerBootstrap bootstrap = new ServerBootstrap()
                .group(group)
                .channel(Transports.getServerSocketChannelClass())
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        channel.pipeline()
                                .addLast(arguments[0].equals("h2") ? createHttp2Handler() : new Http1Handler());
                    }
                });
        for (int index = 0; index < ORIGIN_COUNT; index++) {
            bootstrap.bind(HOST, Integer.parseInt(arguments[1]) + index).sync();
        }
        group.terminationFuture().sync();
    }

    /** Returns whether the pod of {@code path} stalls or resets its requests. */
    static boolean isFailing(String path) {
        return getHealthPercentile(path) <= STALLED_PERCENT;
    }

    private static int getHealthPercentile(String path) {
        return Math.floorMod(
                HashCommon.murmurHash3(path.substring(0, path.indexOf('/', 1)).hashCode()), 100);
    }

    private static void answerRequest(String path, Channel channel, Runnable reset, Runnable write) {
        int percentile = getHealthPercentile(path);
        if (percentile == STALLED_PERCENT) {
            reset.run();
        } else if (percentile > STALLED_PERCENT) {
            RESPONSES.get().addResponse(channel, write);
        }
    }

    private static ChannelHandler createHttp2Handler() {
        Http2ConnectionHandler handler = new Http2ConnectionHandlerBuilder()
                .server(true)
                .decoderEnforceMaxRstFramesPerWindow(0, 0)
                .encoderEnforceMaxRstFramesPerWindow(0, 0)
                .headerSensitivityDetector(Http2HeadersEncoder.ALWAYS_SENSITIVE)
                .initialSettings(Http2Settings.defaultSettings().maxConcurrentStreams(100_000))
                .frameListener(new Http2FrameAdapter())
                .build();
        handler.decoder().frameListener(new Http2FrameAdapter() {
            @Override
            public void onHeadersRead(
                    ChannelHandlerContext context,
                    int streamId,
                    Http2Headers request,
                    int dependency,
                    short weight,
                    boolean exclusive,
                    int padding,
                    boolean endOfStream) {
                Runnable reset = () ->
                        handler.resetStream(context, streamId, Http2Error.INTERNAL_ERROR.code(), context.newPromise());
                answerRequest(request.path().toString(), context.channel(), reset, () -> {
                    Http2Headers head = new DefaultHttp2Headers(false).status("200");
                    addFields(request.path().toString(), head::add);
                    handler.encoder().writeHeaders(context, streamId, head, 0, false, context.newPromise());
                    handler.encoder().writeData(context, streamId, BODY.duplicate(), 0, true, context.newPromise());
                });
            }
        });
        return handler;
    }

    private static void addFields(String path, BiConsumer<String, String> fields) {
        boolean isPublic = path.startsWith("/public");
        int hash = HashCommon.murmurHash3(path.hashCode()) >>> 1;
        fields.accept("content-type", "text/turtle");
        fields.accept("content-length", "1000");
        fields.accept("vary", "Accept,Authorization,Origin");
        fields.accept(
                "link",
                "<http://127.0.0.1" + path.substring(0, path.indexOf('/', 1))
                        + "/.well-known/solid>; rel=\"http://www.w3.org/ns/solid/terms#storageDescription\"");
        fields.accept("etag", "\"1000-" + hash + '"');
        fields.accept("wac-allow", isPublic ? "user=\"read\",public=\"read\"" : "user=\"read\"");
        if (isPublic) {
            fields.accept("cache-control", hash % 3 == 0 ? "no-cache" : "max-age=" + (5 + hash % 56));
        }
    }

    /** Takes each read for one request, which holds on loopback without pipelining. */
    private static final class Http1Handler extends SimpleChannelInboundHandler<ByteBuf> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf request) {
            String path = request.toString(0, 80, US_ASCII).split(" ", 3)[1];
            answerRequest(path, context.channel(), context::close, () -> {
                StringBuilder head = new StringBuilder("HTTP/1.1 200 OK\r\n");
                addFields(
                        path,
                        (name, value) ->
                                head.append(name).append(": ").append(value).append("\r\n"));
                context.write(ByteBufUtil.writeAscii(context.alloc(), head.append("\r\n")));
                context.write(BODY.duplicate());
            });
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }

    private static final class DelayedResponses {
        private record Response(long dueNanos, Channel channel, Runnable write) {}

        private final Queue<Response> responses = new PriorityQueue<>(Comparator.comparingLong(Response::dueNanos));

        void addResponse(Channel channel, Runnable write) {
            ThreadLocalRandom random = ThreadLocalRandom.current();
            int delayMs = random.nextInt(100) == 0 ? random.nextInt(400, 2500) : random.nextInt(20, 400);
            responses.add(new Response(System.nanoTime() + MILLISECONDS.toNanos(delayMs), channel, write));
        }

        void sendDue() {
            Set<Channel> channels = new HashSet<>();
            long nowNanos = System.nanoTime();
            while (!responses.isEmpty() && responses.element().dueNanos() <= nowNanos) {
                Response response = responses.remove();
                if (response.channel().isActive()) {
                    response.write().run();
                    channels.add(response.channel());
                }
            }
            channels.forEach(Channel::flush);
        }
    }
}
