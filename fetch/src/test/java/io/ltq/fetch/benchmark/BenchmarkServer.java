package io.ltq.fetch.benchmark;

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
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.util.NetUtil;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * The pods of {@link FetchBenchmark}: 64 loopback ports that answer every GET with 1 KB and eight header fields after
 * 20-400 ms, flushing once per tick. Arguments: {@code h1|h2 basePort tickMs}.
 */
public final class BenchmarkServer {
    static final int ORIGIN_COUNT = 64;

    private static final ByteBuf BODY =
            Unpooled.unreleasableBuffer(Unpooled.directBuffer().writeZero(1000));
    private static final Map<String, String> FIELDS = Map.of(
            "content-type",
            "text/turtle",
            "content-length",
            "1000",
            "cache-control",
            "private, no-cache",
            "vary",
            "Accept, Authorization",
            "wac-allow",
            "user=\"read\"",
            "date",
            "Fri, 08 Jan 2027 00:00:00 GMT",
            "server",
            "benchmark");
    private static final ThreadLocal<DelayedResponses> RESPONSES = ThreadLocal.withInitial(DelayedResponses::new);

    private BenchmarkServer() {}

    public static void main(String[] arguments) throws InterruptedException {
        EventLoopGroup group = Transports.createEventLoopGroup(4, "server");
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
            bootstrap
                    .bind(NetUtil.LOCALHOST4, Integer.parseInt(arguments[1]) + index)
                    .sync();
        }
        group.terminationFuture().sync();
    }

    private static ChannelHandler createHttp2Handler() {
        Http2ConnectionHandler handler = new Http2ConnectionHandlerBuilder()
                .server(true)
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
                RESPONSES.get().addResponse(context.channel(), () -> {
                    Http2Headers head =
                            new DefaultHttp2Headers(false).status("200").add("etag", createEntityTag());
                    FIELDS.forEach(head::add);
                    handler.encoder().writeHeaders(context, streamId, head, 0, false, context.newPromise());
                    handler.encoder().writeData(context, streamId, BODY.duplicate(), 0, true, context.newPromise());
                });
            }
        });
        return handler;
    }

    private static String createEntityTag() {
        return '"' + Long.toHexString(ThreadLocalRandom.current().nextLong()) + '"';
    }

    /** Takes each read for one request, which holds on loopback without pipelining. */
    private static final class Http1Handler extends SimpleChannelInboundHandler<ByteBuf> {
        private static final String HEAD = FIELDS.entrySet().stream()
                .map(field -> field.getKey() + ": " + field.getValue() + "\r\n")
                .collect(Collectors.joining("", "HTTP/1.1 200 OK\r\n", "etag: "));

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf request) {
            RESPONSES.get().addResponse(context.channel(), () -> {
                context.write(ByteBufUtil.writeAscii(context.alloc(), HEAD + createEntityTag() + "\r\n\r\n"));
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
            responses.add(new Response(
                    System.nanoTime() + ThreadLocalRandom.current().nextLong(20_000_000, 400_000_000), channel, write));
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
