package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.apache.jena.graph.NodeFactory;
import org.junit.jupiter.api.Test;

class TermDictionaryTest {
    private final TermDictionary dictionary = new TermDictionary();

    @Test
    void keepsOneIdPerIriInAnyOrderOfUrlsAndFragments() {
        Random random = new Random(1);
        Map<String, Integer> termsByIri = new HashMap<>();
        for (int count = 0; count < 20_000; count++) {
            String iri = generateIri(random);
            byte[] bytes = iri.getBytes(UTF_8);
            assertThat(dictionary.findEncoded(bytes, 0, bytes.length))
                    .isEqualTo(termsByIri.getOrDefault(iri, TermDictionary.NONE));
            int term = dictionary.internIri(iri);
            assertThat(termsByIri.computeIfAbsent(iri, unused -> term)).isEqualTo(term);

            String url = iri.indexOf('#', 1) < 0 ? iri : iri.substring(0, iri.indexOf('#', 1));
            int urlTerm = dictionary.removeFragment(term);
            assertThat(termsByIri.computeIfAbsent(url, unused -> urlTerm)).isEqualTo(urlTerm);
        }
        assertThat(dictionary.getSize()).isEqualTo(termsByIri.size());
        termsByIri.forEach(
                (iri, term) -> assertThat(dictionary.decodeTerm(term).value()).isEqualTo(iri));
    }

    @Test
    void removesNothingFromLiteral() {
        int literal = dictionary.internNode(NodeFactory.createLiteralString("a#b"));

        assertThat(dictionary.removeFragment(literal)).isEqualTo(literal);
        assertThat(dictionary.getSize()).isOne();
    }

    /** Some are empty, and some longer than a chunk. */
    private static String generateIri(Random random) {
        String url = switch (random.nextInt(200)) {
            case 0 -> "";
            case 1 -> "x".repeat(StringLocations.MAX_OFFSET + random.nextInt(-2, 3));
            default -> "https://pods.test/" + random.nextInt(5_000);
        };
        return url + new String[] {"", "#", "#a", "#b", "#a#b"}[random.nextInt(5)];
    }
}
