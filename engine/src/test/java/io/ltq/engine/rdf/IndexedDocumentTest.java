package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.execution.EngineConfig;
import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.junit.jupiter.api.Test;

class IndexedDocumentTest {
    private static SourceDocument generateDocument() {
        Random random = new Random(1);
        String text = Stream.generate(() -> "<urn:t:%d> <urn:t:%d> <urn:t:%d>."
                        .formatted(random.nextInt(8), random.nextInt(4), random.nextInt(8)))
                .distinct()
                .limit(120)
                .collect(Collectors.joining());
        return new SourceDocument(ParsedGraph.BASE, "text/turtle", text.getBytes(UTF_8));
    }

    @Test
    void findsSameTriplesAsScanForEveryPattern() {
        IndexedDocument document = new IndexedDocument(generateDocument(), JsonLdContexts.EMPTY);
        Graph expected = ParsedGraph.parseSource(generateDocument(), JsonLdContexts.EMPTY)
                .graph();
        TermDictionary dictionary = new TermDictionary();
        List<Node> nodes = new ArrayList<>(List.of(Node.ANY));
        for (int index = 0; index < 9; index++) {
            nodes.add(dictionary.decodeNode(dictionary.internIri("urn:t:" + index)));
        }
        for (int pattern = 0; pattern < 1_000; pattern++) {
            List<Triple> found = new ArrayList<>();
            TripleCursor cursor = document.findTriples(pattern / 100, pattern / 10 % 10, pattern % 10, dictionary);
            while (cursor.moveNext()) {
                found.add(Triple.create(
                        nodes.get(cursor.getSubject()),
                        nodes.get(cursor.getPredicate()),
                        nodes.get(cursor.getObject())));
            }
            assertThat(found)
                    .containsExactlyInAnyOrderElementsOf(expected.find(
                                    nodes.get(pattern / 100), nodes.get(pattern / 10 % 10), nodes.get(pattern % 10))
                            .toList());
        }
    }

    @Test
    void dividesItsSizeAmongHoldersAndCancelsIndexingWithoutAny() {
        List<Runnable> tasks = new ArrayList<>();
        DocumentIndexCache cache = new DocumentIndexCache(1 << 20, tasks::add, System::nanoTime);
        SourceDocument source = generateDocument();
        DocumentIndexCache.SharedIndex first = cache.acquireIndex(source, new byte[32], null, JsonLdContexts.EMPTY);
        DocumentIndexCache.SharedIndex second = cache.acquireIndex(source, new byte[32], null, JsonLdContexts.EMPTY);
        assertThat(tasks).hasSize(1);
        assertThat(first.getBytesPerHolder()).isEqualTo(source.body().length / 2);

        first.releaseIndex();
        assertThat(second.getBytesPerHolder()).isEqualTo(source.body().length);
        assertThat(second.getFuture()).isNotDone();

        second.releaseIndex();
        assertThat(second.getFuture()).isCancelled();
    }

    @Test
    void sharesIndexOnlyWithinOneScope() {
        DocumentIndexCache cache = new DocumentIndexCache(1 << 20, Runnable::run, System::nanoTime);
        Function<String, IndexedDocument> index = user -> getIndex(cache, user);
        assertThat(index.apply(null)).isSameAs(index.apply(null)).isNotSameAs(index.apply("alice"));
        assertThat(index.apply("alice")).isNotSameAs(index.apply("bob"));
    }

    @Test
    void expiresAnIndexFiveMinutesAfterItsLastUse() {
        AtomicLong nanos = new AtomicLong();
        DocumentIndexCache cache = new DocumentIndexCache(1 << 20, Runnable::run, nanos::get);
        IndexedDocument first = getIndex(cache, "alice");
        for (int useCount = 0; useCount < 2; useCount++) {
            nanos.addAndGet(Duration.ofMinutes(4).toNanos());
            assertThat(getIndex(cache, "alice")).isSameAs(first);
        }

        nanos.addAndGet(Duration.ofMinutes(5).toNanos());
        assertThat(getIndex(cache, "alice")).isNotSameAs(first);
    }

    @Test
    void keepsNoIndexWithACacheLimitOfZero() {
        long maxBytes = EngineConfig.DEFAULT.limitIndexCache(0).documentIndexCacheBytes();
        DocumentIndexCache cache = new DocumentIndexCache(maxBytes, Runnable::run, System::nanoTime);
        assertThat(getIndex(cache, null)).isNotSameAs(getIndex(cache, null));
    }

    private static IndexedDocument getIndex(DocumentIndexCache cache, String user) {
        DocumentIndexCache.SharedIndex shared =
                cache.acquireIndex(generateDocument(), new byte[32], user, JsonLdContexts.EMPTY);
        shared.releaseIndex();
        return shared.getFuture().join();
    }
}
