package io.ltq.server;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryDelay;
import io.ltq.api.QueryRequest;
import io.ltq.cluster.ClusterTimes;
import io.ltq.engine.memory.MemoryPool;
import io.ltq.server.directory.Failures;
import io.ltq.server.http.AcceptingTransport;
import io.ltq.server.http.ApiCall;
import io.ltq.server.http.ConnectionLimiter;
import io.ltq.server.http.CrossOriginGuard;
import io.ltq.server.http.ForwardConnections;
import io.ltq.server.http.Problems;
import io.ltq.server.http.ResponseLimiter;
import io.ltq.server.http.TlsOptions;
import io.ltq.server.http.TraceParent;
import io.ltq.server.sparql.SparqlEndpoint;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.handler.codec.TooLongFrameException;
import io.vertx.core.Deployable;
import io.vertx.core.DeploymentOptions;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.CorsHandler;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the same routes on the public port and the forward port. It has event loops of its own, so that heartbeats
 * and {@code busy} replies do not wait behind the work of queries.
 */
final class ApiServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
    private static final int EVENT_LOOP_COUNT = 2;
    private static final int MAX_REQUEST_LINE_BYTES = 64 << 10;
    private static final int MAX_HEADER_BYTES = 32 << 10;

    private static final String CONTENT_SECURITY_POLICY =
            "default-src 'self'; img-src 'self' data:; object-src 'none'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

    private final ApiConfig config;
    private final MeterRegistry registry;
    private final List<HttpServer> httpServers = new CopyOnWriteArrayList<>();
    private final ConnectionLimiter publicLimiter;
    private final ConnectionLimiter forwardLimiter;
    private final ResponseLimiter responseLimiter;
    private final Vertx vertx;

    /** {@code limits} apply to each port, so that clients cannot displace the connections of other nodes. */
    ApiServer(ApiConfig config, ConnectionLimiter.Limits limits, MeterRegistry registry) {
        this.config = config;
        this.registry = registry;
        Counter evictions = registry.counter("ltq.http.evicted.connections");
        publicLimiter = new ConnectionLimiter(limits, evictions::increment);
        forwardLimiter = new ConnectionLimiter(limits, evictions::increment);
        responseLimiter = new ResponseLimiter(limits.maxResponseBytes(), EVENT_LOOP_COUNT, evictions::increment);
        vertx = Vertx.builder()
                .with(new VertxOptions()
                        .setEventLoopPoolSize(EVENT_LOOP_COUNT)
                        .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)))
                .withTransport(new AcceptingTransport(this::trackChannel))
                .build();
    }

    void joinMemoryPool(MemoryPool pool) {
        responseLimiter.joinMemoryPool(pool);
    }

    Vertx getVertx() {
        return vertx;
    }

    /** Blocks until the forward port is bound. */
    void listenToNodes(Consumer<Router> routes) throws IOException {
        deployServers(() -> context -> startServer(createForwardOptions(), createForwardRouter(), routes));
    }

    /** Fails if the ports or the TLS files of {@code config} are unusable, so that such a node never joins the cluster. */
    static void checkConfig(ApiConfig config) throws IOException {
        ApiConfig.TlsFiles files = config.tlsFiles();
        if (files != null) {
            Vertx fileReader = Vertx.vertx(new VertxOptions()
                    .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
            try {
                TlsOptions.requireMatchingKey(fileReader, files.certificateFile(), files.keyFile());
            } finally {
                fileReader.close().await();
            }
        }
        try {
            for (int port : List.of(config.port(), config.forwardPort())) {
                new ServerSocket(port, 1, InetAddress.getByName(config.bindAddress())).close();
            }
        } catch (IOException exception) {
            throw createBindFailure(config, exception);
        }
    }

    private static IOException createBindFailure(ApiConfig config, Throwable cause) {
        return new IOException(
                "cannot serve the API on " + config.bindAddress() + ", ports " + config.port() + " and "
                        + config.forwardPort() + ": " + cause.getMessage(),
                cause);
    }

    /** Blocks until the public port is bound. */
    void listenToClients(Consumer<Router> routes) throws IOException {
        deployServers(() -> context -> startServer(createPublicOptions(), createPublicRouter(), routes));
    }

    private void deployServers(Supplier<Deployable> servers) throws IOException {
        try {
            vertx.deployVerticle(servers, new DeploymentOptions().setInstances(EVENT_LOOP_COUNT))
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join();
        } catch (CompletionException exception) {
            throw createBindFailure(config, Failures.unwrapFailure(exception));
        }
    }

    /** Gives the responses in progress a short time to end. */
    void stopListening() {
        Future.join(httpServers.stream()
                        .map(server -> server.shutdown(ClusterTimes.SILENCE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS))
                        .toList())
                .otherwiseEmpty()
                .await();
        httpServers.clear();
    }

    @Override
    public void close() {
        stopListening();
        vertx.close().await();
    }

    private void trackChannel(Channel channel) {
        boolean isPublic = ((InetSocketAddress) channel.parent().localAddress()).getPort() == config.port();
        (isPublic ? publicLimiter : forwardLimiter).trackChannel(channel);
        responseLimiter.trackChannel(channel);
    }

    private Future<HttpServer> startServer(HttpServerOptions options, Router router, Consumer<Router> routes) {
        routes.accept(router);
        addErrorHandler(router, ErrorCode.INVALID_REQUEST, request -> "the request's URL or Host header is malformed");
        addErrorHandler(
                router,
                ErrorCode.NOT_FOUND,
                request -> "there is no resource " + request.path() + "; /openapi.json lists the calls");
        addErrorHandler(router, ErrorCode.METHOD_NOT_ALLOWED, request -> {
            request.response().putHeader(HttpHeaders.ALLOW, listAllowedMethods(router, request.path()));
            return request.path() + " does not support the method " + request.method();
        });
        router.errorHandler(
                ErrorCode.INTERNAL_ERROR.getHttpStatus(),
                routing -> Problems.sendProblem(routing.request(), routing.failure()));
        return vertx.createHttpServer(options)
                .requestHandler(router)
                .invalidRequestHandler(ApiServer::rejectInvalidRequest)
                .exceptionHandler(failure ->
                        LOG.debug("Connection failed: {}", failure.getClass().getName()))
                .listen()
                .onSuccess(httpServers::add);
    }

    private Router createPublicRouter() {
        Router router = Router.router(vertx);
        router.route().handler(publicLimiter::trackCall).handler(this::prepareResponse);
        List<String> origins = config.corsOrigins();
        CorsHandler cors = CorsHandler.create()
                .addOrigins(origins.contains("*") ? List.of() : origins)
                .allowedMethods(Set.of(HttpMethod.GET, HttpMethod.POST, HttpMethod.PUT, HttpMethod.DELETE))
                .exposedHeaders(Set.of(
                        "Location",
                        "Retry-After",
                        "Link",
                        TraceParent.HEADER,
                        SparqlEndpoint.STATUS_HEADER,
                        SparqlEndpoint.QUERY_ID_HEADER))
                .maxAgeSeconds(3600);
        // Other origins get no CORS headers. The handler would answer 403, also to the console behind a proxy.
        router.route().handler(routing -> {
            String origin = routing.request().getHeader(HttpHeaders.ORIGIN);
            if (origin != null && (origins.contains("*") || origins.contains(origin))) {
                cors.handle(routing);
            } else {
                routing.next();
            }
        });
        // Only these calls start a query. The others need its id.
        CrossOriginGuard guard = new CrossOriginGuard(origins);
        router.post("/v1/queries").handler(guard::checkCall);
        router.get("/sparql").method(HttpMethod.POST).handler(guard::checkCall);
        return router;
    }

    private Router createForwardRouter() {
        Router router = Router.router(vertx);
        router.route()
                .handler(forwardLimiter::trackStream)
                .handler(responseLimiter::trackStream)
                .handler(ApiCall::markForwarded);
        return router;
    }

    private void prepareResponse(RoutingContext routing) {
        routing.response()
                .putHeader(HttpHeaders.CACHE_CONTROL, "no-store")
                .putHeader("Content-Security-Policy", CONTENT_SECURITY_POLICY)
                .putHeader("X-Content-Type-Options", "nosniff");
        TraceParent traceParent = TraceParent.findHeader(routing.request());
        if (traceParent != null) {
            routing.response().putHeader(TraceParent.HEADER, traceParent.value());
        }
        routing.addHeadersEndHandler(unused -> registry.counter(
                        "ltq.http.responses",
                        "status",
                        String.valueOf(routing.response().getStatusCode()))
                .increment());
        routing.next();
    }

    private HttpServerOptions createPublicOptions() {
        HttpServerOptions options = createOptions(config.port());
        if (config.tlsFiles() != null) {
            TlsOptions.enableTls(
                    options,
                    config.tlsFiles().certificateFile(),
                    config.tlsFiles().keyFile());
        }
        return options;
    }

    private HttpServerOptions createForwardOptions() {
        return ForwardConnections.configureServer(createOptions(config.forwardPort()), config.certificates());
    }

    private HttpServerOptions createOptions(int port) {
        // After an h2c upgrade, Java's HttpClient fails the calls beyond the connection's stream limit.
        return new HttpServerOptions()
                .setHost(config.bindAddress())
                .setPort(port)
                .setHttp2ClearTextEnabled(false)
                // The API has no WebSockets, and their compression adds a handler to every write.
                .setPerFrameWebSocketCompressionSupported(false)
                .setPerMessageWebSocketCompressionSupported(false)
                .setMaxInitialLineLength(MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(MAX_HEADER_BYTES)
                .setHandle100ContinueAutomatically(true)
                // A /sparql call transfers nothing while its query runs.
                .setIdleTimeout((int) QueryDelay.MAX_TOTAL
                        .plusMillis(QueryRequest.MAX_TIMEOUT_MS)
                        .toSeconds());
    }

    private static void addErrorHandler(Router router, ErrorCode code, Function<HttpServerRequest, String> detail) {
        router.errorHandler(
                code.getHttpStatus(),
                routing -> Problems.sendProblem(
                        routing.request(), new LtqException(code, detail.apply(routing.request()))));
    }

    private static String listAllowedMethods(Router router, String path) {
        return router.getRoutes().stream()
                .filter(route ->
                        route.getPath() != null && path.matches(route.getPath().replace(":id", "[^/]+")))
                .flatMap(route -> route.methods().stream().map(HttpMethod::name))
                .distinct()
                .sorted()
                .collect(Collectors.joining(", "));
    }

    private static void rejectInvalidRequest(HttpServerRequest request) {
        Problems.sendProblem(
                request,
                request.decoderResult().cause() instanceof TooLongFrameException
                        ? new LtqException(
                                ErrorCode.REQUEST_TOO_LARGE,
                                "the request line exceeds " + MAX_REQUEST_LINE_BYTES + " bytes or the headers exceed "
                                        + MAX_HEADER_BYTES + " bytes; send a long query with POST")
                        : new LtqException(ErrorCode.INVALID_REQUEST, "the request is not valid HTTP/1.1"));
        request.connection().close();
    }
}
