package io.ltq.cluster.log.security;

import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.log.metadata.BookieRegistry;
import java.io.IOException;
import org.apache.bookkeeper.conf.AbstractConfiguration;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.jspecify.annotations.Nullable;

/** Installs the handshake, and mutual TLS if there are certificates, in BookKeeper's configurations. Immutable. */
public final class BookieSecurity {
    static final String PLUGIN_NAME = "ltq-identity-1";

    private final BookieTlsFactory.@Nullable Contexts tlsContexts;

    private BookieSecurity(BookieTlsFactory.@Nullable Contexts tlsContexts) {
        this.tlsContexts = tlsContexts;
    }

    public static BookieSecurity of(String host, @Nullable ClusterCertificates certificates) throws IOException {
        ClusterCertificates.requireBeyondLoopback(host, certificates);
        return new BookieSecurity(
                certificates == null
                        ? null
                        : new BookieTlsFactory.Contexts(
                                certificates.createServerContext(), certificates.createClientContext()));
    }

    public void configureServer(ServerConfiguration configuration) {
        configuration.setBookieAuthProviderFactoryClass(ServerHandshake.class.getName());
        configureTls(configuration);
    }

    public void configureClient(ClientConfiguration configuration, BookieRegistry registry) {
        configuration.setClientAuthProviderFactoryClass(ClientHandshake.class.getName());
        configuration.setProperty(ClientHandshake.REGISTRY_PROPERTY, registry);
        configureTls(configuration);
    }

    private void configureTls(AbstractConfiguration<?> configuration) {
        if (tlsContexts != null) {
            configuration.setTLSProviderFactoryClass(BookieTlsFactory.class.getName());
            configuration.setProperty(BookieTlsFactory.CONTEXTS_PROPERTY, tlsContexts);
        }
    }
}
