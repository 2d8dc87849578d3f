package io.ltq.engine.performance;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.rdf.SourceDocument;
import io.ltq.engine.rdf.TripleBlockWriter;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Measures an owner's cost of turning one homepage's documents, in random order, into blocks of triples. */
public final class ProjectionBenchmark {
    private static final int PASS_COUNT = 300;
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final PredicateSet PREDICATES = PredicateSet.of(Stream.concat(
                    Stream.of("city", "followList", "follows", "post", "mentions", "text", "like", "likedBy", "comment")
                            .map(name -> "https://social.example/ns#" + name),
                    Stream.of("http://purl.org/dc/terms/created", "http://xmlns.com/foaf/0.1/name"))
            .map(iri -> iri.getBytes(UTF_8))
            .toList());

    private ProjectionBenchmark() {}

    public static void main(String[] arguments) {
        List<SourceDocument> documents = WorldDocuments.renderHomepage();
        Collections.shuffle(documents, new Random(1));
        // Copies lie in the order of their use, like bodies that have just been received.
        documents.replaceAll(document -> new SourceDocument(
                String.valueOf(document.url().toCharArray()),
                document.contentType(),
                document.body().clone()));
        TripleBlockWriter writer = new TripleBlockWriter();
        long[] passNanos = new long[PASS_COUNT];
        long blockBytes = 0;
        for (int pass = 0; pass < PASS_COUNT; pass++) {
            long startNanos = THREADS.getCurrentThreadCpuTime();
            for (SourceDocument document : documents) {
                byte[] block = writer.writeBlock(document, PREDICATES);
                blockBytes += block == null ? 0 : block.length;
            }
            passNanos[pass] = THREADS.getCurrentThreadCpuTime() - startNanos;
        }
        Arrays.sort(passNanos);
        System.out.printf(
                "median pass: %d ns and %d bytes of triples per document%n",
                passNanos[PASS_COUNT / 2] / documents.size(), blockBytes / PASS_COUNT / documents.size());
    }
}
