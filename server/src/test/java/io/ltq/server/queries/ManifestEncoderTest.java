package io.ltq.server.queries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Access;
import io.ltq.api.Json;
import io.ltq.api.Outcome;
import io.ltq.api.Reason;
import io.ltq.engine.record.StoredEntry;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import io.vertx.core.buffer.Buffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ManifestEncoderTest {
    private static final String[] UNUSUAL_PATHS = {"\"", "\\", "\n", "\u007f", "é", "😀", "x".repeat(3_000)};

    private final Random random = new Random(1);

    @Test
    void equalsJacksonOnRandomEntries() {
        ManifestEncoder encoder = new ManifestEncoder();
        for (int index = 0; index < 10_000; index++) {
            StoredEntry entry = new StoredEntry(
                    createUrl(),
                    random.nextInt(5) == 0 ? null : createUrl(),
                    createOutcome(),
                    random.nextBoolean(),
                    random.nextInt(10) == 0 ? createTime() : null);
            Buffer chunk = Buffer.buffer();

            encoder.appendEntry(chunk, entry);

            assertThat(chunk.toString(UTF_8)).isEqualTo(new String(Json.encodeValue(entry.toManifestEntry()), UTF_8));
        }
    }

    private byte[] createUrl() {
        return ("https://pod.test/" + (random.nextInt(10) == 0 ? selectValue(UNUSUAL_PATHS) : random.nextInt()))
                .getBytes(UTF_8);
    }

    private DocumentOutcome createOutcome() {
        Reason reason = selectValue(Reason.values());
        return switch (random.nextInt(10)) {
            case 0 -> new DocumentOutcome.Redirected("https://pod.test/target");
            case 1 -> new DocumentOutcome.Unread(Outcome.DENIED, null, 403, null);
            case 2 -> new DocumentOutcome.Unread(Outcome.NOT_RDF, null, 0, "text/html");
            case 3 -> new DocumentOutcome.Unread(reason.getOutcome(), reason, 503 * random.nextInt(2), null);
            case 4 -> DocumentOutcome.ofFailure(reason, "a \"detail\"");
            default ->
                new DocumentOutcome.Read(
                        random.nextLong(),
                        random.nextLong() >>> random.nextInt(64),
                        random.nextLong(),
                        random.nextLong(),
                        selectValue(Access.values()),
                        createTime(),
                        random.nextInt(5) == 0);
        };
    }

    private long createTime() {
        return switch (random.nextInt(4)) {
            case 0 -> random.nextLong();
            case 1 -> 1_800_000_000_000L + 500L * random.nextInt(240);
            default -> 1_800_000_000_000L + random.nextInt(120_000);
        };
    }

    private <T> T selectValue(T[] values) {
        return values[random.nextInt(values.length)];
    }
}
