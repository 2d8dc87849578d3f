package io.ltq.cluster.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Serves a coordinator's CPU time under the same metric name as a node's, and its readiness. */
final class CoordinatorMetrics {
    private CoordinatorMetrics() {}

    static HttpServer startServer(String host, int port, BooleanSupplier isReady) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(host, port), 0);
        server.createContext("/metrics", CoordinatorMetrics::writeMetrics);
        server.createContext("/readyz", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(isReady.getAsBoolean() ? 200 : 503, /* responseLength= */ -1);
            }
        });
        server.start();
        return server;
    }

    private static void writeMetrics(HttpExchange exchange) throws IOException {
        try (exchange) {
            Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
            byte[] body = ("process_cpu_time_ns_total " + cpuTime.toNanos() + "\n").getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4");
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
