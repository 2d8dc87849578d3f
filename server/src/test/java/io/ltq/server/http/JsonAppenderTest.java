package io.ltq.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Json;
import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import io.vertx.core.buffer.Buffer;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class JsonAppenderTest {
    private final List<Long> chargedSizes = new ArrayList<>();

    static Stream<Object> listLargeValues() {
        // Seven characters, so that a slice ends at each of them.
        String text = "a\"\\\né😀".repeat(200_000);
        Map<String, RdfTerm> bindings = Map.of("a", RdfTerm.ofLiteral(text, null, "en"), "b", RdfTerm.ofIri("urn:b"));
        return Stream.of(
                new QueryEvent.Row(1, 0, bindings),
                Map.of("a", RdfTerm.ofLiteral("", text, null)),
                new QueryEvent.Preview(Collections.nCopies(50_000, Map.of("a", RdfTerm.ofIri("urn:a")))));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("listLargeValues")
    void encodesLargeValueInBoundedParts(Object value) {
        JsonAppender appender = new JsonAppender(this::chargeObjects);
        Buffer body = Buffer.buffer();
        int previousLength = 0;

        appender.appendValue(body, value, "\n");
        do {
            assertThat(body.length() - previousLength).isLessThan(8 * ResponsePump.CHUNK_BYTES);
            previousLength = body.length();
        } while (appender.appendPendingPart(body));

        assertThat(body).isEqualTo(Buffer.buffer(Json.encodeValue(value)).appendString("\n"));
        assertThat(chargedSizes).isEmpty();
    }

    /** The rows of a query share a long term through a weak reference. */
    @Test
    void referencesTermUntilItIsSent() {
        JsonAppender appender = new JsonAppender(this::chargeObjects);
        WeakReference<RdfTerm> term = appendLongTerm(appender);
        WeakReference<Object> garbage = new WeakReference<>(new Object());

        while (!garbage.refersTo(null)) {
            System.gc();
        }

        assertThat(term.refersTo(null)).as("the term was collected").isFalse();
        assertThat(appender.appendPendingPart(Buffer.buffer())).isTrue();
    }

    @Test
    void chargesRepeatedLongTermOnceAndApartFromEncoder() {
        JsonAppender appender = new JsonAppender(this::chargeObjects);

        appendLongTerm(appender);

        assertThat(chargedSizes).hasSize(2).contains(2_000_000L).anyMatch(byteCount -> byteCount < 64 << 10);
        appender.close();
        assertThat(chargedSizes).isEmpty();
        Buffer rest = Buffer.buffer();
        assertThat(appender.appendPendingPart(rest))
                .as("the cut value never ends")
                .isTrue();
        assertThat(rest.length()).isZero();
    }

    @Test
    void chargesEachShortTermOfWideRow() {
        Map<String, RdfTerm> bindings = IntStream.range(0, 5_000)
                .boxed()
                .collect(Collectors.toMap(index -> "v" + index, index -> RdfTerm.ofIri("a".repeat(1_000))));

        new JsonAppender(this::chargeObjects).appendValue(Buffer.buffer(), bindings, "");

        assertThat(chargedSizes).singleElement().matches(byteCount -> byteCount > 10_000_000);
    }

    private static WeakReference<RdfTerm> appendLongTerm(JsonAppender appender) {
        RdfTerm term = RdfTerm.ofLiteral("a".repeat(1_000_000), null, null);
        appender.appendValue(Buffer.buffer(), new QueryEvent.Row(0, 0, Map.of("a", term, "b", term)), "");
        return new WeakReference<>(term);
    }

    private Runnable chargeObjects(Map<Object, Long> bytesByObject, Runnable discardAction) {
        chargedSizes.addAll(bytesByObject.values());
        return chargedSizes::clear;
    }
}
