package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** A parser retains a prologue and pending terms between documents. Neither may affect a later document. */
class ParserReuseTest {
    private static final List<String> STATEMENTS = List.of(
            "",
            "\uFEFF",
            "@prefix a: <urn:first:>.",
            "@prefix a: <urn:second:>.",
            "@prefix a: <relative/>.",
            "@prefix a: <urn:unterminated:>",
            "PREFIX b: <urn:third:>",
            "@base <https://base.test/>.",
            "# comment\n",
            " a:s a:p <o> . ",
            " a:s a:predicate1 1; a:predicate2 2; a:p<o> ; <p> 3; a:predicateOfOver16Bytes 4 . ",
            " b:s b:p (1 [a:p 2]) . ");

    @Test
    void reusedParserAgreesWithNewParsers() {
        Random random = new Random(1);
        TermDictionary dictionary = new TermDictionary();
        DocumentParser reusedParser = new DocumentParser(dictionary, PredicateFilter.ALL);
        IntArrayList actual = new IntArrayList();
        IntArrayList expected = new IntArrayList();
        String[] statements = {"", "", "", ""};
        for (int index = 0; index < 20_000; index++) {
            statements[random.nextInt(statements.length)] = STATEMENTS.get(random.nextInt(STATEMENTS.size()));
            String text = String.join("", statements);
            SourceDocument document =
                    new SourceDocument("https://pod.test/" + index + "/", "text/turtle", text.getBytes(UTF_8));
            DocumentParser newParser = new DocumentParser(dictionary, PredicateFilter.ALL);
            assertThat(reusedParser.scanDocument(document, ParsedGraph.NO_CONTEXTS, ParseBudget.EVENT_LOOP, actual))
                    .as("%s", text)
                    .isEqualTo(ParsedGraph.parseInto(newParser, document, expected));
        }
        reusedParser.resolveTerms(actual);
        assertThat(actual.toIntArray()).hasSizeGreaterThan(1_000).isEqualTo(expected.toIntArray());
    }
}
