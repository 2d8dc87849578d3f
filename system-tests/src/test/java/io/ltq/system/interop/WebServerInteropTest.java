package io.ltq.system.interop;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Completeness;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.embedded.EmbeddedEngine;
import io.ltq.embedded.EmbeddedQuery;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.FetchPolicy;
import io.ltq.fetch.Fuzzing;
import io.ltq.fetch.pod.DocumentUrl;
import io.ltq.fetch.pod.PodLocator;
import io.ltq.fetch.pod.RandomPaths;
import io.ltq.system.fixture.PortBlock;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** Stock nginx, alone and in front of Community Solid Server, and a stock {@code node:http2} server. */
@EnabledIfSystemProperty(
        named = "ltq.interop",
        matches = "true",
        disabledReason = "needs nginx and npm packages; run .ci/interop")
class WebServerInteropTest {
    private static final int TIMEOUT_MS = 120_000;
    private static final String TURTLE_DIRECTIVES = "default_type text/turtle; return 200 '<> <urn:example:text> 1 .';";

    @AutoClose
    private static PortBlock ports;

    @TempDir
    private static Path serverDirectory;

    @AutoClose
    private static SolidServer solidServer;

    private static X509Bundle issuer;
    private static X509Bundle identity;
    private static String origin;
    private static String plainOrigin;
    private static SocialNetwork network;

    @TempDir
    private Path directory;

    @AutoClose
    private EmbeddedEngine engine;

    @BeforeAll
    static void startSolidServer() throws Exception {
        ports = PortBlock.reservePorts();
        origin = "https://localhost:" + ports.getBasePort();
        plainOrigin = "http://127.0.0.1:" + (ports.getBasePort() + 1);
        issuer = new CertificateBuilder()
                .subject("CN=Test CA")
                .setIsCertificateAuthority(true)
                .buildSelfSigned();
        identity = new CertificateBuilder()
                .subject("CN=nginx")
                .addSanDnsName("localhost")
                .buildIssuedBy(issuer);
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(null, new TrustManager[] {issuer.toTrustManager()}, null);
        SSLContext.setDefault(context);
        Path caFile = Files.writeString(serverDirectory.resolve("ca.pem"), issuer.getCertificatePEM());
        solidServer = new SolidServer(serverDirectory.resolve("solid"), SocialNetwork.USER_NAMES, origin, caFile);
        try (Nginx unused = startProxy(serverDirectory.resolve("nginx"), Nginx.Protocol.HTTP_1)) {
            network = new SocialNetwork(solidServer);
        }
    }

    @BeforeEach
    void startEngine() {
        List<String> origins = List.of(origin, plainOrigin);
        FetchConfig defaults = FetchConfig.DEFAULT;
        engine = new EmbeddedEngine(
                new FetchPolicy(
                        List.of(origin + "/*/", plainOrigin + "/*/"), origins, origins, List.of(plainOrigin), true),
                new FetchConfig(
                        0,
                        defaults.maxDocumentBytes(),
                        400,
                        defaults.maxFlushInterval(),
                        Duration.ZERO,
                        List.of(issuer.getCertificate())),
                EngineConfig.DEFAULT);
    }

    @ParameterizedTest
    @EnumSource
    void readsHomepageThroughProxyBesideOversizedRequests(Nginx.Protocol protocol) throws Exception {
        try (Nginx nginx = startProxy(directory, protocol)) {
            PodCredential credential = network.getUser("alice").fetchDpopCredential();
            EmbeddedQuery homepage = submitQuery(QueryRequest.newBuilder(network.formatHomepageQuery("alice"))
                    .setPodCredential(credential));
            EmbeddedQuery longToken = submitQuery(createRequest(20, index -> origin + "/bob/public/" + index)
                    .setPodCredential(new PodCredential.Bearer("x".repeat(12_000), PodCredential.MAX_EXPIRY)));
            EmbeddedQuery longLinks =
                    submitQuery(createRequest(20, index -> origin + "/carol/" + "x".repeat(6500) + index)
                            .setPodCredential(credential));

            assertThat(readTexts(homepage)).containsExactly("bob to friends", "carol at the café", "bob at the café");
            assertThat(homepage.getManifest().status()).isEqualTo(Completeness.COMPLETE);
            for (EmbeddedQuery oversized : List.of(longToken, longLinks)) {
                assertThat(readEntries(oversized)).hasSize(20).allSatisfy(entry -> {
                    assertThat(entry.reason()).isEqualTo(Reason.HTTP_ERROR);
                    assertThat(entry.detail()).contains("too large");
                });
            }
            assertThat(nginx.listProtocols()).containsOnly(protocol.logName);
        }
    }

