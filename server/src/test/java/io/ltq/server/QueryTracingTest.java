package io.ltq.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.ltq.server.ApiClient.OpenStream;
import io.ltq.server.ApiClient.Reply;
import io.ltq.server.TestCluster.TestNode;
import io.ltq.server.directory.QueryTracer;
import io.opentelemetry.proto.collector.trace.v1.ExportTraceServiceRequest;
import io.opentelemetry.proto.common.v1.KeyValue;
import io.opentelemetry.proto.trace.v1.Span;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The spans that a mock OTLP collector receives. */
class QueryTracingTest {
    private static final String TRACE_ID = "0af7651916cd43dd8448eb211c80319c";
    private static final String PARENT_ID = "b7ad6b7169203331";
    private static final String TRACE_PARENT = "00-" + TRACE_ID + "-" + PARENT_ID + "-01";

    private final TestCluster cluster = new TestCluster();
    private final NodeOptions options = new NodeOptions();
    private final List<ExportTraceServiceRequest> exports = new CopyOnWriteArrayList<>();
    private HttpServer collector;
    private QueryTracer tracer;
    private TestNode executor;
    private TestNode peer;

    @BeforeEach
    void startCluster() throws IOException {
        collector = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        collector.createContext("/v1/traces", exchange -> {
            exports.add(ExportTraceServiceRequest.parseFrom(exchange.getRequestBody()));
            exchange.sendResponseHeaders(200, -1);
            exchange.close();
        });
        collector.start();
        options.otlpEndpoint = "http://127.0.0.1:" + collector.getAddress().getPort();
        tracer = options.createTracer("node-7");
        executor = cluster.startNode();
        peer = cluster.startNode();
        executor.service().setTracer(tracer);
        peer.service().setTracer(tracer);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
        tracer.close();
        collector.stop(0);
    }

    @Test
    void exportsCriticalPathUnderTheCallersSpanWithoutRowsTokensOrUrls() {
        String token = cluster.issuer.mintToken("alice");
        ApiClient client = executor.client().withToken(token);
        OpenStream stream = client.startQuery(ApiClient.selectValues("3", "held"), "traceparent", TRACE_PARENT);
        stream.awaitEvent("row");
        cluster.pods.releaseHeldDocument();
        stream.awaitEvent("end");
        assertThat(peer.client()
                        .withToken(token)
                        .get(stream.path() + "/results")
                        .status())
                .isEqualTo(200);

        List<Span> spans = flushSpans();

        Span query = findSpan(spans, "query");
        assertThat(formatId(query.getParentSpanId().toByteArray())).isEqualTo(PARENT_ID);
        assertThat(getAttributes(query))
                .containsEntry(
                        "ltq.query_id",
                        stream.getQueryId().substring(0, stream.getQueryId().length() / 3))
                .containsEntry("ltq.cause", "submission")
                .containsEntry("ltq.outcome", "complete")
                .containsEntry("ltq.documents_read", "2");
        Span endPath = findSpan(spans, "end_path");
        assertThat(endPath.getParentSpanId()).isEqualTo(query.getSpanId());
        assertThat(spans.stream()
                        .filter(span -> span.getParentSpanId().equals(endPath.getSpanId()))
                        .mapToLong(QueryTracingTest::getDurationNanos)
                        .sum())
                .isPositive()
                .isEqualTo(getDurationNanos(endPath))
                .isLessThanOrEqualTo(getDurationNanos(query));
        assertThat(spans)
                .allMatch(span -> formatId(span.getTraceId().toByteArray()).equals(TRACE_ID))
                .extracting(Span::getName)
                .isSubsetOf("query", "end_path", "last_row_path", "engine", "permit", "pod");
        assertThat(exports)
                .allSatisfy(export -> assertThat(export.toByteString().toString(ISO_8859_1))
                        .contains("node-7")
                        .doesNotContain(token, "alice", FakePods.ORIGIN, "held", "value", stream.getQueryId()));
    }

    @Test
    void exportsTakeoverUnderTheSpanOfItsResume() {
        OpenStream stream = executor.client().startHeldQuery(null);
        cluster.members.remove(executor.member());
        CompletableFuture<Reply> resume = CompletableFuture.supplyAsync(
                () -> peer.client().get(stream.path() + "/results?offset=3", "traceparent", TRACE_PARENT));
        await().until(() -> cluster.getClaimCount(stream.getQueryId()) > 0);
        cluster.pods.releaseHeldDocument();
        assertThat(resume.join().status()).isEqualTo(200);

        assertThat(flushSpans())
                .filteredOn(span -> span.getName().equals("query"))
                .extracting(span -> getAttributes(span).get("ltq.cause") + " "
                        + getAttributes(span).get("ltq.outcome") + " "
                        + formatId(span.getParentSpanId().toByteArray()))
                .containsExactlyInAnyOrder("submission abandoned ", "takeover complete " + PARENT_ID);
    }

    @Test
    void exportsNothingOfAnUnsampledTrace() {
        executor.client().runQuery(ApiClient.selectValues("1"), "traceparent", TRACE_PARENT.replace("-01", "-00"));

        assertThat(flushSpans()).isEmpty();
    }

    @Test
    void needsAUrlAndHasNoTracerWithoutOne() {
        options.otlpEndpoint = "localhost:4318";
        assertThatIllegalArgumentException()
                .isThrownBy(() -> options.createTracer("node-7"))
                .withMessageContaining("--otlp-endpoint");
        assertThat(new NodeOptions().createTracer("node-7")).isNull();
    }

    /** Closing the tracer sends the spans that it has queued. */
    private List<Span> flushSpans() {
        await().until(() -> executor.localQueries().listRunningQueries().isEmpty()
                && peer.localQueries().listRunningQueries().isEmpty());
        cluster.close();
        tracer.close();
        return exports.stream()
                .flatMap(export -> export.getResourceSpansList().stream())
                .flatMap(resource -> resource.getScopeSpansList().stream())
                .flatMap(scope -> scope.getSpansList().stream())
                .toList();
    }

    private static Span findSpan(List<Span> spans, String name) {
        List<Span> matches =
                spans.stream().filter(span -> span.getName().equals(name)).toList();
        assertThat(matches).as(name).hasSize(1);
        return matches.get(0);
    }

    private static Map<String, String> getAttributes(Span span) {
        return span.getAttributesList().stream()
                .collect(Collectors.toMap(
                        KeyValue::getKey,
                        attribute -> attribute.getValue().hasIntValue()
                                ? Long.toString(attribute.getValue().getIntValue())
                                : attribute.getValue().getStringValue()));
    }

    private static long getDurationNanos(Span span) {
        return span.getEndTimeUnixNano() - span.getStartTimeUnixNano();
    }

    private static String formatId(byte[] id) {
        return HexFormat.of().formatHex(id);
    }
}
