package io.ltq.server.http;

import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.Member;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.ClientAuth;
import io.vertx.core.http.HttpClientAgent;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpConnectOptions;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.http.impl.UnpooledHttpClientConnection;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.net.SocketAddress;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP/2 connection to the forward port of each other node, so that neither load nor a timeout causes a TLS
 * handshake. The import of idempotency keys opens them before a node is ready. See journal/cold-start.md. Thread-safe.
 */
public final class ForwardConnections {
    /** What this node buffers for a client that does not read. */
    private static final int STREAM_WINDOW_BYTES = 4 * ResponsePump.CHUNK_BYTES;

    private static final int CONNECTION_WINDOW_BYTES = Integer.MAX_VALUE;

    /** A window is renewed when half of it is consumed, so this many stalled streams cannot stall another. */
    private static final int MAX_STREAM_COUNT = CONNECTION_WINDOW_BYTES / 2 / STREAM_WINDOW_BYTES;

    /** An idle connection has nothing to retransmit. Its pings only find a peer that is gone, and keep it open in firewalls. */
    private static final int MAX_CHECKS_WITHOUT_PING = 15;

    /** A connection, and the evidence that it may have failed. */
    private static final class Peer {
        final CompletableFuture<HttpClientConnection> connection = new CompletableFuture<>();
        final AtomicInteger openCallCount = new AtomicInteger();
        final AtomicBoolean hasFailedCall = new AtomicBoolean();
    }

    private final Vertx vertx;
    private final HttpClientAgent client;
    private final Map<Member, Peer> peers = new ConcurrentHashMap<>();

    ForwardConnections(Vertx vertx, @Nullable ClusterCertificates certificates) {
        this.vertx = vertx;
        HttpClientOptions options = new HttpClientOptions()
                .setConnectTimeout((int) ClusterTimes.CONNECT_TIMEOUT.toMillis())
                .setProtocolVersion(HttpVersion.HTTP_2)
                .setHttp2ClearTextUpgrade(false);
        options.getInitialSettings().setInitialWindowSize(STREAM_WINDOW_BYTES);
        if (certificates != null) {
            TlsOptions.enableMutualTls(options.setVerifyHost(false), certificates);
        }
        client = vertx.createHttpClient(options);
    }

    /** Makes {@code options} those of a forward port. */
    public static HttpServerOptions configureServer(
            HttpServerOptions options, @Nullable ClusterCertificates certificates) {
        // Each disconnect of a client resets a stream, so a limit on resets would let clients close the connection.
        options.setHttp2ClearTextEnabled(true)
                .setHttp2RstFloodMaxRstFramePerWindow(0)
                .setHttp2ConnectionWindowSize(CONNECTION_WINDOW_BYTES)
                .getInitialSettings()
                .setInitialWindowSize(STREAM_WINDOW_BYTES)
                .setMaxConcurrentStreams(MAX_STREAM_COUNT)
                // The public port has limited the headers.
                .setMaxHeaderListSize(Integer.MAX_VALUE);
        if (certificates != null) {
            TlsOptions.enableMutualTls(options.setClientAuth(ClientAuth.REQUIRED), certificates);
        }
        return options;
    }

    /**
     * Passes {@code call} a request to {@code member}, whose handlers run on the caller's event loop, and returns its result.
     * That must fail if the member stops responding.
     */
    <T> Future<T> runCall(Member member, RequestOptions options, Function<Future<HttpClientRequest>, Future<T>> call) {
        Peer created = new Peer();
        Peer existing = peers.putIfAbsent(member, created);
        if (existing == null) {
            openConnection(member, created);
        }
        Peer peer = existing == null ? created : existing;
        peer.openCallCount.incrementAndGet();
        return call.apply(createRequest(peer, options)).andThen(result -> {
            if (result.failed()) {
                peer.hasFailedCall.set(true);
            }
            peer.openCallCount.decrementAndGet();
        });
    }

    private Future<HttpClientRequest> createRequest(Peer peer, RequestOptions options) {
        ContextInternal context = (ContextInternal) vertx.getOrCreateContext();
        return Future.fromCompletionStage(peer.connection, context).compose(connection -> {
            // On another thread, the call can deadlock with the end of a stream; see journal/cold-start.md.
            Promise<HttpClientRequest> request = context.promise();
            UnpooledHttpClientConnection unpooled = (UnpooledHttpClientConnection) connection;
            unpooled.unwrap()
                    .context()
                    .runOnContext(unused -> unpooled.request(context, options).onComplete(request));
            return request.future();
        });
    }

    private void openConnection(Member member, Peer peer) {
        Runnable removal = () -> peers.remove(member, peer);
        // The JDK resolves the host, as it does for every other port. The certificate, not the authority, names a node.
        Future<HttpClientConnection> connecting = vertx.executeBlocking(
                        () -> InetAddress.getByName(member.host()), false)
                .compose(address -> client.connect(new HttpConnectOptions()
                        .setServer(
                                SocketAddress.inetSocketAddress(new InetSocketAddress(address, member.forwardPort())))
                        .setHost("localhost")
                        .setPort(member.forwardPort())));
        limitWait(connecting)
                .onSuccess(connection -> {
                    // Vert.x applies the option for this window only to pooled connections.
                    connection.setWindowSize(CONNECTION_WINDOW_BYTES).closeHandler(unused -> removal.run());
                    peer.connection.complete(connection);
                    scheduleCheck(peer, removal, 0);
                })
                .onFailure(failure -> {
                    removal.run();
                    peer.connection.completeExceptionally(failure);
                    connecting.onSuccess(HttpClientConnection::close);
                });
    }

    /**
     * A partition or a power loss closes no connection, and TCP would retransmit only long after its end. A connection with an
     * open or a failed call is therefore pinged. The checks of all connections coincide, so that they cost one wake-up.
     */
    private void scheduleCheck(Peer peer, Runnable removal, int skippedPingCount) {
        long intervalNanos = ClusterTimes.SILENCE_TIMEOUT.toNanos();
        vertx.timer(intervalNanos - Math.floorMod(System.nanoTime(), intervalNanos), TimeUnit.NANOSECONDS)
                .onSuccess(unused -> {
                    if (peer.hasFailedCall.getAndSet(false)
                            || peer.openCallCount.get() > 0
                            || skippedPingCount >= MAX_CHECKS_WITHOUT_PING) {
                        sendPing(peer, removal);
                    } else {
                        scheduleCheck(peer, removal, skippedPingCount + 1);
                    }
                });
    }

    private void sendPing(Peer peer, Runnable removal) {
        HttpClientConnection connection = peer.connection.join();
        Future.succeededFuture()
                .compose(unused -> limitWait(connection.ping(Buffer.buffer(new byte[Long.BYTES]))))
                .onSuccess(unused -> scheduleCheck(peer, removal, 0))
                .onFailure(failure -> {
                    removal.run();
                    connection.close();
                });
    }

    /** A connection is given up only after the time that its replacement may take. */
    private static <T> Future<T> limitWait(Future<T> future) {
        return future.timeout(ClusterTimes.HANDSHAKE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }
}
