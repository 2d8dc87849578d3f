package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.Charset;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.jena.riot.Lang;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RdfXmlParserTest {
    private static final String MEDIA_TYPE = "application/rdf+xml";
    private static final String RDF_NAMESPACE = "http://www.w3.org/1999/02/22-rdf-syntax-ns#";
    private static final String PREFIXES =
            "PREFIX x: <urn:x:> PREFIX rdf: <" + RDF_NAMESPACE + "> PREFIX xsd: <http://www.w3.org/2001/XMLSchema#> ";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<x:p>a</x:p><x:p/><x:p xml:lang='EN-us'> b <![CDATA[<c>]]><!-- d --></x:p>",
                "<x:p xml:lang='en'><x:T x:q='a'><x:r xml:lang=''>b</x:r><x:r rdf:datatype='urn:t'>c</x:r></x:T></x:p>",
                "<x:p xml:base='../b/c#d'> <rdf:Description rdf:ID='e'><x:q rdf:resource=''/></rdf:Description> </x:p>",
                "<x:p rdf:nodeID='a'/><x:q rdf:nodeID='a' x:r='b'/><x:q x:r='c'/><x:q rdf:resource='d' x:r='e'/>",
                "<x:p rdf:parseType='Resource'><rdf:li>a</rdf:li><rdf:li rdf:resource='b'/></x:p>",
                "<x:p rdf:parseType='Collection' rdf:ID='s'><x:T/><x:T rdf:about='a'><x:q>b</x:q></x:T></x:p><x:q rdf:parseType='Collection'/>",
                "<x:p rdf:ID='a'>b</x:p><x:p rdf:ID='c' rdf:resource='d'/><x:p rdf:ID='e'><x:T/></x:p>",
                "<x:p rdf:parseType='Literal'>a &amp; <b xmlns='urn:h' z='&quot;' a='1'><i/><x:c/></b><!--d--><?e f?> &gt;</x:p>"
            })
    void agreesWithJena(String properties) {
        String xml = createDocument(properties);
        ParsedGraph.parseText(MEDIA_TYPE, xml).assertIsomorphicTo(ParsedGraph.parseWithJena(xml, Lang.RDFXML), xml);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            <x:p xml:base='/units' rdf:datatype='#celsius'>21</x:p>|x:p '21'^^</units#celsius>
            <x:p rdf:resource='urn:uuid:post-1'/>|x:p <urn:uuid:post-1>
            <x:p rdf:resource='https://bob-.pods.example/a\u3000b'/>|x:p <https://bob-.pods.example/a\u3000b>
            <x:p rdf:datatype='http://www.w3.org/2001/XMLSchema#duration'>PT3000000000S</x:p>|x:p 'PT3000000000S'^^xsd:duration
            <x:p rdf:datatype='http://www.w3.org/2001/XMLSchema#string'>a</x:p>|x:p 'a'
            <x:p rdf:type='urn:x:T' x:q='a'/>|x:p [ a x:T; x:q 'a' ]
            <x:p rdf:parseType='Resource'><rdf:li>a</rdf:li></x:p><rdf:li>b</rdf:li>|x:p [ rdf:_1 'a' ]; rdf:_1 'b'
            <x:p resource='urn:x:a'/>|x:p x:a
            <x:p rdf:parseType='Other'><a/></x:p>|x:p '<a></a>'^^rdf:XMLLiteral
            <x:p xml:lang='en_US' rdf:resource='urn:x:a'/>|x:p x:a
            """)
    void readsSameTermsAsTurtle(String properties, String turtle) {
        ParsedGraph.parseText(MEDIA_TYPE, createDocument(properties))
                .assertIsomorphicTo(
                        ParsedGraph.parseText("text/turtle", PREFIXES + "<#it> " + turtle + " .")
                                .graph(),
                        properties);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            <x:p xml:lang='en-'>a</x:p>|invalid language tag
            <x:p xml:lang='en_US'>a</x:p>|invalid language tag
            <x:p rdf:datatype='plain text'>a</x:p>|invalid character in an IRI
            <p xmlns='urn:a b'>a</p>|invalid character in an IRI
            <x:p rdf:nodeID='1:2'/>|not an XML name
            <x:p rdf:ID='a'>b</x:p><x:q rdf:ID='a'>c</x:q>|used twice
            <x:p>a<x:T/></x:p>|text beside an element
            <x:p><x:T/><x:T/></x:p>|must be empty
            <x:p rdf:resource='a'><x:T/></x:p>|must be empty
            <x:p rdf:resource='a' rdf:parseType='Resource'/>|rdf:parseType
            <x:p rdf:about='a'/>|rdf:about
            <rdf:Description/>|rdf:Description
            <p>a</p>|no namespace
            """)
    void namesPositionAndCauseOfAnError(String properties, String cause) {
        assertThat(ParsedGraph.parseText(MEDIA_TYPE, createDocument(properties)).result())
                .isInstanceOfSatisfying(
                        ParseResult.Malformed.class,
                        error -> assertThat(error.detail())
                                .startsWith("line 1, column ")
                                .contains(cause));
    }

    @Test
    void failsOnExternalEntityInsteadOfDroppingIt() {
        String xml = "<!DOCTYPE r [<!ENTITY e SYSTEM 'file:///absent'>]>" + createDocument("<x:p>a&e;</x:p>");
        assertThat(ParsedGraph.parseText(MEDIA_TYPE, xml).result()).isInstanceOf(ParseResult.Malformed.class);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ;charset=UTF-8|<?xml version='1.0' encoding='ISO-8859-1'?>|UTF-8
            ;charset=ISO-8859-1|``|ISO-8859-1
            ``|<?xml version='1.0' encoding='ISO-8859-1'?>|ISO-8859-1
            ;charset=ISO-8859-1|`\uFEFF`|UTF-8
            ;charset=UTF-8|`\uFEFF`|UTF-16LE
            """)
    void prefersByteOrderMarkToCharsetToDeclaration(String parameters, String prologue, Charset charset) {
        ParsedGraph.parseBytes(
                        MEDIA_TYPE + parameters, (prologue + createDocument("<x:p>Zürich</x:p>")).getBytes(charset))
                .assertIsomorphicTo(ParsedGraph.parseWithJena("<#it> <urn:x:p> 'Zürich' .", Lang.TURTLE), parameters);
    }

    /** The document exceeds the default limits of JDK 17 and of JDK 25. */
    @Test
    void readsManyEntityReferencesAndDeepNesting() {
        String xml = "<!DOCTYPE r [<!ENTITY x 'urn:x:'>]>"
                + createDocument("<x:p rdf:resource='&x;a'/>".repeat(70_000)
                        + "<x:q>" + "&lt;".repeat(110_000) + "</x:q>"
                        + "<x:r rdf:parseType='Resource'>".repeat(200) + "</x:r>".repeat(200));
        ParsedGraph parsed = ParsedGraph.parseText(MEDIA_TYPE, xml);
        assertThat(parsed.result()).isEqualTo(ParseResult.PARSED);
        assertThat(parsed.graph().size()).isEqualTo(202);
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            value = {"text,<x:p>&e9;</x:p>", "text,<x:p x:q='&e9;'/>", "``,<x:p>&e9;</x:p>"})
    void refusesExponentialEntities(String text, String properties) {
        String entities = IntStream.range(0, 9)
                .mapToObj(index -> "<!ENTITY e" + (index + 1) + " '" + ("&e" + index + ";").repeat(10) + "'>")
                .collect(Collectors.joining());
        String xml = "<!DOCTYPE r [<!ENTITY e0 '" + text + "'>" + entities + "]>" + createDocument(properties);
        assertThat(ParsedGraph.parseBytes(MEDIA_TYPE, xml.getBytes(UTF_8)).result())
                .isInstanceOf(ParseResult.TooLarge.class);
    }

    private static String createDocument(String properties) {
        return "<rdf:RDF xmlns:rdf='" + RDF_NAMESPACE + "' xmlns:x='urn:x:'><rdf:Description rdf:about='#it'>"
                + properties + "</rdf:Description></rdf:RDF>";
    }
}
