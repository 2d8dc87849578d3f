package io.ltq.bench.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.RdfTerm;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.apache.jena.vocabulary.XSD;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Rows are written as {@code variable=term} pairs, joined by commas within a row and by spaces between rows. A string
 * starts with {@code $} and has underscores for spaces.
 */
class RowComparisonTest {
    private static final Map<String, String> DOCUMENTS = Map.of(
            "one", "<a> :score 3 . <b> :score 2 . _:x :tag 1, 2 .",
            "two", "<a> :score 3 . <c> :score 2 . <d> :score 1 . _:x :tag 3 .");

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            SELECT ?n { ?s :score ?n }; n=2 n=1 n=3 n=2; n=2 n=1 n=3 n=3
            SELECT ?s { ?s :score ?n } ORDER BY DESC(?n); s=a s=c s=b s=d; s=c s=a s=b s=d
            SELECT ?s { ?s :score ?n } ORDER BY DESC(?n) LIMIT 2; s=a s=c; s=b s=c
            SELECT * { ?s :score ?n } ORDER BY (-?n) LIMIT 2; s=a,n=3 s=b,n=2; s=a,n=3 s=d,n=1
            SELECT ?s { ?s :score ?n } ORDER BY ?n OFFSET 2; s=b s=a; s=d s=a
            SELECT ?s { ?s :score ?n } LIMIT 2; s=d s=b; s=d s=d
            SELECT DISTINCT ?n { ?s :score ?n } ORDER BY DESC(?s); n=1 n=2 n=3; n=1 n=2 n=2 n=3
            SELECT ?n { ?s :score ?n } GROUP BY ?n ORDER BY DESC(COUNT(*)) ?n; n=2 n=1 n=3; n=2 n=3 n=1
            SELECT (COUNT(*) AS ?c) { ?s :score ?n } GROUP BY ?n ORDER BY ?c; c=1 c=1 c=2; c=1 c=2 c=1
            SELECT * { { SELECT ?s { ?s :score ?n } ORDER BY ?n LIMIT 1 } }; s=d; s=a
            SELECT * { ?b :tag ?n }; b=_p,n=1 b=_p,n=2 b=_q,n=3; b=_p,n=1 b=_p,n=2 b=_p,n=3
            SELECT * { ?b :tag ?n } ORDER BY ?b; b=_q,n=3 b=_p,n=1 b=_p,n=2; b=_q,n=3 b=_q,n=1 b=_p,n=2
            SELECT (GROUP_CONCAT(?n) AS ?c) { ?s :score ?n }; c=$2_3_1_2; c=$2_3_1_1
            SELECT (GROUP_CONCAT(?n) AS ?c) { ?s :score ?n }; c=$3_2_2_1; c=$32_2__1
            SELECT (GROUP_CONCAT(DISTINCT ?n) AS ?c) { ?s :score ?n }; c=$3_1_2; c=$3_1_2_2
            SELECT * { { SELECT (GROUP_CONCAT(?n) AS ?c) { ?b :tag ?n } GROUP BY ?b } }; c=$2_1 c=$3; c=$3_1 c=$2
            SELECT (GROUP_CONCAT(?n) AS ?c) (MIN(?n) AS ?m) { ?b :tag ?n } GROUP BY ?b; c=$2_1,m=1 c=$3,m=3; c=$2_1,m=3 c=$3,m=1
            SELECT (GROUP_CONCAT(?t) AS ?c) { VALUES ?t { "a" "a b" "b c" } }; c=$a_b_c_a_b; c=$a_c_b_a_b
            'SELECT (GROUP_CONCAT(?t; SEPARATOR="") AS ?c) { VALUES ?t { "" "ab" "c" } }'; c=$cab; c=$cba
            SELECT (GROUP_CONCAT(?n) AS ?c) { ?s :none ?n }; c=$; c=$1
            SELECT ?g { GRAPH ?g { <a> :score 3 } }; g=one g=two; g=one
            CONSTRUCT { ?s <p> 7 } { ?s :score 1 . ?t :score 2 }; subject=d,predicate=p,object=7; ''
            ASK { <a> :score 3 }; -; ''
            ASK { <a> :score 4 }; ''; -
            """)
    void acceptsValidRowsAndRejectsInvalidRows(String sparql, String validRows, String invalidRows) {
        assertThat(findDifference(sparql, validRows)).isEmpty();
        assertThat(findDifference(sparql, invalidRows)).isPresent();
    }

    private static Optional<String> findDifference(String sparql, String rows) {
        ReferenceAnswer expected = ReferenceAnswer.evaluateQuery(
                TestDocuments.parseQuery(sparql),
                TestDocuments.parseDocuments(DOCUMENTS).buildDataset());
        return RowComparison.findDifference(
                expected,
                rows.isEmpty()
                        ? List.of()
                        : Arrays.stream(rows.split(" "))
                                .map(RowComparisonTest::parseRow)
                                .toList());
    }

    private static Map<String, RdfTerm> parseRow(String row) {
        return Arrays.stream(row.split(","))
                .map(binding -> binding.split("="))
                .filter(pair -> pair.length == 2)
                .collect(Collectors.toMap(pair -> pair[0], pair -> parseTerm(pair[1])));
    }

    private static RdfTerm parseTerm(String text) {
        if (text.startsWith("$")) {
            return RdfTerm.ofLiteral(text.substring(1).replace('_', ' '), null, null);
        } else if (Character.isDigit(text.charAt(0))) {
            return RdfTerm.ofLiteral(text, XSD.integer.getURI(), null);
        }
        return text.startsWith("_") ? RdfTerm.ofBlankNode(text) : RdfTerm.ofIri(TestDocuments.BASE + text);
    }
}
