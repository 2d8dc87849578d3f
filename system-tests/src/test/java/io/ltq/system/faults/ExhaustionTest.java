package io.ltq.system.faults;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.ltq.api.ErrorCode;
import io.ltq.api.PodCredential;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reason;
import io.ltq.api.client.LtqClient;
import io.ltq.bench.record.QueryRecord;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.Faults;
import io.ltq.system.harness.PromiseAssertions;
import io.ltq.system.harness.Threads;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One client or pod asks for many times a node's heap of 768 MiB, its descriptors or its CPU, while others load homepages. */
@Tag("slow")
class ExhaustionTest {
    /** More than a node keeps open, so it has closed every older one. */
    private static final int MAX_SOCKET_COUNT = 4_000;

    private static final int VIEWER = 1;
    private static final int SENDER_COUNT = 4;
    private static final ExecutorService POD_THREADS = Executors.newCachedThreadPool();

    private static HttpServer pods;
    private static ClusterProcess node;

    @AutoClose
    private static Deployment deployment;

    private final Queue<Socket> sockets = new LinkedBlockingQueue<>();

    @BeforeAll
    static void startServers(@TempDir Path directory) throws IOException {
        pods = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
        pods.setExecutor(POD_THREADS);
        pods.start();
        deployment = Deployment.start(
                directory, 3, FaultRun.WORLD, "--allow-origin=" + getOrigin(), "--pod-pattern=" + getOrigin() + "/*/");
        node = deployment.cluster().getNodes().get(0);
    }

    @AfterAll
    static void stopPods() {
        pods.stop(0);
        POD_THREADS.shutdownNow();
    }

