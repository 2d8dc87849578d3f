package io.ltq.cluster.log.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.bookkeeper.auth.AuthToken;
import org.apache.bookkeeper.proto.ClientConnectionPeer;
import org.junit.jupiter.api.Test;

class ClientHandshakeTest {
    @Test
    void sendsItsRequestOnlyOnceTheRemoteAddressIsKnown() {
        AtomicReference<InetSocketAddress> remoteAddress = new AtomicReference<>();
        ClientConnectionPeer connection =
                Reflection.newProxy(ClientConnectionPeer.class, (proxy, method, arguments) -> remoteAddress.get());
        CompletableFuture<AuthToken> request = new CompletableFuture<>();

        new ClientHandshake()
                .newProvider(connection, (code, unused) -> {})
                .init((code, token) -> request.complete(token));

        assertThat(request).isNotDone();
        remoteAddress.set(new InetSocketAddress(InetAddress.getLoopbackAddress(), 1));
        assertThat(request).succeedsWithin(Duration.ofMinutes(1));
    }
}
