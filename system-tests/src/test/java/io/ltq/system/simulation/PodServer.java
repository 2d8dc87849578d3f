package io.ltq.system.simulation;

import io.ltq.cluster.membership.Simulation;
import io.ltq.fetch.Transports;
import io.ltq.system.simulation.os.Host;
import io.ltq.system.simulation.os.SimulatedProcess;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.EventLoop;
import io.netty.channel.ServerChannel;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One origin, behind Netty's HTTP/1.1 or HTTP/2 codec. A request arrives when this process reads it. */
final class PodServer {
    /** A token has the form and size of a JWT: the user's name, claims, and padding. */
    private static final Pattern AUTHORIZATION = Pattern.compile("Bearer ([^.]+)\\..*");

    private static final int TOKEN_PADDING_BYTES = 900;

    /** Expires in 2100, after every simulation. */
    private static final String TOKEN_CLAIMS = Base64.getUrlEncoder()
            .withoutPadding()
            .encodeToString("{\"exp\":4102444800}".getBytes(StandardCharsets.UTF_8));

    /** Exceeds the time that the server needs to read its sockets after a pause. */
    private static final Duration BUFFER_READ_TIME = Duration.ofMillis(100);

    /**
     * One request.
     *
     * @param buffered whether it may have waited in a socket buffer while the server was paused
     * @param hanging whether its response is never sent
     */
    record Call(ChannelHandlerContext context, @Nullable String user, boolean buffered, boolean hanging) {
        String getSenderAddress() {
            return ((InetSocketAddress) context.channel().remoteAddress()).getHostString();
        }

        void sendResponse(FullHttpResponse response, Duration delay) {
            if (!hanging) {
                context.executor()
                        .schedule(() -> context.writeAndFlush(response), delay.toNanos(), TimeUnit.NANOSECONDS);
            }
        }
    }

    final Host host;

    private final Simulation simulation;
    private final BiConsumer<HttpRequest, Call> handler;
    private final boolean http2;

    private SimulatedProcess process;
    private long hangingUntilNanos;

    PodServer(Simulation simulation, Host host, BiConsumer<HttpRequest, Call> handler, boolean http2) {
        this.simulation = simulation;
        this.host = host;
        this.handler = handler;
        this.http2 = http2;

        process = startProcess();
    }

    static String createToken(String user) {
        return user + "." + TOKEN_CLAIMS + "." + "X".repeat(TOKEN_PADDING_BYTES);
    }

    SimulatedProcess getProcess() {
        return process;
    }

    /** Reads the requests of the next {@code duration}, and never answers them. */
    void hangRequests(Duration duration) {
        hangingUntilNanos = simulation.getNanos() + duration.toNanos();
    }

    void restartProcess() {
        process.kill();
        process = startProcess();
    }

    private SimulatedProcess startProcess() {
        SimulatedProcess started = new SimulatedProcess(host);
        EventLoop thread = started.createThread();
        started.runMain(() -> new ServerBootstrap()
                .group(thread)
                .channelFactory((ChannelFactory<ServerChannel>) Transports.getSocketFactory(thread)::createServerSocket)
                .childHandler(createInitializer(this::addProtocolHandlers))
                .bind(host.getAddress(), World.PORT)
                .awaitUninterruptibly());
        return started;
    }

    private void addProtocolHandlers(ChannelPipeline pipeline) {
        if (http2) {
            pipeline.addLast(
                    // Netty counts resets on the real clock.
                    Http2FrameCodecBuilder.forServer()
                            .decoderEnforceMaxRstFramesPerWindow(0, 0)
                            .build(),
                    new Http2MultiplexHandler(createInitializer(stream ->
                            stream.addLast(new Http2StreamFrameToHttpObjectCodec(true), new RequestHandler()))));
        } else {
            pipeline.addLast(new HttpServerCodec());
        }
        pipeline.addLast(new RequestHandler());
    }

    private static ChannelHandler createInitializer(Consumer<ChannelPipeline> initializer) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                initializer.accept(channel.pipeline());
            }
        };
    }

    static FullHttpResponse createResponse(HttpResponseStatus status, byte[] body) {
        FullHttpResponse response =
                new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
        if (!status.equals(HttpResponseStatus.NOT_MODIFIED)) {
            HttpUtil.setContentLength(response, body.length);
        }
        return response;
    }

    private final class RequestHandler extends SimpleChannelInboundHandler<HttpRequest> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, HttpRequest request) {
            Matcher authorization = AUTHORIZATION.matcher(request.headers().get("authorization", ""));
            boolean buffered = simulation.getNanos() - process.getPausedUntilNanos() < BUFFER_READ_TIME.toNanos();
            handler.accept(
                    request,
                    new Call(
                            context,
                            authorization.matches() ? authorization.group(1) : null,
                            buffered,
                            simulation.getNanos() < hangingUntilNanos));
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (!(cause instanceof IOException)) {
                context.fireExceptionCaught(cause);
            }
        }
    }
}
