package io.ltq.cluster.log.security;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.log.metadata.BookieRegistry;
import io.ltq.cluster.log.metadata.Registration;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.bookkeeper.auth.AuthCallbacks;
import org.apache.bookkeeper.auth.AuthToken;
import org.apache.bookkeeper.auth.ClientAuthProvider;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.proto.ClientConnectionPeer;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of the handshake: it disconnects unless the registry lists the bookie, and no other, at the
 * host and port that it connected to. A cached DNS answer can lead to another node.
 *
 * <p>BookKeeper's requests do not name the bookie that they are for. A client with an outdated registry could otherwise
 * take the empty successor of a bookie for the bookie itself, and so miss entries or bypass a fence. Instantiated by
 * reflection.
 */
public final class ClientHandshake implements ClientAuthProvider.Factory {
    static final String REGISTRY_PROPERTY = "ltq.bookieRegistry";

    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(
            ClusterTimes.RETRY_INTERVAL.toMillis(), TimeUnit.MILLISECONDS, Runnable::run);

    private @Nullable BookieRegistry registry;
    private boolean usesTls;

    @Override
    public void init(ClientConfiguration configuration) {
        registry = (BookieRegistry) configuration.getProperty(REGISTRY_PROPERTY);
        usesTls = configuration.containsKey(BookieTlsFactory.CONTEXTS_PROPERTY);
    }

    @Override
    public ClientAuthProvider newProvider(
            ClientConnectionPeer connection, AuthCallbacks.GenericCallback<Void> completion) {
        CompletableFuture<Void> transportReady =
                usesTls ? new CompletableFuture<>() : CompletableFuture.completedFuture(null);
        return new ClientAuthProvider() {
            private volatile boolean isClosed;

            @Override
            public void init(AuthCallbacks.GenericCallback<AuthToken> request) {
                transportReady.thenRun(() -> sendRequest(request));
            }

            /** BookKeeper learns of its own channel late if the thread that connects is preempted. The reply could not be checked before. */
            private void sendRequest(AuthCallbacks.GenericCallback<AuthToken> request) {
                if (connection.getRemoteAddr() != null) {
                    request.operationComplete(BKException.Code.OK, AuthToken.wrap(new byte[0]));
                } else if (!isClosed) {
                    RETRY_EXECUTOR.execute(() -> sendRequest(request));
                }
            }

            @Override
            public void close() {
                isClosed = true;
            }

            @Override
            public void onProtocolUpgrade() {
                transportReady.complete(null);
            }

            @Override
            public void process(AuthToken reply, AuthCallbacks.GenericCallback<AuthToken> request) {
                String bookieId = new String(reply.getData(), UTF_8);
                if (isOnlyBookieAt((InetSocketAddress) connection.getRemoteAddr(), bookieId)) {
                    completion.operationComplete(BKException.Code.OK, null);
                } else {
                    connection.disconnect();
                }
            }
        };
    }

    private boolean isOnlyBookieAt(InetSocketAddress address, String bookieId) {
        return requireNonNull(registry).getRegistrations().stream()
                .filter(node -> node.port() == address.getPort())
                .filter(node -> node.host().equalsIgnoreCase(address.getHostString())
                        || address.getAddress().equals(NetUtil.createInetAddressFromIpAddressString(node.host())))
                .map(Registration::diskId)
                .collect(Collectors.toSet())
                .equals(Set.of(bookieId));
    }

    @Override
    public String getPluginName() {
        return BookieSecurity.PLUGIN_NAME;
    }
}
