package io.ltq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import io.ltq.simulator.EngineSettings;
import io.ltq.simulator.ProcessAssignment;
import io.ltq.simulator.Simulator;
import io.ltq.simulator.directory.DirectorySettings;
import io.ltq.simulator.http.ServerSettings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/**
 * Runs the short commands against a simulated pod and a stub of a node, so that the JVM lists the classes that they load.
 * {@code bin/ltq} archives those classes; see journal/interface-timings.md.
 */
public final class ClassArchiveTraining {
    private static final String DOCUMENT = "<#me> <#knows> <#friend> . <#friend> <#name> 'Name' ; <#age> 30 .";
    private static final String QUERY = """
            SELECT * { <#me> <#knows>+ ?friend . ?friend <#name> ?name OPTIONAL { ?friend <#age> ?age }
              FILTER (STRLEN(?name) > 0) } ORDER BY ?name
            """;
    private static final String EVENTS = """
            {"type":"accepted","id":"id","form":"select","variables":[]}
            {"type":"error","code":"internal_error","detail":"the stub has no results"}
            """;

    private ClassArchiveTraining() {}

    public static void main(String[] arguments) throws IOException {
        Path directory = Files.createTempDirectory("ltq-class-archive");
        try {
            String queryOption = "--file=" + Files.writeString(directory.resolve("query.rq"), QUERY);
            runEmbeddedQueries(directory, queryOption);
            runRemoteQuery(queryOption);
        } finally {
            FileUtils.deleteDirectory(directory.toFile());
        }
    }

    private static void runEmbeddedQueries(Path directory, String queryOption) throws IOException {
        Files.writeString(directory.resolve("profile.ttl"), DOCUMENT);
        Path configFile = directory.resolve("ltq.properties");
        for (boolean usesTls : List.of(false, true)) {
            try (Simulator pods = Simulator.start(
                    DirectorySettings.of(directory),
                    ServerSettings.DEFAULT,
                    ProcessAssignment.ofEphemeralPorts(usesTls, 1))) {
                EngineSettings settings = pods.exportEngineSettings(directory.resolve("ca.pem"));
                settings.withoutHttp2().writeProperties(configFile);
                String baseOption = "--base=" + settings.allowedOrigins().get(0) + "/profile.ttl";
                for (String option : List.of("--rule=solid", "--format=ndjson", "--format=csv", "--format=table")) {
                    runQuery(ExitCodes.SUCCESS, queryOption, baseOption, "--config=" + configFile, option);
                }
            }
        }
    }

    private static void runRemoteQuery(String queryOption) throws IOException {
        HttpServer stub = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        addResponse(stub, "/v1/queries", "application/x-ndjson", EVENTS);
        stub.start();
        try {
            runQuery(
                    ExitCodes.ERROR,
                    queryOption,
                    "--server=http://127.0.0.1:" + stub.getAddress().getPort());
        } finally {
            stub.stop(0);
        }
    }

    private static void runQuery(int expectedExitCode, String... options) {
        String[] arguments =
                Stream.concat(Stream.of("query"), Stream.of(options)).toArray(String[]::new);
        int exitCode = LtqCommand.createCommandLine(Map.of(), arguments).execute(arguments);
        if (exitCode != expectedExitCode) {
            throw new IllegalStateException(
                    "expected exit code " + expectedExitCode + " with " + List.of(options) + ", got " + exitCode);
        }
    }

    private static void addResponse(HttpServer server, String path, String contentType, String body) {
        server.createContext(path, exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().set("Content-Type", contentType);
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
        });
    }
}
