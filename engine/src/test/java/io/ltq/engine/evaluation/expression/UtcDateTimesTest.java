package io.ltq.engine.evaluation.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.RdfTerm;
import io.ltq.engine.rdf.TermEncoding;
import java.util.OptionalLong;
import java.util.Random;
import org.apache.jena.sparql.expr.NodeValue;
import org.apache.jena.sys.JenaSystem;
import org.apache.jena.vocabulary.XSD;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UtcDateTimesTest {
    @BeforeAll
    static void initializeJena() {
        JenaSystem.init();
    }

    @Test
    void agreesWithJenaOnRandomFields() {
        Random random = new Random(1);
        int parsedCount = 0;
        for (int index = 0; index < 10_000; index++) {
            RdfTerm term = createDateTime("%04d-%02d-%02dT%02d:%02d:%02d%sZ"
                    .formatted(
                            random.nextInt(10_000),
                            random.nextInt(14),
                            random.nextInt(33),
                            random.nextInt(26),
                            random.nextInt(61),
                            random.nextInt(62),
                            random.nextBoolean() ? "" : ".%03d".formatted(random.nextInt(1_000))));
            OptionalLong epochMillis = findEpochMillis(term);
            if (epochMillis.isPresent()) {
                parsedCount++;
                NodeValue expected = NodeValue.makeNode(TermEncoding.toNode(term));
                assertThat(epochMillis)
                        .as(term.value())
                        .hasValue(expected.getDateTime().toGregorianCalendar().getTimeInMillis());
            }
        }
        assertThat(parsedCount).isGreaterThan(5_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "2026-01-01T00:00:00",
                "2026-01-01T00:00:00+01:00",
                "2026-01-01T24:00:00Z",
                "2026-02-29T00:00:00Z",
                "2026-01-01 00:00:00Z",
                "2026-01-0:T00:00:00Z",
                "2026-01-01T00:00:00.0001Z",
                ""
            })
    void leavesOtherFormsToJena(String lexicalForm) {
        assertThat(findEpochMillis(createDateTime(lexicalForm))).isEmpty();
    }

    @Test
    void ignoresString() {
        assertThat(findEpochMillis(RdfTerm.ofLiteral("2026-01-01T00:00:00Z", null, null)))
                .isEmpty();
    }

    private static OptionalLong findEpochMillis(RdfTerm term) {
        byte[] bytes = TermEncoding.encodeNode(TermEncoding.toNode(term));
        long epochMillis = UtcDateTimes.findEpochMillis(bytes, 0, bytes.length);
        return epochMillis == UtcDateTimes.NO_TIME ? OptionalLong.empty() : OptionalLong.of(epochMillis);
    }

    private static RdfTerm createDateTime(String lexicalForm) {
        return RdfTerm.ofLiteral(lexicalForm, XSD.dateTime.getURI(), null);
    }
}
