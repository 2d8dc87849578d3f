package io.ltq.system.interop;

import com.fasterxml.jackson.databind.JsonNode;
import io.ltq.api.Json;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.PortBlock;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;

/** A Community Solid Server process on loopback, with one pod per user under {@code /NAME/}. */
final class SolidServer implements AutoCloseable {
    static final Path TOOLS_DIRECTORY = Path.of(System.getProperty("ltq.home"), "system-tests", "interop");

    private final PortBlock ports = PortBlock.reservePorts();
    private final String origin;
    private final Path requestLog;
    private final Process process;

    SolidServer(Path directory, List<String> userNames) throws IOException {
        this(directory, userNames, null, null);
    }

    /** Starts a server behind a proxy at {@code proxyOrigin}, whose certificate {@code caFile} issued; null for none. */
    SolidServer(Path directory, List<String> userNames, String proxyOrigin, Path caFile) throws IOException {
        // The server accepts a WebID without TLS only if its host is localhost.
        origin = proxyOrigin == null ? "http://localhost:" + getPort() : proxyOrigin;
        requestLog = Files.createDirectories(directory).resolve("requests.log");
        Path seedFile = directory.resolve("seed.json");
        Json.MAPPER.writeValue(
                seedFile.toFile(),
                userNames.stream().map(SolidServer::describeAccount).toList());
        Path logFile = directory.resolve("server.log");
        ProcessBuilder builder = new ProcessBuilder(
                        "node",
                        "--require=./hooks.cjs",
                        "node_modules/.bin/community-solid-server",
                        "--config=@css:config/file.json",
                        "--rootFilePath=" + directory.resolve("data"),
                        "--port=" + ports.getBasePort(),
                        "--baseUrl=" + getUrl(""),
                        "--seedConfig=" + seedFile)
                .directory(TOOLS_DIRECTORY.resolve("solid-server").toFile())
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile());
        builder.environment().put("REQUEST_LOG", requestLog.toString());
        if (caFile != null) {
            builder.environment().put("NODE_EXTRA_CA_CERTS", caFile.toString());
        }
        process = builder.start();
        Conditions.waitUntil("Community Solid Server responds", () -> !process.isAlive() || isResponding());
        if (!process.isAlive()) {
            throw new IOException("Community Solid Server has exited:\n" + Files.readString(logFile));
        }
    }

    static Map<String, Object> describeAccount(String userName) {
        return Map.of(
                "email", userName + "@example.test", "password", "secret", "pods", List.of(Map.of("name", userName)));
    }

    int getPort() {
        return ports.getBasePort();
    }

    String getOrigin() {
        return origin;
    }

    String getUrl(String relativePath) {
        return getOrigin() + "/" + relativePath;
    }

    /** Returns the arrival times of the GET requests whose path contains {@code pathPart}, in ascending order. */
    long[] listArrivalNanos(String pathPart) throws IOException {
        return Files.readAllLines(requestLog).stream()
                .map(line -> line.split(" ", 3))
                .filter(fields -> fields[1].equals("GET") && fields[2].contains(pathPart))
                .mapToLong(fields -> Long.parseLong(fields[0]))
                .toArray();
    }

    static HttpRequest.Builder createRequest(String url) {
        // The server answers 400 to the h2c upgrade that the client attempts by default.
        return HttpRequest.newBuilder(URI.create(url))
                .version(HttpClient.Version.HTTP_1_1)
                .timeout(Conditions.TIMEOUT);
    }

    /** Returns the body of a successful response. A client per request avoids a race with the keep-alive timeout. */
    static String sendRequest(HttpRequest.Builder request) throws IOException {
        HttpResponse<String> response = HttpClient.newHttpClient()
                .sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
                .join();
        if (response.statusCode() >= 300) {
            throw new IOException(response + ": " + response.body());
        }
        return response.body();
    }

    static JsonNode fetchJson(HttpRequest.Builder request) throws IOException {
        return Json.MAPPER.readTree(sendRequest(request));
    }

    private boolean isResponding() throws IOException {
        try {
            return fetchJson(createRequest("http://127.0.0.1:" + getPort() + "/.well-known/openid-configuration")
                            .header("Forwarded", "proto=" + origin.replace("://", ";host=")))
                    .has("issuer");
        } catch (CompletionException connectionFailure) {
            return false;
        }
    }

    @Override
    public void close() throws IOException {
        process.destroyForcibly().onExit().join();
        ports.close();
    }
}
