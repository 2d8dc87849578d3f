package io.ltq.server.http;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.cluster.ClusterTimes;
import io.ltq.server.auth.AuthRequest;
import io.ltq.server.directory.Failures;
import io.netty.handler.codec.http.HttpUtil;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Handler;
import io.vertx.core.Promise;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.http.HttpServerResponse;
import io.vertx.ext.web.RoutingContext;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;

/** One request and its response. Confined to the event loop of its connection. */
public final class ApiCall {
    static final String CLIENT_ADDRESS_HEADER = "Ltq-Client-Address";

    private static final int MAX_BODY_BYTES = 2 << 20;
    private static final String FORWARDED_KEY = "ltq.forwarded";
    private static final int WAIT_PER_RETRY_INTERVAL = 4;

    /** Serves a call. A thrown exception or a failed future becomes a problem response. */
    @FunctionalInterface
    public interface Endpoint {
        Future<?> serveCall(ApiCall call);
    }

    private final RoutingContext routing;
    private final Context context;
    private Buffer body = Buffer.buffer();
    private final long receivedAtNanos = System.nanoTime();

    private ApiCall(RoutingContext routing) {
        this.routing = routing;
        context = routing.vertx().getOrCreateContext();
    }

    /** Adapts {@code endpoint} to a route. */
    public static Handler<RoutingContext> createHandler(Endpoint endpoint) {
        return routing -> {
            ApiCall call = new ApiCall(routing);
            call.getRequest().pause();
            // A body that the endpoint did not receive is discarded, so that the connection stays usable.
            routing.addEndHandler(unused -> call.discardBody());
            Future.succeededFuture()
                    .compose(unused -> endpoint.serveCall(call))
                    .onFailure(failure -> Problems.sendProblem(routing.request(), failure));
        };
    }

    /** The first handler on the forward port. */
    public static void markForwarded(RoutingContext routing) {
        routing.put(FORWARDED_KEY, true).next();
    }

    /** Returns whether another node forwarded this call, in which case it must not be forwarded again. */
    public boolean isForwarded() {
        return routing.get(FORWARDED_KEY) != null;
    }

    public HttpServerRequest getRequest() {
        return routing.request();
    }

    public HttpServerResponse getResponse() {
        return routing.response();
    }

    public Context getContext() {
        return context;
    }

    public Buffer getBody() {
        return body;
    }

    public AuthRequest getAuthRequest() {
        HttpServerRequest request = getRequest();
        return new AuthRequest(
                request.getHeader(HttpHeaders.AUTHORIZATION),
                request.headers().getAll("DPoP"),
                request.method().name(),
                request.path(),
                isForwarded());
    }

    public String getClientAddress() {
        String forwardedAddress = isForwarded() ? getRequest().getHeader(CLIENT_ADDRESS_HEADER) : null;
        return forwardedAddress != null
                ? forwardedAddress
                : getRequest().remoteAddress().hostAddress();
    }

    public String getPathParameter(String name) {
        return Objects.requireNonNull(routing.pathParam(name), name);
    }

    public Parameters parseQueryParameters() {
        return Parameters.parseForm(Objects.requireNonNullElse(getRequest().query(), ""), StandardCharsets.UTF_8);
    }

    /** Parses the body as a form in the charset of its Content-Type. */
    public Parameters parseFormBody() {
        Charset charset = getBodyCharset();
        String bytes = new String(decodeText().getBytes(charset), StandardCharsets.ISO_8859_1);
        return Parameters.parseForm(bytes.replace("#", "%23"), charset);
    }

    private Charset getBodyCharset() {
        return HttpUtil.getCharset(getRequest().getHeader(HttpHeaders.CONTENT_TYPE), StandardCharsets.UTF_8);
    }

    /** Decodes the body in the charset of its Content-Type, without a byte order mark. */
    public String decodeText() {
        Charset charset = getBodyCharset();
        try {
            String text = charset.newDecoder()
                    .decode(ByteBuffer.wrap(body.getBytes()))
                    .toString();
            return text.startsWith("\uFEFF") ? text.substring(1) : text;
        } catch (CharacterCodingException exception) {
            throw new LtqException(
                    ErrorCode.INVALID_REQUEST,
                    "the request body is not valid " + charset + "; name its charset in Content-Type",
                    exception);
        }
    }

    /** Decodes the body as JSON whatever its media type, so that {@code curl -d} works. */
    public <T> T decodeJson(Class<T> type) {
        return JsonBodies.decodeObject(decodeText(), type);
    }

    /** The future also succeeds if the client disconnects. */
    public Future<Void> sendJson(Object value) {
        return getResponse()
                .putHeader(HttpHeaders.CONTENT_TYPE, "application/json")
                .end(JsonBodies.encodeLine(value))
                .otherwiseEmpty();
    }

    /** Returns a future that completes like {@code stage}, but on this call's event loop. */
    public <T> Future<T> adaptFuture(CompletionStage<T> stage) {
        return Future.fromCompletionStage(stage, context);
    }

