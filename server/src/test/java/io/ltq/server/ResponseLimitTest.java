package io.ltq.server;

import static io.ltq.server.ApiClient.selectValues;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryRequest;
import io.ltq.api.RdfTerm;
import io.ltq.server.ApiClient.OpenStream;
import io.ltq.server.TestCluster.TestNode;
import io.ltq.server.http.ConnectionLimiter;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseLimitTest {
    private static final int TERM_BYTES = 1_000_000;
    private static final int TERM_COUNT = 12;
    private static final int READER_COUNT = 10;

    @AutoClose
    private final TestCluster cluster = new TestCluster();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closesStalledReadersOfLargeRowAndKeepsOtherStreams(boolean isForwarded) throws IOException {
        cluster.connectionLimits = new ConnectionLimiter.Limits(100, 8 << 20, TERM_BYTES);
        TestNode node = cluster.startNode();
        cluster.connectionLimits = ConnectionLimiter.Limits.ofProcess();
        TestNode calledNode = isForwarded ? cluster.startNode() : node;
        OpenStream bystander = calledNode
                .client()
                .resumeQuery(node.client().startHeldQuery(null).path());
        StringBuilder query = new StringBuilder("SELECT * { BIND(?text AS ?v0) ");
        for (int index = 1; index < TERM_COUNT; index++) {
            query.append("BIND(?v0 AS ?v").append(index).append(") ");
        }
        ApiClient.Reply reply = node.client()
                .runQuery(QueryRequest.newBuilder(query + "}")
                        .setParameters(Map.of("text", RdfTerm.ofLiteral("a".repeat(TERM_BYTES), null, null)))
                        .setSeeds(List.of(FakePods.ORIGIN + "1")));
        assertThat(reply.getEvents("row"))
                .as("a row beyond the limit, for its only reader")
                .hasSize(1);

        List<Socket> readers = new ArrayList<>();
        for (int index = 0; index < READER_COUNT; index++) {
            readers.add(openStalledReader(calledNode, reply.getHeader("Location")));
        }

        assertThat(readers).filteredOn(ResponseLimitTest::receivesWholeRow).hasSizeBetween(1, 2);
        assertThat(node.client().runQuery(selectValues("2")).getEvents("row")).hasSize(2);
        cluster.pods.releaseHeldDocument();
        assertThat(bystander.awaitEvent("end").path("status").asText()).isEqualTo("complete");
    }

    /** Returns once the node has written the row. */
    private static Socket openStalledReader(TestNode node, String queryPath) throws IOException {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(4096);
        socket.setSoTimeout(30_000);
        socket.connect(new InetSocketAddress(
                InetAddress.getLoopbackAddress(),
                URI.create(node.member().url()).getPort()));
        String request =
                "GET " + queryPath + "/results HTTP/1.1\r\nHost: test\r\nConnection: close\r\nAuthorization: Bearer "
                        + node.client().token() + "\r\n\r\n";
        socket.getOutputStream().write(request.getBytes(US_ASCII));
        assertThat(socket.getInputStream().readNBytes(2_000)).hasSize(2_000);
        return socket;
    }

    private static boolean receivesWholeRow(Socket socket) {
        try (socket) {
            return socket.getInputStream().readAllBytes().length > (TERM_COUNT - 0.5) * TERM_BYTES;
        } catch (IOException reset) {
            return false;
        }
    }
}
