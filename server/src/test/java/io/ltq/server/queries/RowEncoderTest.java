package io.ltq.server.queries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.ltq.api.Json;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryForm;
import io.ltq.api.RdfTerm;
import io.ltq.api.Reachability;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.rdf.TermEncoding;
import io.vertx.core.buffer.Buffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class RowEncoderTest {
    private static final List<String> VARIABLES = List.of("post", "größe", "x");
    private static final List<String> TEXT_PARTS =
            List.of("a", "https://pod.test/#", " ", "\"", "\\", "\n", "\u0000", "\u007f", "é", "\u2028", "😀");

    private final Random random = new Random(1);
    private QueryEvent.Row row = new QueryEvent.Row(0, 0, Map.of());

    @Test
    void equalsJacksonOnRandomRows() {
        RowEncoder encoder = new RowEncoder(createQuery());
        for (int index = 0; index < 5_000; index++) {
            Map<String, RdfTerm> bindings = new LinkedHashMap<>();
            VARIABLES.stream().filter(name -> random.nextInt(4) > 0).forEach(name -> bindings.put(name, createTerm()));
            row = new QueryEvent.Row(index, random.nextInt(Integer.MAX_VALUE) >> random.nextInt(32), bindings);
            Buffer chunk = Buffer.buffer();

            assertThat(encoder.tryEncodeRow(index)).isTrue();
            encoder.appendRow(chunk);

            assertThat(chunk.toString(UTF_8)).isEqualTo(new String(Json.encodeValue(row), UTF_8));
        }
    }

    private RdfTerm createTerm() {
        return switch (random.nextInt(5)) {
            case 0 -> RdfTerm.ofIri(createText());
            case 1 -> RdfTerm.ofBlankNode(createText());
            case 2 -> RdfTerm.ofLiteral(createText(), null, null);
            case 3 -> RdfTerm.ofLiteral(createText(), null, "de-AT");
            default -> RdfTerm.ofLiteral(createText(), "urn:type:" + createText(), null);
        };
    }

    private String createText() {
        return random.ints(random.nextInt(4), 0, random.nextBoolean() ? 3 : TEXT_PARTS.size())
                .mapToObj(TEXT_PARTS::get)
                .collect(Collectors.joining());
    }

    private QueryHandle createQuery() {
        return Reflection.newProxy(QueryHandle.class, (proxy, method, arguments) -> {
            if (method.getName().equals("getAccepted")) {
                return new QueryEvent.Accepted(
                        "id",
                        QueryForm.SELECT,
                        VARIABLES,
                        false,
                        List.of(),
                        Reachability.ofRule(Reachability.Rule.NONE));
            }
            QueryHandle.RowVisitor visitor = (QueryHandle.RowVisitor) arguments[2];
            visitor.startRow(row.offset(), row.rank());
            row.bindings().forEach((name, term) -> {
                byte[] encoded = TermEncoding.encodeNode(TermEncoding.toNode(term));
                byte[] padded = new byte[encoded.length + 2];
                System.arraycopy(encoded, 0, padded, 1, encoded.length);
                visitor.visitCell(VARIABLES.indexOf(name), padded, 1, encoded.length);
            });
            return true;
        });
    }
}
