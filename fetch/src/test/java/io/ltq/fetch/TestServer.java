package io.ltq.fetch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2FrameCodec;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2StreamChannel;
import io.netty.handler.codec.http2.Http2StreamFrameToHttpObjectCodec;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.internal.tcnative.SSL;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** A loopback pod server on Netty's own codecs, which records its requests and answers as each test directs. */
final class TestServer implements AutoCloseable {
    static final String TURTLE = "<#a> <#b> <#c> .";

    enum Protocol {
        HTTP_1,
        HTTP_2
    }

    /** A received request. Closing its context closes the HTTP/1.1 connection or resets the HTTP/2 stream.
     * {@code serverName} is that of the TLS handshake, and empty without TLS. */
    record Call(
            String path,
            HttpHeaders headers,
            String body,
            long arrivalNanos,
            String serverName,
            ChannelHandlerContext context) {
        void sendTurtle(String... fields) {
            sendResponse(200, TURTLE.getBytes(UTF_8), fields);
        }

        void sendStatus(int status, String... fields) {
            sendResponse(status, status == 304 ? new byte[0] : TURTLE.getBytes(UTF_8), fields);
        }

        /** {@code fields} alternates names and values, which replace the defaults. */
        void sendResponse(int status, byte[] content, String... fields) {
            context.write(createHead(status, content.length, fields));
            context.writeAndFlush(new DefaultLastHttpContent(Unpooled.wrappedBuffer(content)));
        }

        ChannelFuture sendHalfBody() {
            context.write(createHead(200, 2 * TURTLE.length()));
            return context.writeAndFlush(new DefaultHttpContent(Unpooled.copiedBuffer(TURTLE, UTF_8)));
        }

        int getStreamId() {
            return ((Http2StreamChannel) context.channel()).stream().id();
        }

        /** Bypasses the codec, which goes on reporting later requests. */
        void sendGoAway(int lastStreamId, Http2Error error) {
            ChannelHandlerContext socket = getConnection().pipeline().firstContext();
            new DefaultHttp2FrameWriter()
                    .writeGoAway(socket, lastStreamId, error.code(), Unpooled.EMPTY_BUFFER, socket.newPromise());
            socket.flush();
        }

        void stopReading() {
            getConnection().config().setAutoRead(false);
            getConnection().pipeline().addFirst(new ChannelOutboundHandlerAdapter() {
                @Override
                public void read(ChannelHandlerContext ignored) {}
            });
        }

        Channel getConnection() {
            return context.channel() instanceof Http2StreamChannel stream ? stream.parent() : context.channel();
        }

        static HttpResponse createHead(int status, int contentLength, String... fields) {
            HttpResponse head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status));
            head.headers().set("content-type", "text/turtle").setInt("content-length", contentLength);
            for (int index = 0; index < fields.length; index += 2) {
                head.headers().set(fields[index], fields[index + 1]);
            }
            return head;
        }
    }

    final List<Call> calls = new CopyOnWriteArrayList<>();
    final Protocol protocol;
    private final EventLoopGroup group = Transports.createEventLoopGroup(1, "test-server");
    private final Consumer<Call> handler;
    private final Channel listener;
    volatile Http2Settings settings = Http2Settings.defaultSettings().maxHeaderListSize(100_000);
    volatile boolean announcesHeadLimit = true;
    volatile boolean alsoAcceptsHttp1;
    /** An HTTP/2 connection is closed when it receives more RST_STREAM frames within 30 s; 0 means no limit. */
    volatile int maxResetCount = 200;

    TestServer(Protocol protocol, SslContext tls, Consumer<Call> handler) {
        this.protocol = protocol;
        this.handler = handler;
        listener = new ServerBootstrap()
                .group(group)
                .channel(Transports.getServerSocketChannelClass())
                .childHandler(createInitializer(channel -> {
                    if (tls != null) {
                        channel.pipeline().addLast(tls.newHandler(channel.alloc()));
                    }
                    if (alsoAcceptsHttp1) {
                        channel.pipeline().addLast(new ProtocolDetector());
                    } else {
                        addProtocolHandlers(channel, protocol);
                    }
                }))
                .bind(NetUtil.LOCALHOST4, 0)
                .syncUninterruptibly()
                .channel();
    }

    int getPort() {
        return ((InetSocketAddress) listener.localAddress()).getPort();
    }

    String getOrigin() {
        return "http://127.0.0.1:" + getPort();
    }

    @Override
    public void close() {
        group.shutdownGracefully(0, 5, SECONDS).syncUninterruptibly();
    }

    static ChannelHandler createInitializer(Consumer<Channel> action) {
        return new ChannelInitializer<>() {
            @Override
            protected void initChannel(Channel channel) {
                action.accept(channel);
            }
        };
    }

    /** Netty's decoder takes its limit from the settings that the codec is built with, and announces them when it is added. */
    private Http2FrameCodec createHttp2Codec() {
        Http2Settings announced = new Http2Settings().copyFrom(settings);
        Http2FrameCodec codec = Http2FrameCodecBuilder.forServer()
                .initialSettings(announced)
                .decoderEnforceMaxRstFramesPerWindow(maxResetCount, 30)
                .build();
        if (!announcesHeadLimit) {
            announced.remove(Http2CodecUtil.SETTINGS_MAX_HEADER_LIST_SIZE);
        }
        return codec;
    }

    private void addProtocolHandlers(Channel channel, Protocol channelProtocol) {
        if (channelProtocol == Protocol.HTTP_1) {
            addCallHandler(channel, new HttpServerCodec(16_384, 100_000, 8192));
            return;
        }
        channel.pipeline()
                .addLast(
                        createHttp2Codec(),
                        new Http2MultiplexHandler(createInitializer(
                                stream -> addCallHandler(stream, new Http2StreamFrameToHttpObjectCodec(true)))),
                        new CallHandler());
    }

    private void addCallHandler(Channel channel, ChannelHandler codec) {
        channel.pipeline().addLast(codec, new HttpObjectAggregator(65_536), new CallHandler());
    }

    private static String getServerName(Channel channel) {
        Channel connection = channel instanceof Http2StreamChannel stream ? stream.parent() : channel;
        SslHandler tls = connection.pipeline().get(SslHandler.class);
        return tls == null
                ? ""
                : String.valueOf(SSL.getSniHostname(((ReferenceCountedOpenSslEngine) tls.engine()).sslPointer()));
    }

    /** The HTTP/2 preface starts with PRI, and a request with GET. */
    private final class ProtocolDetector extends ByteToMessageDecoder {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> decoded) {
            addProtocolHandlers(
                    context.channel(), input.getByte(input.readerIndex()) == 'P' ? Protocol.HTTP_2 : Protocol.HTTP_1);
            context.pipeline().remove(this);
        }
    }

    private final class CallHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
            Call call = new Call(
                    request.uri(),
                    request.headers(),
                    request.content().toString(UTF_8),
                    System.nanoTime(),
                    getServerName(context.channel()),
                    context);
            calls.add(call);
            handler.accept(call);
        }

        /** The client ends every connection with a reset. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (!(cause instanceof IOException || cause instanceof DecoderException)) {
                context.fireExceptionCaught(cause);
            }
            context.close();
        }
    }
}
