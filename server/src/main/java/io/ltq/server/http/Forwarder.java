package io.ltq.server.http;

import io.ltq.api.PodCredential;
import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.RequestOptions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Forwards calls to the forward port of other nodes, which verify the caller's token again. Thread-safe. */
public final class Forwarder {
    private static final List<String> REQUEST_HEADERS = List.of(
            "Authorization",
            "Accept",
            "Content-Type",
            "Last-Event-ID",
            "Idempotency-Key",
            "Ltq-First-Attempt",
            TraceParent.HEADER,
            PodCredential.HEADER_NAME);

    private final ForwardConnections connections;
    private final Membership membership;

    public Forwarder(Vertx vertx, Membership membership, @Nullable ClusterCertificates certificates) {
        this.membership = membership;
        connections = new ForwardConnections(vertx, certificates);
    }

    /**
     * Relays the response of {@code member} to the client. The future fails with {@code unavailable} if the member
     * refuses, cannot be reached, leaves the cluster or sends no response header within {@code headerTimeout}.
     */
    public Future<Void> forwardCall(ApiCall call, Member member, Duration headerTimeout) {
        RequestOptions options = createRequestOptions(call)
                .setMethod(call.getRequest().method())
                .setURI(call.getRequest().uri());
        ForwardedCall forwarded = new ForwardedCall(call, member, membership, headerTimeout);
        return connections.runCall(member, options, forwarded::relayResponse);
    }

    /** Returns the body of a GET of {@code path} from {@code member}, which this node sends on its own behalf. */
    public Future<Buffer> fetchBody(Member member, String path) {
        return exchangeBodies(member, new RequestOptions().setURI(path), Buffer.buffer());
    }

    /** Returns the body of the response to a POST that this node sends to {@code member} on its own behalf. */
    public Future<Buffer> postBody(Member member, String path, Buffer body) {
        return exchangeBodies(
                member, new RequestOptions().setMethod(HttpMethod.POST).setURI(path), body);
    }

    private Future<Buffer> exchangeBodies(Member member, RequestOptions options, Buffer body) {
        long timeoutMillis = ClusterTimes.SILENCE_TIMEOUT.toMillis();
        return connections.runCall(
                member,
                options.setIdleTimeout(timeoutMillis),
                connecting -> connecting
                        // The future reports a failure, which Vert.x would also log without these handlers.
                        .compose(request -> request.exceptionHandler(failure -> {})
                                .send(body)
                                .map(response -> response.exceptionHandler(failure -> {}))
                                .expecting(HttpResponseExpectation.SC_OK)
                                .compose(HttpClientResponse::body))
                        .timeout(timeoutMillis, TimeUnit.MILLISECONDS));
    }

    private static RequestOptions createRequestOptions(ApiCall call) {
        RequestOptions options = new RequestOptions();
        for (String name : REQUEST_HEADERS) {
            call.getRequest().headers().getAll(name).forEach(value -> options.addHeader(name, value));
        }
        return options.addHeader(ApiCall.CLIENT_ADDRESS_HEADER, call.getClientAddress());
    }
}
