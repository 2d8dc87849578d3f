package io.ltq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Runs the short commands against a stub on loopback, so that the JVM lists the classes that they load.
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
        HttpServer stub = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        addResponse(stub, "/profile", "text/turtle", DOCUMENT);
        addResponse(stub, "/v1/queries", "application/x-ndjson", EVENTS);
        stub.start();
        try {
            runCommands("http://127.0.0.1:" + stub.getAddress().getPort());
        } finally {
            stub.stop(0);
        }
    }

    private static void runCommands(String origin) {
        for (String format : List.of("json", "ndjson", "csv", "table")) {
            runQuery(
                    ExitCodes.SUCCESS,
                    "--base=" + origin + "/profile",
                    "--allow-origin=" + origin,
                    "--allowed-origins-only",
                    "--format=" + format);
        }
        runQuery(ExitCodes.ERROR, "--server=" + origin);
    }

    private static void runQuery(int expectedExitCode, String... options) {
        String[] arguments =
                Stream.concat(Stream.of("query", QUERY), Stream.of(options)).toArray(String[]::new);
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
