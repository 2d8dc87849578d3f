package io.ltq.cluster.log.security;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.util.function.Supplier;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.tls.SecurityHandlerFactory;
import org.jspecify.annotations.Nullable;

/** Gives BookKeeper the cluster's TLS contexts; its own factory requires Bouncy Castle. Instantiated by reflection. */
public final class BookieTlsFactory implements SecurityHandlerFactory {
    static final String CONTEXTS_PROPERTY = "ltq.tlsContexts";

    record Contexts(SslContext server, SslContext client) {}

    private volatile @Nullable Supplier<SslHandler> handlers;

    @Override
    @SuppressWarnings("rawtypes") // The interface declares the raw type.
    public void init(NodeType type, AbstractConfiguration configuration, ByteBufAllocator allocator) {
        Contexts contexts = (Contexts) configuration.getProperty(CONTEXTS_PROPERTY);
        handlers = type == NodeType.Server
                ? () -> new SslHandler(contexts.server().newEngine(allocator), /* startTls= */ true)
                : () -> contexts.client().newHandler(allocator);
    }

    @Override
    public SslHandler newTLSHandler() {
        return requireNonNull(handlers).get();
    }

    @Override
    public String getHandlerName() {
        return "tls";
    }
}
