package io.ltq.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Json;
import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import io.vertx.core.buffer.Buffer;
import java.util.Collections;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class JsonAppenderTest {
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
        JsonAppender appender = new JsonAppender();
        Buffer body = Buffer.buffer();
        int previousLength = 0;

        appender.appendValue(body, value, "\n");
        do {
            assertThat(body.length() - previousLength).isLessThan(8 * ResponsePump.CHUNK_BYTES);
            previousLength = body.length();
        } while (appender.appendPendingPart(body));

        assertThat(body).isEqualTo(Buffer.buffer(Json.encodeValue(value)).appendString("\n"));
    }
}
