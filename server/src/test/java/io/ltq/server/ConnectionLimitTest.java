package io.ltq.server;

import static io.ltq.server.ApiClient.selectValues;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.cluster.ClusterCertificates;
import io.ltq.server.ApiClient.OpenStream;
import io.ltq.server.TestCluster.TestNode;
import io.ltq.server.http.ConnectionLimiter;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConnectionLimitTest {
    private static final int MAX_CONNECTION_COUNT = 20;
    private static final int BODY_BYTES = 200_000;
    private static final int MAX_BODY_COUNT = 4;
    private static final String POST_HEAD =
            "POST /v1/queries HTTP/1.1\r\nHost: test\r\nContent-Length: " + BODY_BYTES + "\r\n";

    private final TestCluster cluster = new TestCluster();
    private final List<Socket> sockets = new ArrayList<>();

    @BeforeEach
    void setLimits() {
        cluster.connectionLimits =
                new ConnectionLimiter.Limits(MAX_CONNECTION_COUNT, (long) MAX_BODY_COUNT * BODY_BYTES, Long.MAX_VALUE);
    }

    @AfterEach
    void closeAll() throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        cluster.close();
    }

    @Test
    void rejectsABadTokenBeforeTheBodyArrivesAndKeepsTheConnectionUsable() throws IOException {
        Socket socket = sendText(getPort(cluster.startNode()), POST_HEAD + "Authorization: Bearer bad\r\n\r\n");
        BufferedReader reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
        assertThat(reader.readLine()).startsWith("HTTP/1.1 401");

        socket.getOutputStream()
                .write((" ".repeat(BODY_BYTES) + "GET /missing HTTP/1.1\r\nHost: test\r\n\r\n").getBytes(US_ASCII));

        assertThat(reader.lines().filter(line -> line.startsWith("HTTP/")).findFirst())
                .contains("HTTP/1.1 404 Not Found");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "GET /sparql?query=", POST_HEAD + "\r\n{", "GET /missing HTTP/1.1\r\nHost: a\r\n\r\n"})
    void closesTheOldestWaitingConnectionsAndKeepsARunningStream(String sentText) throws IOException {
        TestNode node = cluster.startNode();
        OpenStream stream = node.client().startHeldQuery(null);

        for (int index = 0; index < 10 * MAX_CONNECTION_COUNT; index++) {
            Socket socket = sendText(getPort(node), sentText);
            // A connection with a whole request waits for its client only from the response on.
            if (sentText.endsWith("\r\n\r\n")) {
                assertThat(socket.getInputStream().read()).isEqualTo('H');
            }
        }

        await().until(() -> countOpenSockets() < MAX_CONNECTION_COUNT);
        assertThat(isOpen(sockets.get(0))).isFalse();
        // The event loops register a burst in any order, so only a connection after it is certainly the newest.
        List<Socket> olderSockets =
                sockets.stream().filter(ConnectionLimitTest::isOpen).toList();
        Socket newest = sendText(getPort(node), sentText);
        await().until(() -> !olderSockets.stream().allMatch(ConnectionLimitTest::isOpen));
        assertThat(isOpen(newest)).isTrue();
        assertServesQueries(node, stream);
    }

    @Test
    void keepsARunningStreamThroughABurstOfWholeRequests() throws IOException {
        TestNode node = cluster.startNode();
        OpenStream stream = node.client().startHeldQuery(null);

        for (int index = 0; index < 10 * MAX_CONNECTION_COUNT; index++) {
            sendText(getPort(node), "GET /missing HTTP/1.1\r\nHost: a\r\n\r\n");
        }

        await().until(() -> countOpenSockets() < MAX_CONNECTION_COUNT);
        assertServesQueries(node, stream);
    }

    @Test
    void closesIncompleteBodiesBeyondTheBudgetAndKeepsARunningStream() throws IOException {
        TestNode node = cluster.startNode();
        OpenStream stream = node.client().startHeldQuery(null);

        for (int index = 0; index < 3 * MAX_BODY_COUNT; index++) {
            sendText(getPort(node), POST_HEAD + "\r\n" + " ".repeat(BODY_BYTES - 1));
        }

        await().until(() -> countOpenSockets() <= MAX_BODY_COUNT);
        assertServesQueries(node, stream);
    }

    @Test
    void releasesTheBytesOfEachAnsweredRequest() {
        ApiClient client = cluster.startNode().client();

        for (int index = 0; index < 3 * MAX_BODY_COUNT; index++) {
            assertThat(client.send("POST", "/v1/queries", " ".repeat(BODY_BYTES))
                            .status())
                    .isEqualTo(400);
        }
    }

    @Test
    void acceptsAQueryWhileStreamsHoldEveryConnection() throws IOException {
        TestNode node = cluster.startNode();
        String resume = "GET " + node.client().startHeldQuery(null).path()
                + "/results HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer "
                + node.client().token() + "\r\n\r\n";

        for (int index = 0; index < 2 * MAX_CONNECTION_COUNT; index++) {
            assertThat(sendText(getPort(node), resume).getInputStream().read()).isEqualTo('H');
        }

        await().until(() -> countOpenSockets() <= MAX_CONNECTION_COUNT);
        assertThat(node.client().runQuery(selectValues("2")).getEvents("row")).hasSize(2);
    }

    @Test
    void countsConnectionsThatNeverBeginTheTlsHandshake(@TempDir Path directory) throws IOException {
        TestNode node = cluster.startNode(ClusterCertificates.generate(directory));

        for (int index = 0; index < 2 * MAX_CONNECTION_COUNT; index++) {
            sendText(node.member().forwardPort(), "");
        }

        await().until(() -> countOpenSockets() == MAX_CONNECTION_COUNT);
    }

    private void assertServesQueries(TestNode node, OpenStream runningStream) {
        assertThat(node.client().runQuery(selectValues("2")).getEvents("row")).hasSize(2);
        cluster.pods.releaseHeldDocument();
        assertThat(runningStream.awaitEvent("end").path("status").asText()).isEqualTo("complete");
    }

    private static int getPort(TestNode node) {
        return URI.create(node.member().url()).getPort();
    }

    private Socket sendText(int port, String text) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
        sockets.add(socket);
        socket.setSoTimeout(30_000);
        socket.getOutputStream().write(text.getBytes(US_ASCII));
        return socket;
    }

    private long countOpenSockets() {
        return sockets.stream().filter(ConnectionLimitTest::isOpen).count();
    }

    private static boolean isOpen(Socket socket) {
        try {
            socket.setSoTimeout(1);
            socket.getInputStream().readAllBytes();
            return false;
        } catch (SocketTimeoutException timeout) {
            return true;
        } catch (IOException reset) {
            return false;
        }
    }
}
