package io.ltq.engine.performance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.sun.management.OperatingSystemMXBean;
import io.ltq.api.Access;
import io.ltq.api.QueryRequest;
import io.ltq.engine.execution.Caller;
import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.rdf.TripleBlockWriter;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.SimulatedScheduler;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.commons.codec.digest.DigestUtils;

/**
 * Measures the process's CPU time per document by syntax and size, from a received body to the query's rows: copying,
 * hashing, the owner's projection, the executor and the collector. It includes no network. Every document is new to the
 * caches, and the query uses one of an item's five triples. The argument is the seconds for each variant.
 */
public final class FormatBenchmark implements DocumentFetcher {
    private static final String ORIGIN = "https://pods.test/";
    private static final String VOCABULARY = "https://vocabulary.example/ns#";
    private static final String XSD = "http://www.w3.org/2001/XMLSchema#";
    private static final String TEXT = "walked along the river to the old market after the morning rain";
    private static final int BYTES_PER_QUERY = 20 << 20;
    private static final int MAX_DOCUMENTS_PER_QUERY = 2_000;
    private static final int RESPONSES_PER_MILLISECOND = 10;
    private static final String TERMS =
            ("'v': '%s', 'name': 'v:name', 'text': 'v:text', 'likes': 'v:likes', 'Note': 'v:Note',"
                            + "'author': {'@id': 'v:author', '@type': '@id'}, 'created': {'@id': 'v:created', '@type': '%sdateTime'}")
                    .formatted(VOCABULARY, XSD);
    private static final byte[] REMOTE_CONTEXT = toJson(IntStream.range(0, 2_500)
            .mapToObj(index -> "'term%d': {'@id': 'v:term%d'},\n".formatted(index, index))
            .collect(joining("", "{'@context': {", TERMS + "}}")));

    private record Variant(String name, String contentType, byte[] body) {}

    private final SimulatedScheduler scheduler = new SimulatedScheduler();
    private final TripleBlockWriter blockWriter = new TripleBlockWriter();
    private final QueryEngine engine =
            new QueryEngine(EngineConfig.DEFAULT, this, scheduler, () -> scheduler, scheduler);
    private final Variant variant;
    private final int documentCount;
    private final byte[] seedBody;
    private int queryCount;

    private FormatBenchmark(Variant variant) {
        this.variant = variant;
        documentCount = Math.min(MAX_DOCUMENTS_PER_QUERY, BYTES_PER_QUERY / variant.body().length);
        seedBody = IntStream.range(0, documentCount)
                .mapToObj(index -> "<" + index + "#it>")
                .collect(joining(",", "<> <" + VOCABULARY + "member> ", "."))
                .getBytes(UTF_8);
    }

    public static void main(String[] arguments) {
        long durationNanos = TimeUnit.SECONDS.toNanos(Long.parseLong(arguments[0]));
        List<Variant> variants = List.of(
                createTurtle(1),
                createTurtle(20),
                createTurtle(60),
                createTurtle(70),
                createTurtle(500),
                createTurtle(600),
                createJsonLd(1, false),
                createJsonLd(20, false),
                createJsonLd(1, true),
                createJsonLd(20, true));
        variants.forEach(variant -> new FormatBenchmark(variant).measureMicros(durationNanos));
        for (Variant variant : variants) {
            System.out.printf(
                    "%s: %.1f us per document%n",
                    variant.name(), new FormatBenchmark(variant).measureMicros(durationNanos));
        }
    }

    @Override
    public FetchSession openSession(FetchContext context, FetchListener listener) {
        return new FetchSession() {
            private int requestCount;

            @Override
            public void requestDocument(int requestId, String url, FetchPriority priority) {
                long delayMillis = 1L + requestCount++ / RESPONSES_PER_MILLISECOND;
                scheduler.schedule(
                        () -> listener.onResult(requestId, createResult(context, url)),
                        delayMillis,
                        TimeUnit.MILLISECONDS);
            }

            @Override
            public void flushRequests() {}

            @Override
            public long getFaultDelayNanos() {
                return 0;
            }

            @Override
            public void close() {}
        };
    }

