package io.ltq.system.simulation.os;

import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelConfig;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.ServerChannel;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** A listening socket. Its accept queue is the task queue of its thread, and has no limit. */
final class SimulatedServerChannel extends AbstractSimulatedChannel implements ServerChannel {
    private final ChannelConfig config = new DefaultChannelConfig(this);
    private @Nullable InetSocketAddress boundAddress;

    SimulatedServerChannel(SimulatedProcess process) {
        super(process, null);
    }

    /** No other thread could complete the bind for which a starting process waits. */
    @Override
    public ChannelPromise newPromise() {
        return new DefaultChannelPromise(this) {
            @Override
            public ChannelPromise awaitUninterruptibly() {
                ((SimulatedThread) eventLoop()).runQueuedTasks();
                return this;
            }
        };
    }

    @Override
    protected void doBind(SocketAddress address) {
        boundAddress = (InetSocketAddress) address;
        process.host.listenersByPort.put(boundAddress.getPort(), socket -> {
            if (process.isKilled()) {
                socket.close();
                return;
            }
            process.sockets.add(socket);
            eventLoop().execute(() -> pipeline().fireChannelRead(new SimulatedChannel(process, this, socket)));
        });
    }

    @Override
    public ChannelConfig config() {
        return config;
    }

    @Override
    public boolean isActive() {
        return isOpen() && boundAddress != null;
    }

    @Override
    void closeSocket() {
        if (boundAddress != null) {
            process.host.listenersByPort.remove(boundAddress.getPort());
        }
    }

    @Override
    protected @Nullable SocketAddress localAddress0() {
        return boundAddress;
    }

    @Override
    protected @Nullable SocketAddress remoteAddress0() {
        return null;
    }

    @Override
    protected void doBeginRead() {}

    @Override
    protected void doWrite(ChannelOutboundBuffer output) {
        throw new UnsupportedOperationException("a listening socket cannot write");
    }

    @Override
    protected AbstractUnsafe newUnsafe() {
        return new AbstractUnsafe() {
            @Override
            public void connect(SocketAddress remote, SocketAddress local, ChannelPromise promise) {
                promise.setFailure(new UnsupportedOperationException("a listening socket cannot connect"));
            }
        };
    }
}
