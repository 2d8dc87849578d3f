package io.ltq.fetch;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;

/** Passes the wake-ups of a paced loop to its scheduler. Netty's loop has no other hook for them. */
record PacedIoHandler(IoHandler delegate, PacedEventLoop loop) implements IoHandler {
    @Override
    public void wakeup() {
        if (!loop.inEventLoop() && !loop.tryWakePaced()) {
            delegate.wakeup();
        }
    }

    @Override
    public int run(IoHandlerContext context) {
        return delegate.run(context);
    }

    @Override
    public void initialize() {
        delegate.initialize();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        return delegate.register(handle);
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> handleType) {
        return delegate.isCompatible(handleType);
    }

    @Override
    public void prepareToDestroy() {
        delegate.prepareToDestroy();
    }

    @Override
    public void destroy() {
        delegate.destroy();
    }
}