    @AfterEach
    void restoreCluster() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        Faults.restoreCluster(deployment.cluster());
    }

    @Test
    void refusesQueryWhoseIrisExpandToTensOfGigabytes() throws Exception {
        String sparql =
                "PREFIX p: <urn:" + "a".repeat(800_000) + "> ASK { VALUES ?v { " + "p:a ".repeat(30_000) + "} }";

        verifyHomepagesDuring(() -> assertThat(
                        Threads.runConcurrently(10, index -> runQuery(sparql, List.of(getOrigin()))))
                .extracting(record -> record.failure().code())
                .containsOnly(ErrorCode.REQUEST_TOO_LARGE));
    }

    @Test
    void refusesCompressedJsonLdOfTwoHundredMegabytes() throws Exception {
        List<String> oneDocument = publishCompressed(1, "application/ld+json", "[" + "{},".repeat(67_000_000) + "{}]");
        List<String> tenDocuments = publishCompressed(10, "application/ld+json", "[" + "{},".repeat(6_700_000) + "{}]");

        verifyHomepagesDuring(() -> {
            for (List<String> seeds : List.of(oneDocument, tenDocuments)) {
                assertThat(readAllTriples(seeds).reasons()).isEqualTo(Map.of(Reason.TOO_LARGE, seeds.size()));
            }
        });
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void survivesFifteenThousandIncompleteBodies(boolean hasToken) throws Exception {
        String request = "POST /v1/queries HTTP/1.1\r\nHost: test\r\nContent-Length: 2000000\r\n"
                + (hasToken ? formatAuthorization() : "") + "\r\n" + " ".repeat(1_999_999);

        verifyHomepagesDuring(() -> openConnections(15_000, request));
    }

    @Test
    void survivesHundredsOfThousandsOfIdleConnections() throws Exception {
        verifyHomepagesDuring(() -> openConnections(220_000, ""));

        Conditions.waitUntil(
                "the node holds fewer than " + MAX_SOCKET_COUNT + " connections",
                () -> sockets.stream().anyMatch(ExhaustionTest::isClosedByNode));
    }

    @Test
    void requestsNoneOfFourHundredEndlessBodiesRepeatedly() throws Exception {
        AtomicInteger requestCount = new AtomicInteger();
        byte[] block = " ".repeat(20_000).getBytes(US_ASCII);
        List<String> seeds = publishDocuments(400, exchange -> {
            requestCount.incrementAndGet();
            exchange.getResponseHeaders().add("Content-Type", "text/turtle");
            exchange.sendResponseHeaders(200, 0);
            for (int index = 0; !Thread.currentThread().isInterrupted(); index++) {
                boolean isTrickling = index >= 1_000;
                exchange.getResponseBody().write(block, 0, isTrickling ? 1 : block.length);
                exchange.getResponseBody().flush();
                LockSupport.parkNanos(isTrickling ? TimeUnit.MILLISECONDS.toNanos(500) : 0);
            }
        });

        verifyHomepagesDuring(() -> assertThat(readAllTriples(seeds).reasons().keySet())
                .isNotEmpty()
                .isSubsetOf(Reason.TIMEOUT, Reason.DEADLINE));

        assertThat(requestCount).as("with one retry per timeout").hasValueLessThanOrEqualTo(2 * seeds.size());
    }

    @Test
    void survivesStalledReadersOfLargeRow() throws Exception {
        QueryRecord record = runQuery(selectCopies(30), publishLongLiteral());
        assertThat(PromiseAssertions.getEnd(record).rowCount()).isOne();
        String path = "/v1/queries/" + record.manifest().id();

        verifyHomepagesDuring(() -> {
            openConnections(1_000, formatGet(path + "/results"));
            openConnections(500, formatGet(path + "/rows"));
        });
    }

    @Test
    void servesSparqlBesideStalledReadersOfLargeResults() throws Exception {
        String prefix = "/sparql?seed=" + publishLongLiteral().get(0) + "&query=";
        byte[] request = formatGet(prefix + URLEncoder.encode(selectCopies(30), US_ASCII))
                .getBytes(US_ASCII);
        AtomicInteger readerCount = new AtomicInteger();

        verifyHomepagesDuring(() -> {
            Conditions.waitUntil("150 responses have begun", () -> {
                String statusLine =
                        new String(openConnection(request).getInputStream().readNBytes(12), US_ASCII);
                return statusLine.endsWith("200") && readerCount.incrementAndGet() == 150;
            });
            Conditions.waitUntil(
                    "ASK is answered",
                    () -> node.fetchText(prefix + "ASK%7B%7D", deployment.getToken(VIEWER))
                            .isPresent());
        });
    }

    /** The user asks for 2,000 signatures a second, for 20 s. Only that user may get busy or a partial answer. */
    @Test
    void servesOthersBesideUserWithRsa4096Key() throws Exception {
        PodCredential credential = new PodCredential.Dpop(
                "token", new RSAKeyGenerator(4096).generate().toJSONObject(), PodCredential.MAX_EXPIRY);
        AtomicInteger proofCount = new AtomicInteger();
        List<String> seeds = publishDocuments(2_000, exchange -> {
            try (exchange) {
                boolean hasProof = exchange.getRequestHeaders().containsKey("DPoP");
                proofCount.addAndGet(hasProof ? 1 : 0);
                exchange.sendResponseHeaders(hasProof ? 403 : 401, -1);
            }
        });
        QueryRequest request = QueryRequest.newBuilder("SELECT * { ?s ?p ?o }")
                .setSeeds(seeds)
                .setPodCredential(credential)
                .build();
        LtqClient client = deployment.createClient(VIEWER);

        verifyHomepagesDuring(() -> Threads.runConcurrently(20, index -> {
            Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(index));
            return Deployment.recordQuery(client, VIEWER, request, event -> {});
        }));

        assertThat(proofCount).hasValueGreaterThanOrEqualTo(seeds.size());
    }

    /** Asserts that every homepage is accepted, complete and verified, and that every node stays up. */
    private static void verifyHomepagesDuring(Runnable input) throws Exception {
        List<QueryRecord> homepages = FaultRun.recordScenario(deployment, run -> input.run());
        assertThat(FaultRun.verifyRecords(deployment, homepages).size())
                .as("the accepted homepages")
                .isEqualTo(homepages.size());
        assertThat(deployment.cluster().getNodes()).allMatch(ClusterProcess::isAlive);
    }

    private void openConnections(int count, String request) {
        byte[] bytes = request.getBytes(US_ASCII);
        Threads.runConcurrently(SENDER_COUNT, sender -> {
            IntStream.range(0, count / SENDER_COUNT).forEach(index -> openConnection(bytes));
            return sender;
        });
    }

    /** Sends {@code request} on a new connection, which stays open unless the node closes it. */
    private Socket openConnection(byte[] request) {
        Socket socket = new Socket();
        sockets.add(socket);
        try {
            if (sockets.size() > MAX_SOCKET_COUNT) {
                sockets.remove().close();
            }
            socket.setReceiveBufferSize(4096);
            socket.setSoLinger(true, 0);
            socket.setSoTimeout(30_000);
            socket.connect(new InetSocketAddress(
                    InetAddress.getLoopbackAddress(), node.getUrl().getPort()));
            socket.getOutputStream().write(request);
        } catch (SocketException expected) {
            // The node has closed the connection at one of its limits.
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return socket;
    }

    private static boolean isClosedByNode(Socket socket) {
        try {
            socket.setSoTimeout(1);
            return socket.getInputStream().read() < 0;
        } catch (IOException e) {
            return !(e instanceof SocketTimeoutException);
        }
    }

    private static String formatGet(String target) {
        return "GET " + target + " HTTP/1.1\r\nHost: test\r\n" + formatAuthorization() + "\r\n";
    }

    private static String formatAuthorization() {
        return "Authorization: Bearer " + deployment.getToken(VIEWER) + "\r\n";
    }

    private static String selectCopies(int count) {
        return IntStream.range(0, count)
                .mapToObj("BIND(?o AS ?v%d)"::formatted)
                .collect(Collectors.joining(" ", "SELECT * { ?s ?p ?o ", " }"));
    }

    private static QueryEvent.End readAllTriples(List<String> seeds) {
        return PromiseAssertions.getEnd(runQuery("SELECT * { ?s ?p ?o }", seeds));
    }

    private static QueryRecord runQuery(String sparql, List<String> seeds) {
        LtqClient client = LtqClient.newBuilder(List.of(node.getUrl()))
                .setBusyTimeout(Conditions.TIMEOUT)
                .build()
                .withTokenSupplier(() -> deployment.getToken(VIEWER));
        return Deployment.recordQuery(
                client, VIEWER, QueryRequest.newBuilder(sparql).setSeeds(seeds).build(), event -> {});
    }

    private static List<String> publishLongLiteral() throws IOException {
        return publishCompressed(1, "text/turtle", "<#s> <#p> '" + "a".repeat(1_000_000) + "' .");
    }

    private static List<String> publishCompressed(int count, String contentType, String text) throws IOException {
        ByteArrayOutputStream compressed = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(compressed)) {
            output.write(text.getBytes(US_ASCII));
        }
        byte[] body = compressed.toByteArray();
        return publishDocuments(count, exchange -> {
            try (exchange) {
                exchange.getResponseHeaders().add("Content-Type", contentType);
                exchange.getResponseHeaders().add("Content-Encoding", "gzip");
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
    }

    /** Serves one document from each of {@code count} new pods, and returns the URLs. */
    private static List<String> publishDocuments(int count, HttpHandler handler) {
        return IntStream.range(0, count)
                .mapToObj(index -> getOrigin()
                        + pods.createContext("/" + UUID.randomUUID() + "/document", handler)
                                .getPath())
                .toList();
    }

    private static String getOrigin() {
        return "http://127.0.0.1:" + pods.getAddress().getPort();
    }
}
