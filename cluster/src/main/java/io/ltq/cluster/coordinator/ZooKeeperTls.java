package io.ltq.cluster.coordinator;

import io.ltq.cluster.ClusterCertificates;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.apache.zookeeper.ClientCnxnSocketNIO;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.server.NIOServerCnxnFactory;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the cluster's TLS context to ZooKeeper, which instantiates this class by name.
 *
 * <p>The setting is process-wide, because the server reads it from system properties only. Key store properties
 * would not do: on Netty 4.2 the client then verifies host names whatever it is told.
 */
public final class ZooKeeperTls implements Supplier<SSLContext> {
    private static volatile @Nullable SSLContext context;

    /** Makes the servers and clients created from now on use mutual TLS, or plain text for null. */
    static synchronized void configureProcess(@Nullable ClusterCertificates certificates) {
        boolean secure = certificates != null;
        if (certificates != null) {
            installContext(certificates);
        }
        Class<?> clientSocket = secure ? ClientCnxnSocketNetty.class : ClientCnxnSocketNIO.class;
        Class<?> serverFactory = secure ? NettyServerCnxnFactory.class : NIOServerCnxnFactory.class;
        System.setProperty(ZKClientConfig.SECURE_CLIENT, Boolean.toString(secure));
        System.setProperty(ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, clientSocket.getName());
        System.setProperty(ServerCnxnFactory.ZOOKEEPER_SERVER_CNXN_FACTORY, serverFactory.getName());
    }

    private static void installContext(ClusterCertificates certificates) {
        try {
            context = certificates.createJdkContext();
        } catch (SSLException e) {
            throw new UncheckedIOException("cannot load the certificates in " + certificates.directory(), e);
        }
        // The server authenticates a client a second time after the handshake, against this store.
        System.setProperty(
                "zookeeper.ssl.trustStore.location",
                certificates.getAuthorityFile().toString());
        for (String prefix : List.of("zookeeper.ssl.", "zookeeper.ssl.quorum.")) {
            System.setProperty(prefix + "context.supplier.class", ZooKeeperTls.class.getName());
            System.setProperty(prefix + "clientAuth", "need");
            System.setProperty(prefix + "hostnameVerification", "false");
        }
    }

    @Override
    public SSLContext get() {
        return Objects.requireNonNull(context);
    }
}
