package io.ltq.fetch.benchmark;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.api.Access;
import io.ltq.api.PodCredential;
import io.ltq.engine.rdf.RdfSyntax;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.fetch.Transports;
import io.ltq.fetch.http.Body;
import io.ltq.fetch.pod.Origin;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.DefaultHttp2ConnectionDecoder;
import io.netty.handler.codec.http2.DefaultHttp2ConnectionEncoder;
import io.netty.handler.codec.http2.DefaultHttp2FrameReader;
import io.netty.handler.codec.http2.DefaultHttp2FrameWriter;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.DefaultHttp2HeadersEncoder;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.Http2FrameAdapter;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.util.AsciiString;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.AbstractEventExecutor;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The lower bound for a client on Netty's Http2ConnectionHandler: no limit, cache or timeouts; flushes every 8 ms. */
final class NettyHttp2Fetcher implements DocumentFetcher {
    private record Stream(FetchListener listener, int requestId) {}

    private record Link(
            Http2ConnectionHandler handler, ChannelHandlerContext context, Int2ObjectOpenHashMap<Stream> streams) {}

    private static final AsciiString ACCEPT = AsciiString.of(RdfSyntax.ACCEPT_HEADER);
    private final Map<String, Link> links = new HashMap<>();

    NettyHttp2Fetcher(List<String> origins, EventLoopGroup group) {
        for (String origin : origins) {
            Int2ObjectOpenHashMap<Stream> streams = new Int2ObjectOpenHashMap<>();
            Http2Connection connection = new DefaultHttp2Connection(false);
            Http2ConnectionEncoder encoder = new DefaultHttp2ConnectionEncoder(
                    connection,
                    new DefaultHttp2FrameWriter(new DefaultHttp2HeadersEncoder(
                            (name, value) -> value.length() > 500, false, 64, Integer.MAX_VALUE)));
            Http2ConnectionHandler handler = new Http2ConnectionHandlerBuilder()
                    .codec(
                            new DefaultHttp2ConnectionDecoder(connection, encoder, new DefaultHttp2FrameReader(false)),
                            encoder)
                    .frameListener(new Http2FrameAdapter() {
                        @Override
                        public int onDataRead(
                                ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean end) {
                            Body body = Body.of(ByteBufUtil.getBytes(data));
                            if (end) {
                                Stream stream = streams.remove(streamId);
                                stream.listener()
                                        .onResult(
                                                stream.requestId(),
                                                new FetchResult.Fetched(
                                                        body.bytes(),
                                                        "",
                                                        body.sha256(),
                                                        Access.CREDENTIALED,
                                                        0,
                                                        System.nanoTime(),
                                                        0));
                            }
                            return data.readableBytes() + padding;
                        }
                    })
                    .build();
            Channel channel = new Bootstrap()
                    .group(group)
                    .channel(Transports.getSocketChannelClass())
                    .handler(handler)
                    .connect(NetUtil.LOCALHOST4, Origin.parse(origin).port())
                    .syncUninterruptibly()
                    .channel();
            links.put(origin, new Link(handler, channel.pipeline().firstContext(), streams));
        }
        group.forEach(loop -> loop.scheduleAtFixedRate(
                () -> links.values().stream()
                        .filter(link -> link.context().executor().inEventLoop())
                        .forEach(link -> link.context().channel().flush()),
                0,
                8,
                MILLISECONDS));
    }

    @Override
    public FetchSession openSession(FetchContext context, FetchListener listener) {
        AsciiString token = AsciiString.of("Bearer " + ((PodCredential.Bearer) context.credential()).token());
        return new FetchSession() {
            @Override
            public void requestDocument(int requestId, String iri) {
                int pathStart = iri.indexOf('/', 8);
                Link link = links.get(iri.substring(0, pathStart));
                ((AbstractEventExecutor) link.context().executor()).lazyExecute(() -> {
                    int streamId = link.handler().connection().local().incrementAndGetNextStreamId();
                    link.streams().put(streamId, new Stream(listener, requestId));
                    Http2Headers headers = new DefaultHttp2Headers(false)
                            .method("GET")
                            .scheme("http")
                            .authority("pod")
                            .path(iri.substring(pathStart))
                            .add("accept", ACCEPT)
                            .add("accept-encoding", "gzip")
                            .add("authorization", token);
                    link.handler()
                            .encoder()
                            .writeHeaders(
                                    link.context(),
                                    streamId,
                                    headers,
                                    0,
                                    true,
                                    link.context().newPromise());
                });
            }

            @Override
            public void flushRequests() {}

            @Override
            public long getFaultDelayNanos() {
                return 0;
            }

            @Override
            public void close() {}
        };
    }
}
