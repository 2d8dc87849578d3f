package io.ltq.simulator;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.ltq.api.Json;
import io.ltq.simulator.auth.OpenIdProvider;
import io.ltq.simulator.auth.OpenIdProvider.TokenResponse;
import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.content.PodHealth;
import io.ltq.simulator.http.PodServer;
import io.ltq.simulator.http.Slowdown;
import io.ltq.simulator.record.Arrival;
import io.ltq.simulator.world.World;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The JSON endpoints on a process's control port: the issuer, the world descriptor, the records, new posts and fault injection. */
final class ControlHandler implements HttpHandler {
    private static final int MAX_BODY_BYTES = 1 << 20;

    private final PodContent content;
    private final PodServer server;
    private final OpenIdProvider provider;
    private final int processIndex;

    /** The body of {@code PUT /health}. Without {@code health}, the pod follows the world again. */
    record HealthOverride(@Nullable Integer pod, @Nullable PodHealth health) {}

    /** The body of {@code POST /posts}. */
    record NewPost(@Nullable Integer pod) {}

    ControlHandler(PodContent content, PodServer server, OpenIdProvider provider, int processIndex) {
        this.processIndex = processIndex;
        this.content = content;
        this.server = server;
        this.provider = provider;
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        try {
            routeRequest(exchange);
        } catch (JsonProcessingException | IllegalArgumentException e) {
            sendError(exchange, 400, "invalid_request", String.valueOf(e.getMessage()));
        } catch (IOException | RuntimeException e) {
            sendError(exchange, 500, "server_error", e.toString());
        } finally {
            exchange.close();
        }
    }

    private void routeRequest(HttpExchange exchange) throws IOException {
        String route =
                exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath();
        switch (route) {
            case "GET " + OpenIdProvider.DISCOVERY_PATH -> sendJson(exchange, 200, provider.getDiscoveryDocument());
            case "GET " + OpenIdProvider.KEY_SET_PATH -> sendJson(exchange, 200, provider.getPublicKeySet());
            case "POST " + OpenIdProvider.TOKEN_PATH -> issueToken(exchange);
            case "GET /healthz" -> sendTime(exchange);
            case "GET /world" -> sendWorldDescriptor(exchange);
            case "GET /report" -> sendJson(exchange, 200, server.createReport(false));
            case "DELETE /report" -> sendJson(exchange, 200, server.createReport(true));
            case "POST /arrivals" ->
                sendJson(exchange, 200, server.listArrivals(readJson(exchange, Arrival.Selection.class)));
            case "GET /posts" ->
                sendJson(exchange, 200, requireWorld().getAddedPosts().listPosts());
            case "POST /posts" -> addPost(exchange);
            case "PUT /health" -> overrideHealth(exchange);
            case "PUT /slowdown" -> setSlowdown(exchange);
            default -> sendError(exchange, 404, "not_found", "no endpoint " + route);
        }
    }

    private void issueToken(HttpExchange exchange) throws IOException {
        TokenResponse response = provider.issueToken(
                readBody(exchange),
                exchange.getRequestHeaders().getFirst("Authorization"),
                exchange.getRequestHeaders().getFirst("DPoP"));
        if (response.nonce() != null) {
            exchange.getResponseHeaders().set("DPoP-Nonce", response.nonce());
        }
        if (response.status() == 401) {
            exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"ltq simulator\"");
        }
        sendJson(exchange, response.status(), response.body());
    }

    private void sendWorldDescriptor(HttpExchange exchange) throws IOException {
        if (content instanceof World world) {
            sendJson(exchange, 200, world.getDescriptor());
        } else {
            sendError(exchange, 404, "not_found", "this simulator serves a directory, not a generated world");
        }
    }

    private void addPost(HttpExchange exchange) throws IOException {
        Integer pod = readJson(exchange, NewPost.class).pod();
        if (pod == null || pod < 0 || content.getLayout().getProcessIndex(pod) != processIndex) {
            throw new IllegalArgumentException(
                    "pod must be one that simulator process " + processIndex + " serves, got " + pod);
        }
        sendJson(exchange, 200, requireWorld().getAddedPosts().addPost(pod, System.currentTimeMillis()));
    }

    private World requireWorld() {
        if (content instanceof World world) {
            return world;
        }
        throw new IllegalArgumentException("this simulator serves a directory, which has no timelines");
    }

    private void overrideHealth(HttpExchange exchange) throws IOException {
        HealthOverride override = readJson(exchange, HealthOverride.class);
        if (override.pod() == null || override.pod() < 0 || override.pod() >= content.getPodCount()) {
            throw new IllegalArgumentException("pod must be in [0, " + content.getPodCount() + "), got " + override);
        }
        server.setPodHealth(override.pod(), override.health());
        sendJson(exchange, 200, override);
    }

    private void setSlowdown(HttpExchange exchange) throws IOException {
        Slowdown slowdown = readJson(exchange, Slowdown.class);
        server.setSlowdown(slowdown);
        sendJson(exchange, 200, slowdown);
    }

    private static void sendTime(HttpExchange exchange) throws IOException {
        exchange.getResponseHeaders().set("Ltq-Time", Long.toString(System.currentTimeMillis()));
        exchange.sendResponseHeaders(204, -1);
    }

    private static <T> T readJson(HttpExchange exchange, Class<T> type) throws IOException {
        T value = Json.MAPPER.readValue(readBody(exchange), type);
        if (value == null) {
            throw new IllegalArgumentException("the body must be a JSON object, got null");
        }
        return value;
    }

    private static String readBody(HttpExchange exchange) throws IOException {
        return new String(exchange.getRequestBody().readNBytes(MAX_BODY_BYTES), StandardCharsets.UTF_8);
    }

    private static void sendError(HttpExchange exchange, int status, String error, String description)
            throws IOException {
        sendJson(exchange, status, Map.of("error", error, "error_description", description));
    }

    private static void sendJson(HttpExchange exchange, int status, Object value) throws IOException {
        byte[] body = Json.MAPPER.writeValueAsBytes(value);
        exchange.getResponseHeaders().set("Content-Type", "application/json");
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }
}
