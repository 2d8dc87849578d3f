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

    private final Vertx vertx;
    private final HttpClientAgent client;
    private final Map<Member, CompletableFuture<HttpClientConnection>> connections = new ConcurrentHashMap<>();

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

    /** Returns a request to {@code member} whose handlers run on the caller's event loop. */
    Future<HttpClientRequest> createRequest(Member member, RequestOptions options) {
        CompletableFuture<HttpClientConnection> created = new CompletableFuture<>();
        CompletableFuture<HttpClientConnection> existing = connections.putIfAbsent(member, created);
        if (existing == null) {
            openConnection(member, created);
        }
        ContextInternal context = (ContextInternal) vertx.getOrCreateContext();
        return Future.fromCompletionStage(existing == null ? created : existing, context)
                .compose(connection -> {
                    // On another thread, the call can deadlock with the end of a stream; see journal/cold-start.md.
                    Promise<HttpClientRequest> request = context.promise();
                    UnpooledHttpClientConnection unpooled = (UnpooledHttpClientConnection) connection;
                    unpooled.unwrap()
                            .context()
                            .runOnContext(
                                    unused -> unpooled.request(context, options).onComplete(request));
                    return request.future();
                });
    }

    private void openConnection(Member member, CompletableFuture<HttpClientConnection> result) {
        Runnable removal = () -> connections.remove(member, result);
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
                    result.complete(connection);
                    schedulePing(connection, removal);
                })
                .onFailure(failure -> {
                    removal.run();
                    result.completeExceptionally(failure);
                    connecting.onSuccess(HttpClientConnection::close);
                });
    }

    /** A partition or a power loss closes no connection, and TCP would retransmit only long after its end. */
    private void schedulePing(HttpClientConnection connection, Runnable removal) {
        vertx.timer(ClusterTimes.SILENCE_TIMEOUT.toMillis())
                .compose(unused -> limitWait(connection.ping(Buffer.buffer(new byte[Long.BYTES]))))
                .onSuccess(unused -> schedulePing(connection, removal))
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
