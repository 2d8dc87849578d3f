package io.ltq.server.http;

import io.ltq.api.PodCredential;
import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Forwards calls to the forward port of other nodes, which verify the caller's token again. Thread-safe. */
public final class Forwarder {

    /** Each forwarded stream holds one connection, so that one slow client cannot stall another's stream. */
    private static final int MAX_CONNECTIONS_PER_NODE = 4096;

    /**
     * A node's own calls queue for this many connections. Otherwise a slow peer would get a TLS handshake for each
     * further call, which slows it more. See journal/cold-start.md.
     */
    private static final int MAX_INTERNAL_CONNECTIONS_PER_NODE = 32;

    /** A node of a large cluster uses each peer rarely, and a TLS handshake would delay the query's first row. */
    private static final int KEEP_ALIVE_SECONDS = 120;

    private static final List<String> REQUEST_HEADERS = List.of(
            "Authorization", "Accept", "Content-Type", "Last-Event-ID", "Idempotency-Key", PodCredential.HEADER_NAME);

    private final HttpClient client;
    private final HttpClient internalClient;
    private final Membership membership;

    public Forwarder(Vertx vertx, Membership membership, @Nullable ClusterCertificates certificates) {
        this.membership = membership;
        HttpClientOptions options = new HttpClientOptions()
                .setConnectTimeout((int) ClusterTimes.CONNECT_TIMEOUT.toMillis())
                .setKeepAliveTimeout(KEEP_ALIVE_SECONDS)
                .setMaxChunkSize(ResponsePump.CHUNK_BYTES);
        if (certificates != null) {
            TlsOptions.enableMutualTls(options.setVerifyHost(false), certificates);
        }
        client = vertx.createHttpClient(options, new PoolOptions().setHttp1MaxSize(MAX_CONNECTIONS_PER_NODE));
        internalClient =
                vertx.createHttpClient(options, new PoolOptions().setHttp1MaxSize(MAX_INTERNAL_CONNECTIONS_PER_NODE));
    }

    /**
     * Relays the response of {@code member} to the client. The future fails with {@code unavailable} if the member
     * refuses, cannot be reached, leaves the cluster or sends no response header within {@code headerTimeout}.
     */
    public Future<Void> forwardCall(ApiCall call, Member member, Duration headerTimeout) {
        RequestOptions options = createRequestOptions(call, member)
                .setMethod(call.getRequest().method())
                .setURI(call.getRequest().uri());
        return new ForwardedCall(call, member, membership, headerTimeout).relayResponse(client.request(options));
    }

    /** Returns the body of a GET of {@code path} from {@code member}, on behalf of the sender of {@code call}. */
    public Future<Buffer> fetchBody(ApiCall call, Member member, String path) {
        return exchangeBodies(client, createRequestOptions(call, member).setURI(path), Buffer.buffer());
    }

    /** Returns the body of the response to a POST that this node sends to {@code member} on its own behalf. */
    public Future<Buffer> postBody(Member member, String path, Buffer body) {
        return exchangeBodies(
                internalClient,
                new RequestOptions()
                        // Removes the request from the pool's queue.
                        .setConnectTimeout(ClusterTimes.SILENCE_TIMEOUT.toMillis())
                        .setHost(member.host())
                        .setPort(member.forwardPort())
                        .setMethod(HttpMethod.POST)
                        .setURI(path),
                body);
    }

    private static Future<Buffer> exchangeBodies(HttpClient client, RequestOptions options, Buffer body) {
        return client.request(options.setIdleTimeout(ClusterTimes.SILENCE_TIMEOUT.toMillis()))
                .compose(request -> request.send(body)
                        .expecting(HttpResponseExpectation.SC_OK)
                        .compose(HttpClientResponse::body))
                .timeout(ClusterTimes.SILENCE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    }

    private static RequestOptions createRequestOptions(ApiCall call, Member member) {
        RequestOptions options = new RequestOptions().setHost(member.host()).setPort(member.forwardPort());
        for (String name : REQUEST_HEADERS) {
            call.getRequest().headers().getAll(name).forEach(value -> options.addHeader(name, value));
        }
        return options.addHeader(ApiCall.CLIENT_ADDRESS_HEADER, call.getClientAddress());
    }
}
