package io.ltq.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.cluster.ClusterCertificates;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketTimeoutException;

/** Checks that a loopback port of the test's own server requires mutual TLS. */
public final class TlsAssertions {
    private TlsAssertions() {}

    /** The client trusts the server, so only the server can end the connection. */
    public static void assertRefusesClientWithoutCertificate(ClusterCertificates certificates, int port)
            throws IOException {
        JdkSslContext context = (JdkSslContext) SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(certificates.getAuthorityFile().toFile())
                .build();
        assertThatThrownBy(() -> {
                    try (Socket socket = context.context().getSocketFactory().createSocket("127.0.0.1", port)) {
                        socket.setSoTimeout(4000);
                        new DataInputStream(socket.getInputStream()).readByte();
                    }
                })
                .as("port %d", port)
                .isInstanceOf(IOException.class)
                .isNotInstanceOf(SocketTimeoutException.class);
    }
}
