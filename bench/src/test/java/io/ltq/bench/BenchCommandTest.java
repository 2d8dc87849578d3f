package io.ltq.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.ltq.api.Json;
import io.ltq.simulator.Simulator;
import io.ltq.simulator.world.Variant;
import io.ltq.simulator.world.WorldSettings;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class BenchCommandTest {
    private static final String FAILED_STREAM = """
            {"type":"accepted","id":"q1"}
            {"type":"error","code":"internal_error","detail":"lost the log"}
            """;

    private static final long NODE_CLOCK_LAG_MILLIS = 600_000;

    private final StringWriter output = new StringWriter();

    @Test
    void recordsEveryArrivalAndFailsServerThatEndsNoQuery(@TempDir Path directory) throws Exception {
        AtomicInteger queryCount = new AtomicInteger();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext(
                "/metrics", exchange -> sendReply(exchange, "process_cpu_time_ns_total " + queryCount + ".0E9\n"));
        server.createContext("/v1/queries", exchange -> {
            queryCount.incrementAndGet();
            sendReply(exchange, FAILED_STREAM);
        });
        server.createContext("/healthz", exchange -> {
            exchange.getResponseHeaders()
                    .set("Ltq-Time", Long.toString(System.currentTimeMillis() - NODE_CLOCK_LAG_MILLIS));
            sendReply(exchange, "ok");
        });
        server.start();
        try (Simulator simulator = Simulator.start(WorldSettings.of())) {
            int exitCode = runCommand(
                    new BenchCommand(),
                    "--server=http://127.0.0.1:" + server.getAddress().getPort(),
                    "--world=" + simulator.getControlUrl(),
                    "--rate=50",
                    "--warmup=0",
                    "--duration=1",
                    "--load-seed=1",
                    "--output-dir=" + directory);
            assertThat(exitCode).as(output.toString()).isEqualTo(VerifyCommand.EXIT_CHECK_FAILED);
        } finally {
            server.stop(0);
        }

        JsonNode summary =
                Json.MAPPER.readTree(directory.resolve("summary.json").toFile());
        assertThat(summary.at("/load/queryCounts/unfinished").asInt()).isBetween(30, queryCount.get());
        assertThat(summary.at("/cpu/nodeCount").asInt()).isEqualTo(1);
        assertThat(runCommand(new VerifyCommand(), directory.toString())).isEqualTo(VerifyCommand.EXIT_CHECK_FAILED);
        assertThat(output.toString())
                .contains("FAIL rejected or unfinished", "FAIL each accepted query ends", "lost the log");
        JsonNode verification =
                Json.MAPPER.readTree(directory.resolve("verification.json").toFile());
        assertThat(verification.path("clockSkewMillis").asLong())
                .isBetween(NODE_CLOCK_LAG_MILLIS, NODE_CLOCK_LAG_MILLIS + 30_000);
    }

    @Test
    void offersVisitsBesideBatchQueriesAndCountsThemSeparately(@TempDir Path directory) throws Exception {
        List<JsonNode> requests = new CopyOnWriteArrayList<>();
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/metrics", exchange -> sendReply(exchange, "process_cpu_time_ns_total 1.0E9\n"));
        server.createContext("/v1/queries", exchange -> {
            if (exchange.getRequestMethod().equals("POST")) {
                requests.add(Json.MAPPER.readTree(exchange.getRequestBody().readAllBytes()));
            }
            sendReply(exchange, FAILED_STREAM);
        });
        server.createContext("/healthz", exchange -> {
            exchange.getResponseHeaders().set("Ltq-Time", Long.toString(System.currentTimeMillis()));
            sendReply(exchange, "ok");
        });
        server.start();
        try (Simulator simulator = Simulator.start(WorldSettings.of(Variant.HEALTHY, Variant.DATED_CONTAINERS))) {
            int exitCode = runCommand(
                    new BenchCommand(),
                    "--server=http://127.0.0.1:" + server.getAddress().getPort(),
                    "--world=" + simulator.getControlUrl(),
                    "--query=FEED",
                    "--rule=DEMAND",
                    "--rate=20",
                    "--batch-rate=20",
                    "--warmup=0",
                    "--duration=1",
                    "--load-seed=1",
                    "--output-dir=" + directory);
            assertThat(exitCode).as(output.toString()).isEqualTo(VerifyCommand.EXIT_CHECK_FAILED);
        } finally {
            server.stop(0);
        }

        assertThat(requests.stream()
                        .map(request -> List.of(
                                request.path("priority").asText("interactive"),
                                request.path("retainDocuments").asBoolean(),
                                !request.path("prefetch").isEmpty()))
                        .distinct())
                .as("the priority, retainDocuments, and whether prefetch has a URL")
                .containsExactlyInAnyOrder(
                        List.of("batch", false, false),
                        List.of("interactive", true, false),
                        List.of("interactive", true, true));
        assertThat(output.toString())
                .containsPattern("Queries +\\d+ unfinished\\RBatch +\\d+ unfinished")
                .contains("OUTSIDE BOUNDS");
    }

    private int runCommand(Object command, String... arguments) {
        return new CommandLine(command)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(output))
                .execute(arguments);
    }

    private static void sendReply(HttpExchange exchange, String body) throws IOException {
        exchange.getRequestBody().readAllBytes();
        exchange.sendResponseHeaders(200, 0);
        exchange.getResponseBody().write(body.getBytes(UTF_8));
        exchange.close();
    }
}