    /** Runs {@code listener} once the response has ended or the client has disconnected. */
    public void addCloseListener(Runnable listener) {
        if (isClosed()) {
            listener.run();
        } else {
            routing.addEndHandler(result -> listener.run());
        }
    }

    /**
     * Counts {@code object}, which has {@code byteCount} bytes, toward the {@link ResponseLimiter} until the response ends.
     *
     * @throws LtqException {@code unavailable} if other responses leave no room
     */
    public void chargeMemory(Object object, long byteCount) {
        addCloseListener(reserveMemory(object, byteCount));
    }

    /** As {@link #chargeMemory}, until the caller runs the returned action once. */
    public Runnable reserveMemory(Object object, long byteCount) {
        Runnable release =
                isClosed() ? () -> {} : ResponseLimiter.getConnection(routing).tryChargeObject(object, byteCount);
        if (release == null) {
            throw new LtqException(
                    ErrorCode.UNAVAILABLE, "other responses fill this node's memory for them; retry on any node");
        }
        return release;
    }

    /**
     * Keeps the {@link ResponseLimiter} from taking the time until the body's first byte for a slow reader's. Returns the
     * action that reports that byte, on any thread.
     */
    public Runnable pauseSpeedSampling() {
        if (isClosed()) {
            return () -> {};
        }
        ResponseBudget.Connection connection = ResponseLimiter.getConnection(routing);
        connection.setSamplingPaused(true);
        addCloseListener(() -> connection.setSamplingPaused(false));
        return () -> context.runOnContext(unused -> connection.setSamplingPaused(false));
    }

    /** Returns an appender whose large values count toward the {@link ResponseLimiter} while they are being sent. */
    public JsonAppender createJsonAppender() {
        JsonAppender json = new JsonAppender((bytesByObject, discardAction) -> isClosed()
                ? () -> {}
                : ResponseLimiter.getConnection(routing).chargeDecodedObjects(bytesByObject, discardAction));
        addCloseListener(json::close);
        return json;
    }

    /** The future completes once the socket has taken {@code chunk}. */
    Future<Void> writeChunk(Buffer chunk, boolean isLast) {
        Future<Void> write = isLast ? getResponse().end(chunk) : getResponse().write(chunk);
        ResponseLimiter.chargeWrite(routing, chunk.length(), write);
        return write;
    }

    /** Returns whether the client is still waiting for the response to begin. */
    public boolean isUnanswered() {
        return !isClosed() && !getResponse().headWritten();
    }

    boolean isClosed() {
        return getResponse().closed() || getResponse().ended();
    }

    /** Repeats {@code attempt} while it fails with {@code unavailable}, until {@code timeout} after the request's arrival. */
    public Future<?> retryWhileUnavailable(Duration timeout, Supplier<Future<?>> attempt) {
        return Future.succeededFuture()
                .compose(unused -> attempt.get().mapEmpty())
                .recover(failure -> {
                    if (!Failures.hasCode(failure, ErrorCode.UNAVAILABLE) || !mayRetry(timeout)) {
                        return Future.failedFuture(failure);
                    }
                    return awaitRetryInterval()
                            .compose(unused ->
                                    retryWhileUnavailable(timeout, attempt).mapEmpty());
                });
    }

    /** Returns whether the client still waits and the request arrived less than {@code timeout} ago. */
    public boolean mayRetry(Duration timeout) {
        // The node that forwarded a call retries it, because the query may have moved by then.
        return !isForwarded() && isUnanswered() && getAge().compareTo(timeout) < 0;
    }

    /** Returns the time since the request's arrival. */
    public Duration getAge() {
        return Duration.ofNanos(System.nanoTime() - receivedAtNanos);
    }

    /** The interval grows with the wait, because each attempt to locate a query calls the coordinators. */
    public Future<Void> awaitRetryInterval() {
        long waitMillis = getAge().toMillis();
        return context.owner()
                .timer(Math.max(ClusterTimes.RETRY_INTERVAL.toMillis(), waitMillis / WAIT_PER_RETRY_INTERVAL));
    }

    /** Buffers the body, which is empty until then. An endpoint calls this once it has authenticated the sender. */
    public Future<Void> receiveBody() {
        if (isClosed()) {
            return Future.failedFuture(new LtqException(ErrorCode.INVALID_REQUEST, "the client has disconnected"));
        }
        Promise<Void> received = Promise.promise();
        getRequest()
                .handler(chunk -> {
                    if (body.length() + chunk.length() > MAX_BODY_BYTES) {
                        received.tryFail(new LtqException(
                                ErrorCode.REQUEST_TOO_LARGE,
                                "the request body exceeds the limit of " + MAX_BODY_BYTES + " bytes"));
                    } else {
                        body.appendBuffer(chunk);
                    }
                })
                .exceptionHandler(failure -> received.tryFail(
                        new LtqException(ErrorCode.INVALID_REQUEST, "the request body is incomplete", failure)))
                .endHandler(unused -> received.tryComplete())
                .resume();
        return received.future();
    }

    private void discardBody() {
        if (!getRequest().isEnded()) {
            getRequest().handler(null).resume();
        }
        body = Buffer.buffer();
    }
}
