package io.ltq.engine.rdf;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.jena.riot.Lang;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers where N-Triples, N-Quads and Notation3 differ from Turtle. */
class TurtleRelativesTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "<it> <urn:p> <urn:o> .",
                "<urn:s> <urn:p> \"a\"^^<type> .",
                "<urn:s> <urn:p> 1 .",
                "<urn:s> <urn:p> 'a' .",
                "<urn:s> <urn:p> \"\"\"a\"\"\" .",
                "<urn:s> a <urn:o> .",
                "<urn:s> <urn:p> [] .",
                "<urn:s> <urn:p> \"a\", \"b\" .",
                "<urn:s> <urn:p> \"a\" \"graph\" .",
                "@prefix x: <urn:x:> .",
                "@base <urn:x:> ."
            })
    void rejectsTurtleInLineFormats(String text) {
        assertThat(ParsedGraph.parseText("application/n-triples", text).result())
                .isInstanceOf(ParseResult.Malformed.class);
        assertThat(ParsedGraph.parseText("application/n-quads", text).result())
                .isInstanceOf(ParseResult.Malformed.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            application/n-triples|<urn:s> <urn:p> <https://h.example/a/../b> .
            application/n-quads|_:s <urn:p> <https://h.example/a/..\\u002Fb> _:g . # comment
            application/ld+json|{"urn:p": {"@id": "https://h.example/a/../b"}}
            application/ld+json|{"@context": {"@base": "https://h.example/a/../b"}, "urn:p": {"@id": ""}}
            """)
    void keepsDotSegmentsOfAbsoluteIri(String contentType, String text) {
        assertThat(ParsedGraph.parseText(contentType, text).graph().stream()
                        .map(triple -> triple.getObject().getURI()))
                .containsExactly("https://h.example/a/../b");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            <a> = <b> .|<a> <http://www.w3.org/2002/07/owl#sameAs> <b> .
            <a> is <p> of <b>, [ <q> 1 ]; has <r> 2; <- <s> <c> .|<b> <p> <a> . [ <q> 1; <p> <a> ] . <a> <r> 2 . <c> <s> <a> .
            'Zoë' is <name> of <a> .|<a> <name> 'Zoë' .
            <a>!<p>^<q> <r> <b>!<s>, ('c'^<t>) .|<a> <p> _:x . [ <q> _:x; <r> _:y, ([ <t> 'c' ]) ] . <b> <s> _:y .
            <a>!<p> .|<a> <p> [] .
            :a <-p> :b .|<#a> <-p> <#b> .
            PREFIX is: <urn:is:> PREFIX : <urn:> :a is:p 'b'^^:t .|<urn:a> <urn:is:p> 'b'^^<urn:t> .
            """)
    void readsNotation3(String text, String turtle) {
        ParsedGraph.parseText("text/n3", text).assertIsomorphicTo(ParsedGraph.parseWithJena(turtle, Lang.TURTLE), text);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"'a' <p> <b> .", "<a> is <p> of 'b' .", "'a'!<p> <q> 1 .", "<a> is <p> <b> .", "?x <p> <b> ."})
    void rejectsNotation3ThatIsNotRdf(String text) {
        assertThat(ParsedGraph.parseText("text/n3", text).result()).isInstanceOf(ParseResult.Malformed.class);
    }
}
