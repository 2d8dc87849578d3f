package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.jena.graph.Graph;
import org.apache.jena.riot.RiotException;
import org.junit.jupiter.api.Test;

/** Compares the JSON-LD parser with Titanium on seeded random documents. */
class JsonLdFuzzTest {
    private static final ObjectReader JSON = new JsonMapper().reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

    @Test
    void agreesWithTitanium() {
        AtomicInteger tripleCount = new AtomicInteger();
        int seedCount = Fuzzing.runSeeds(1_500, (random, seed) -> {
            JsonLdGenerator generator = new JsonLdGenerator(random);
            String json = generator.generateDocument();
            Map<String, String> remoteContexts = generator.getRemoteContexts();
            JsonLdContexts contexts = ParsedGraph.createContexts(remoteContexts::get);
            // The second document finds the first one's compiled contexts.
            for (String url : new String[] {ParsedGraph.BASE, "https://pod.example/other/document"}) {
                ParsedGraph parsed = ParsedGraph.parseSource(
                        new SourceDocument(url, "application/ld+json", json.getBytes(UTF_8)), contexts);
                String description = seed + "\n" + json + "\n" + remoteContexts;
                Graph expected;
                try {
                    expected = JsonLdTest.parseWithTitanium(url, json, remoteContexts::get);
                } catch (RiotException e) {
                    // No triple has an index, so the engine does not compare them.
                    if (!e.getMessage().contains("CONFLICTING_INDEXES")) {
                        assertThat(parsed.result())
                                .as("%s\n%s", e, description)
                                .isInstanceOf(ParseResult.Malformed.class);
                    }
                    return;
                }
                parsed.assertIsomorphicTo(expected, description);
                tripleCount.addAndGet(expected.size());
            }
        });
        assertThat(tripleCount).hasValueGreaterThan(10 * seedCount);
    }

    @Test
    void acceptsMutatedDocumentsOnlyIfTheyAreJson() {
        Fuzzing.runSeeds(4_000, (random, seed) -> {
            JsonLdGenerator generator = new JsonLdGenerator(random);
            byte[] body = Fuzzing.mutateBytes(generator.generateDocument().getBytes(UTF_8), random);
            ParseResult result = ParsedGraph.parseSource(
                            new SourceDocument(ParsedGraph.BASE, "application/ld+json", body),
                            ParsedGraph.createContexts(generator.getRemoteContexts()::get))
                    .result();
            if (result instanceof ParseResult.Malformed error) {
                assertThat(error.detail()).as(seed).containsPattern("^line \\d+, column \\d+: ");
            } else {
                assertThat(isJson(body)).as(seed).isTrue();
            }
        });
    }

    private static boolean isJson(byte[] body) {
        try {
            return JSON.readTree(body).isContainerNode();
        } catch (IOException e) {
            return false;
        }
    }
}
