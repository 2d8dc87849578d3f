package io.ltq.cluster.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;

/** Serves a coordinator's CPU time under the same metric name as a node's. */
final class CoordinatorMetrics {
    private CoordinatorMetrics() {}

    static HttpServer startServer(String host, int port) throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(host, port), 0);
        server.createContext("/metrics", CoordinatorMetrics::writeMetrics);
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