    private double measureMicros(long durationNanos) {
        OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long startCpuNanos = system.getProcessCpuTime();
        for (long startNanos = System.nanoTime(); System.nanoTime() - startNanos < durationNanos; ) {
            runQuery();
        }
        return (system.getProcessCpuTime() - startCpuNanos) / 1e3 / queryCount / documentCount;
    }

    private void runQuery() {
        QueryRequest request = QueryRequest.newBuilder(
                        "PREFIX : <%s> SELECT ?name { <%s%d/seed> :member ?it . ?it :name ?name OPTIONAL { ?it :pinned/:created ?time } }"
                                .formatted(VOCABULARY, ORIGIN, queryCount++))
                .build();
        CompletableFuture<QueryHandle> query = engine.startQuery(
                engine.prepareQuery(request), "query", Caller.ANONYMOUS, new SimulatedLog(scheduler, List.of()));
        scheduler.runUntil(() -> query.isDone() && query.join().getStopFuture().isDone());
        if (query.join().getRowCount() != documentCount) {
            throw new IllegalStateException(
                    variant.name() + " ended with " + query.join().getTerminalEvent());
        }
    }

    private FetchResult createResult(FetchContext context, String url) {
        boolean isContext = url.startsWith(ORIGIN + "context");
        boolean isSeed = url.endsWith("/seed");
        byte[] body = (isContext ? REMOTE_CONTEXT : isSeed ? seedBody : variant.body()).clone();
        FetchResult.Fetched document = new FetchResult.Fetched(
                body,
                isSeed ? "text/turtle" : variant.contentType(),
                DigestUtils.sha256(body),
                Access.ANONYMOUS,
                0,
                0,
                0);
        return isContext ? document : document.projectTriples(url, context.predicates(), blockWriter);
    }

    private static Variant createTurtle(int kilobytes) {
        String text = repeatItems(
                "@prefix : <%s>.\n@prefix xsd: <%s>.\n<#it> :name \"Name\".\n".formatted(VOCABULARY, XSD),
                index ->
                        "<#item%d> a :Note;\n  :author <../profile#me>;\n  :created \"%s\"^^xsd:dateTime;\n  :likes %d;\n  :text \"%s\".\n"
                                .formatted(index, formatTime(index), index, TEXT),
                kilobytes);
        return new Variant("Turtle, " + kilobytes + " KB", "text/turtle", text.getBytes(UTF_8));
    }

    private static Variant createJsonLd(int kilobytes, boolean hasRemoteContext) {
        String context = hasRemoteContext ? "'" + ORIGIN + "context'" : "{" + TERMS + "}";
        String text = repeatItems(
                "{'@context': " + context + ",\n'@graph': [{'@id': '#it', 'name': 'Name'}",
                index ->
                        ",\n{'@id': '#item%d', '@type': 'Note', 'author': '../profile#me', 'created': '%s', 'likes': %d, 'text': '%s'}"
                                .formatted(index, formatTime(index), index, TEXT),
                kilobytes);
        String name = "JSON-LD, " + kilobytes + " KB" + (hasRemoteContext ? ", remote context" : "");
        return new Variant(name, "application/ld+json", toJson(text + "]}"));
    }

    private static String repeatItems(String head, IntFunction<String> item, int kilobytes) {
        StringBuilder text = new StringBuilder(head);
        for (int index = 0; text.length() < 1_000 * kilobytes; index++) {
            text.append(item.apply(index));
        }
        return text.toString();
    }

    private static String formatTime(int index) {
        return "2026-09-04T%02d:%02d:%02dZ".formatted(index / 3_600, index / 60 % 60, index % 60);
    }

    private static byte[] toJson(String singleQuoted) {
        return singleQuoted.replace('\'', '"').getBytes(UTF_8);
    }
}
