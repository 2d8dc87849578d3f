package io.ltq.system.simulation.os;

import io.netty.channel.AbstractChannel;
import io.netty.channel.Channel;
import io.netty.channel.ChannelMetadata;
import io.netty.channel.EventLoop;
import org.jspecify.annotations.Nullable;

/** What listening and connected channels share. */
abstract class AbstractSimulatedChannel extends AbstractChannel {
    private static final ChannelMetadata METADATA = new ChannelMetadata(false);

    final SimulatedProcess process;

    private boolean open = true;

    AbstractSimulatedChannel(SimulatedProcess process, @Nullable Channel parent) {
        super(parent);
        this.process = process;
    }

    abstract void closeSocket();

    @Override
    public final boolean isOpen() {
        return open;
    }

    @Override
    public final ChannelMetadata metadata() {
        return METADATA;
    }

    @Override
    protected final boolean isCompatible(EventLoop loop) {
        return loop instanceof SimulatedThread;
    }

    @Override
    protected final void doDisconnect() {
        doClose();
    }

    @Override
    protected final void doClose() {
        open = false;
        closeSocket();
    }
}