    @ParameterizedTest
    @CsvSource({"HTTP_1,100", "HTTP_2,20", "HTTP_2,100", "HTTP_2,1000"})
    void readsEverythingDespiteRequestLimitOfConnections(Nginx.Protocol protocol, int maxRequestCount)
            throws IOException {
        try (Nginx unused = new Nginx(
                directory,
                ports.getBasePort(),
                identity,
                protocol,
                "keepalive_requests " + maxRequestCount + ";" + TURTLE_DIRECTIVES)) {
            assertThat(readEntries(submitQuery(createRequest(1000, index -> origin + "/" + index % 200 + "/" + index))))
                    .hasSize(1000)
                    .allSatisfy(
                            entry -> assertThat(entry.outcome()).as("%s", entry).isEqualTo(Outcome.READ));
        }
    }

    @Test
    void countsRequestAgainstPodThatNginxResolves() throws IOException {
        PodLocator locator =
                PodLocator.of(new FetchPolicy(List.of(origin + "/*/"), List.of(), List.of(), List.of(), true));
        AtomicInteger matchCount = new AtomicInteger();
        String directives = "keepalive_requests 100000000; location /alice/ { return 204; } location / { return 304; }";
        try (Nginx unused = new Nginx(directory, ports.getBasePort(), identity, Nginx.Protocol.HTTP_1, directives);
                StatusClient client = new StatusClient()) {
            Fuzzing.checkSeeds(5000, random -> {
                DocumentUrl url = DocumentUrl.parse(origin + RandomPaths.createPath(random));
                if (url != null && client.fetchStatus(url.text().substring(url.pathStart())) == 204) {
                    assertThat(locator.locatePod(url).podKey()).as(url.text()).isEqualTo(origin + "/alice");
                    matchCount.incrementAndGet();
                }
            });
        }
        assertThat(matchCount).hasPositiveValue();
    }

    @Test
    void readsDocumentsAmongImagesOfNodeServer() throws IOException {
        Process server = new ProcessBuilder("node", "image-server.cjs", Integer.toString(ports.getBasePort() + 1))
                .directory(SolidServer.TOOLS_DIRECTORY.toFile())
                .redirectErrorStream(true)
                .start();
        try {
            assertThat(server.inputReader().readLine()).isEqualTo("listening");
            // The limit is per connection, and the engine has a connection per processor.
            int count = Math.max(500, 120 * Runtime.getRuntime().availableProcessors());

            assertThat(readEntries(submitQuery(createRequest(
                            count,
                            index -> plainOrigin + "/" + index / 4 + "/" + index + (index % 5 == 0 ? "" : ".png")))))
                    .hasSize(count)
                    .allSatisfy(entry -> assertThat(entry.outcome())
                            .as("%s", entry)
                            .isEqualTo(entry.url().endsWith(".png") ? Outcome.NOT_RDF : Outcome.READ));
        } finally {
            server.destroyForcibly().onExit().join();
        }
    }

    private static Nginx startProxy(Path nginxDirectory, Nginx.Protocol protocol) throws IOException {
        return new Nginx(nginxDirectory, ports.getBasePort(), identity, protocol, """
                location / {
                  proxy_pass http://127.0.0.1:%d;
                  proxy_set_header X-Forwarded-Proto $scheme;
                  proxy_set_header X-Forwarded-Host localhost:$server_port;
                }
                """.formatted(solidServer.getPort()));
    }

    private static QueryRequest.Builder createRequest(int seedCount, IntFunction<String> seedFactory) {
        return QueryRequest.newBuilder("SELECT ?text { ?post <urn:example:text> ?text }")
                .setSeeds(IntStream.range(0, seedCount).mapToObj(seedFactory).toList())
                .setReachability(Reachability.ofRule(Reachability.Rule.NONE));
    }

    private EmbeddedQuery submitQuery(QueryRequest.Builder request) {
        return engine.submitQuery(
                request.setTimeoutMs(TIMEOUT_MS).setFetchTimeoutMs(TIMEOUT_MS).build());
    }

    private static List<String> readTexts(EmbeddedQuery query) {
        List<String> texts = new ArrayList<>();
        for (QueryEvent event : query) {
            if (event instanceof QueryEvent.Row row) {
                texts.add(row.rank(), row.bindings().get("text").value());
            }
        }
        return texts;
    }

    private static List<ManifestEntry> readEntries(EmbeddedQuery query) {
        readTexts(query);
        return query.getManifest().documents();
    }

    /** Sends request targets verbatim, which the JDK's client does not. */
    private static final class StatusClient implements AutoCloseable {
        private Socket socket;
        private BufferedReader reader;

        int fetchStatus(String target) throws Exception {
            if (socket == null || socket.isClosed()) {
                socket = SSLContext.getDefault().getSocketFactory().createSocket("localhost", ports.getBasePort());
                socket.setTcpNoDelay(true);
                reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
            }
            socket.getOutputStream()
                    .write(("HEAD " + target + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(ISO_8859_1));
            List<String> head =
                    reader.lines().takeWhile(line -> !line.isEmpty()).toList();
            if (head.contains("Connection: close")) {
                close();
            }
            return Integer.parseInt(head.get(0).split(" ", 3)[1]);
        }

        @Override
        public void close() throws IOException {
            socket.close();
        }
    }
}
