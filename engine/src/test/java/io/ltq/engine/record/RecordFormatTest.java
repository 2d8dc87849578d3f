package io.ltq.engine.record;

import static io.ltq.engine.rdf.TermDictionary.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.api.Access;
import io.ltq.api.LtqException;
import io.ltq.api.Outcome;
import io.ltq.api.Reason;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordFormatTest {
    @Test
    void encodesEveryOutcomeAndReason() {
        List<DocumentOutcome> outcomes = new ArrayList<>(List.of(
                DocumentOutcome.Read.of(new byte[32], Access.ANONYMOUS, 1_800_000_000_000L, false),
                DocumentOutcome.Read.of(new byte[32], Access.ANONYMOUS, 1_800_000_000_001L, true),
                DocumentOutcome.ofFailure(Reason.PARSE_ERROR, "line 3: expected '.'"),
                DocumentOutcome.Read.of("h".repeat(32).getBytes(UTF_8), Access.CREDENTIALED, 1_799_999_940_000L, false),
                new DocumentOutcome.Redirected("https://pods.test/é"),
                new DocumentOutcome.Unread(Outcome.DENIED, null, 403, null),
                new DocumentOutcome.Unread(Outcome.ABSENT, null, 410, null),
                new DocumentOutcome.Unread(Outcome.NOT_RDF, null, 0, "image/png")));
        Arrays.stream(Reason.values())
                .filter(reason -> reason.getOutcome() != Outcome.READ)
                .map(DocumentOutcome::ofReason)
                .forEach(outcomes::add);
        ByteWriter output = new ByteWriter();
        OutcomeCodec encoder = new OutcomeCodec();
        outcomes.forEach(outcome -> encoder.writeOutcome(outcome, output));

        ByteReader input = new ByteReader(output.takeBytes());
        OutcomeCodec decoder = new OutcomeCodec();
        outcomes.forEach(expected -> assertThat(decoder.readOutcome(input))
                .usingRecursiveComparison()
                .isEqualTo(expected));
        assertThat(input.hasRemaining()).isFalse();
    }

    @Test
    void keepsRowLayoutOfVersion1() {
        TermDictionary dictionary = new TermDictionary();
        int[] terms = {dictionary.internIri("u:a"), NONE, dictionary.internIri("u:b")};
        RecordWriter writer = new RecordWriter(dictionary);
        writer.writeRow(300, terms, new int[] {terms[0]});
        assertThat(HexFormat.of().formatHex(writer.takeRecord()))
                .isEqualTo("04" + "03" + "ac02" + "03" + "030003753a61" + "00" + "05020162" + "01" + "02");
    }

    @Test
    void refusesUnknownVersion() {
        assertThatThrownBy(() -> RecordReader.readRecords(List.of(new byte[] {5, 1})))
                .isInstanceOf(LtqException.class)
                .hasMessageContaining("format version 5");
    }
}
