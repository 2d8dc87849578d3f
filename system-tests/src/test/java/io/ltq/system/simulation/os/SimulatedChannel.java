package io.ltq.system.simulation.os;

import io.ltq.fetch.http.TcpControl;
import io.ltq.fetch.http.TcpState;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledHeapByteBuf;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.ConnectTimeoutException;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.socket.DuplexChannel;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.channels.ClosedChannelException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Netty's view of a {@link TcpSocket}. */
final class SimulatedChannel extends AbstractSimulatedChannel implements DuplexChannel, TcpControl {
    private final ChannelConfig config = new DefaultChannelConfig(this) {
        @Override
        public <T> boolean setOption(ChannelOption<T> option, T value) {
            if (option.equals(ChannelOption.SO_LINGER)) {
                resetsOnClose = value.equals(0);
            } else if (option.equals(EpollChannelOption.TCP_CORK)) {
                getSocket().sender.setCorked((Boolean) value);
            } else {
                return super.setOption(option, value);
            }
            return true;
        }
    };
    private @Nullable TcpSocket socket;
    private @Nullable ChannelPromise pendingConnect;
    private boolean resetsOnClose;
    private boolean pollScheduled;
    private boolean reading;

    SimulatedChannel(SimulatedProcess process) {
        this(process, null, null);
    }

    SimulatedChannel(SimulatedProcess process, @Nullable ServerChannel parent, @Nullable TcpSocket acceptedSocket) {
        super(process, parent);
        socket = acceptedSocket;
        // A killed process releases no buffer.
        config.setAllocator(HeapAllocator.INSTANCE);
    }

    @Override
    protected AbstractUnsafe newUnsafe() {
        return new AbstractUnsafe() {
            @Override
            public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
                if (ensureOpen(promise)) {
                    startConnecting((InetSocketAddress) remote, promise);
                }
            }
        };
    }

    @Override
    protected void doBeginRead() {
        if (!reading) {
            reading = true;
            getSocket().setReadinessListener(this::schedulePoll);
            schedulePoll();
        }
    }

    @Override
    protected void doWrite(ChannelOutboundBuffer output) throws IOException {
        IOException error = getSocket().getError();
        if (error != null) {
            throw error;
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        while (output.current() instanceof ByteBuf buffer) {
            buffer.readBytes(bytes, buffer.readableBytes());
            output.remove();
        }
        getSocket().sender.writeBytes(bytes.toByteArray());
        process.host.network.traceWrite(bytes.toByteArray());
    }

    @Override
    void closeSocket() {
        if (socket != null) {
            process.sockets.remove(socket);
            socket.close();
        }
        if (pendingConnect != null) {
            pendingConnect.tryFailure(new ClosedChannelException());
        }
    }

    private TcpSocket getSocket() {
        return Objects.requireNonNull(socket);
    }

    private void startConnecting(InetSocketAddress address, ChannelPromise promise) {
        pendingConnect = promise;
        socket = new TcpSocket(process.host, process.host.network.getHost(address));
        process.sockets.add(socket);
        socket.setResetsOnClose(resetsOnClose);
        socket.setReadinessListener(this::schedulePoll);
        socket.connectTo(address.getPort());
        if (config.getConnectTimeoutMillis() > 0) {
            eventLoop()
                    .schedule(
                            () -> failConnect(promise, new ConnectTimeoutException()),
                            config.getConnectTimeoutMillis(),
                            TimeUnit.MILLISECONDS);
        }
    }

    private void failConnect(ChannelPromise promise, IOException cause) {
        if (promise.tryFailure(cause)) {
            close();
        }
    }

    private void schedulePoll() {
        if (!pollScheduled) {
            pollScheduled = true;
            eventLoop().execute(this::pollSocket);
        }
    }

    private void pollSocket() {
        pollScheduled = false;
        ChannelPromise connect = pendingConnect;
        IOException error = getSocket().getError();
        if (connect == null) {
            readSocket(error);
        } else if (error != null) {
            failConnect(connect, error);
        } else if (isOpen()) {
            pendingConnect = null;
            connect.trySuccess();
            pipeline().fireChannelActive();
        }
    }

    private void readSocket(@Nullable IOException error) {
        while (isOpen() && config.isAutoRead()) {
            byte[] payload = getSocket().pollPayload();
            if (payload != null && payload.length > 0) {
                pipeline().fireChannelRead(alloc().buffer(payload.length).writeBytes(payload));
                continue;
            }
            pipeline().fireChannelReadComplete();
            if (payload == null && error != null) {
                pipeline().fireExceptionCaught(error);
            }
            if (payload != null || error != null) {
                unsafe().close(voidPromise());
            }
            return;
        }
        reading = false;
    }

    @Override
    public TcpState readState() {
        return getSocket().sender.readState();
    }

    @Override
    public void setUserTimeout(long timeoutNanos) {
        getSocket().sender.setUserTimeout(timeoutNanos);
    }

    @Override
    public void setProbing(boolean probing) {
        getSocket().setProbing(probing);
    }

    @Override
    public ChannelConfig config() {
        return config;
    }

    @Override
    public boolean isActive() {
        return isOpen() && socket != null && pendingConnect == null;
    }

    @Override
    protected SocketAddress localAddress0() {
        return InetSocketAddress.createUnresolved(process.host.getAddress(), 0);
    }

    @Override
    protected @Nullable SocketAddress remoteAddress0() {
        return socket == null ? null : socket.getRemoteAddress();
    }

    @Override
    protected void doBind(SocketAddress address) {
        throw new UnsupportedOperationException("only listening sockets bind");
    }

    @Override
    public ChannelFuture shutdownOutput() {
        return shutdownOutput(newPromise());
    }

    @Override
    public ChannelFuture shutdownOutput(ChannelPromise promise) {
        getSocket().shutdownOutput();
        return promise.setSuccess();
    }

    @Override
    public boolean isOutputShutdown() {
        return getSocket().isOutputShutdown();
    }

    @Override
    public ChannelFuture shutdownInput() {
        return shutdownInput(newPromise());
    }

    @Override
    public ChannelFuture shutdownInput(ChannelPromise promise) {
        throw new UnsupportedOperationException("SHUT_RD is not simulated");
    }

    @Override
    public boolean isInputShutdown() {
        return !isOpen();
    }

    @Override
    public ChannelFuture shutdown() {
        return shutdownInput();
    }

    @Override
    public ChannelFuture shutdown(ChannelPromise promise) {
        return shutdownInput(promise);
    }

    @Override
    public boolean isShutdown() {
        return !isOpen();
    }

    private static final class HeapAllocator extends AbstractByteBufAllocator {
        static final HeapAllocator INSTANCE = new HeapAllocator();

        @Override
        protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
            return new UnpooledHeapByteBuf(this, initialCapacity, maxCapacity);
        }

        @Override
        protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
            return newHeapBuffer(initialCapacity, maxCapacity);
        }

        @Override
        public boolean isDirectBufferPooled() {
            return false;
        }
    }
}
