package io.ltq.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ConnectionLimiterTest {
    private static final int CONNECTION_COUNT = 100;
    private static final int BODY_BYTES = 100_000;
    private static final int MAX_REQUEST_BYTES = 1_000_000;

    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final List<SocketChannel> clients = new ArrayList<>();
    private final AtomicLong heldBytes = new AtomicLong();
    private final AtomicLong maxHeldBytes = new AtomicLong();

    /** Holds what it receives until its connection closes, as a call does with its body. */
    private final class BodyReceiver extends SimpleChannelInboundHandler<ByteBuf> {
        private long bodyBytes;

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
            bodyBytes += bytes.readableBytes();
            maxHeldBytes.accumulateAndGet(heldBytes.addAndGet(bytes.readableBytes()), Math::max);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            heldBytes.addAndGet(-bodyBytes);
        }
    }

    @AfterEach
    void closeAll() throws IOException {
        loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
        for (SocketChannel client : clients) {
            client.close();
        }
    }

    @Test
    void closesEvictedConnectionsBeforeALateEventLoopReadsAllBodies() throws IOException {
        ConnectionLimiter limiter = new ConnectionLimiter(
                new ConnectionLimiter.Limits(CONNECTION_COUNT, MAX_REQUEST_BYTES, Long.MAX_VALUE), () -> {});
        List<NioSocketChannel> channels = new ArrayList<>();
        try (ServerSocketChannel server =
                ServerSocketChannel.open().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))) {
            for (int index = 0; index < CONNECTION_COUNT; index++) {
                clients.add(SocketChannel.open(server.getLocalAddress()));
                NioSocketChannel channel = new NioSocketChannel(server.accept());
                limiter.trackChannel(channel);
                channel.pipeline().addLast(new BodyReceiver());
                loop.register(channel).syncUninterruptibly();
                channels.add(channel);
            }
        }

        CompletableFuture<Void> written = new CompletableFuture<>();
        loop.execute(written::join);
        for (SocketChannel client : clients) {
            client.configureBlocking(false);
            client.write(ByteBuffer.allocate(BODY_BYTES));
        }
        written.complete(null);

        await().until(() -> channels.stream().filter(NioSocketChannel::isOpen).count() <= CONNECTION_COUNT / 5);
        assertThat(maxHeldBytes).hasValueLessThan(CONNECTION_COUNT * BODY_BYTES / 2);
    }
}
