package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.jena.datatypes.TypeMapper;
import org.apache.jena.graph.Graph;
import org.apache.jena.riot.Lang;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class DocumentParserTest {
    private static final String TRIPLE = "_:a <https://vocabulary.example/name> \"Zoë\"";
    private static final Graph EXPECTED = ParsedGraph.parseWithJena(TRIPLE + " .", Lang.TURTLE);
    private static final String RDF_XML = "<rdf:RDF xmlns:rdf='http://www.w3.org/1999/02/22-rdf-syntax-ns#'>\n"
            + "<rdf:Description><name xmlns='https://vocabulary.example/'>Zoë</name></rdf:Description></rdf:RDF>";

    private static String writeSample(RdfSyntax syntax) {
        return switch (syntax) {
            case TURTLE, N_TRIPLES, N3 -> TRIPLE + " .\n";
            case N_QUADS -> TRIPLE + " <https://pod.example/graph> .\n";
            case TRIG -> "<graph> {\n" + TRIPLE + " }";
            case JSON_LD, ACTIVITY_STREAMS, JSON -> "{\"@context\": {},\n\"https://vocabulary.example/name\": \"Zoë\"}";
            case RDF_XML, XML -> RDF_XML;
        };
    }

    @ParameterizedTest
    @EnumSource
    void readsCleanAndWindowsStyleBodies(RdfSyntax syntax) {
        ParsedGraph.parseText(syntax.getMediaType(), writeSample(syntax)).assertIsomorphicTo(EXPECTED, "clean");
        ParsedGraph.parseText(
                        syntax.getMediaType().toUpperCase(Locale.ROOT) + "; Charset=\"UTF-8\"",
                        "\uFEFF" + writeSample(syntax).replace("\n", "\r\n"))
                .assertIsomorphicTo(EXPECTED, "byte order mark and CRLF");
    }

    @ParameterizedTest
    @EnumSource
    void rejectsTruncatedBodies(RdfSyntax syntax) {
        String sample = writeSample(syntax);
        assertThat(ParsedGraph.parseText(syntax.getMediaType(), sample.substring(0, sample.length() - 5))
                        .result())
                .isInstanceOf(ParseResult.Malformed.class);
    }

    @ParameterizedTest
    @EnumSource
    void rejectsInvalidUtf8WithItsLine(RdfSyntax syntax) {
        String sample = writeSample(syntax);
        long line = sample.substring(0, sample.indexOf('ë')).lines().count();
        for (String parameters : List.of("", "; charset=us-ascii")) {
            ParsedGraph parsed = ParsedGraph.parseBytes(
                    syntax.getMediaType() + parameters, sample.getBytes(StandardCharsets.ISO_8859_1));
            assertThat(parsed.result())
                    .isInstanceOfSatisfying(
                            ParseResult.Malformed.class,
                            error -> assertThat(error.detail()).startsWith("line " + line + ", column "));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"\\ud800", "\\udc00\\ud800", "\\ud800a"})
    void rejectsUnpairedSurrogateInJsonLd(String escapes) {
        assertThat(ParsedGraph.parseText("application/ld+json", "{\"urn:p\": \"" + escapes + "\"}")
                        .result())
                .isInstanceOf(ParseResult.Malformed.class);
    }

    @Test
    void takesXmlWithAnotherRootForNotRdfWhateverItsCharset() {
        String contentType = "text/xml; charset=us-ascii";

        assertThat(ParsedGraph.parseText(contentType, "<feed><title>Zürich</title></feed>")
                        .result())
                .isEqualTo(new ParseResult.NotRdf(contentType));
    }

    @Test
    void namesPositionOfMissingSemicolon() {
        assertThat(ParsedGraph.parseText("text/turtle", "<#it> <urn:a> 'é'\n  <urn:b> 2 .")
                        .result())
                .isEqualTo(new ParseResult.Malformed("line 2, column 3: expected ',', ';' or '.'"));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "application/x-turtle|TURTLE",
                "application/n3|N3",
                "application/nquads|N_QUADS",
                "text/xml|RDF_XML",
                "text/turtle|TRIG"
            })
    void readsOtherMediaTypesInUse(String contentType, RdfSyntax syntax) {
        ParsedGraph.parseText(contentType, writeSample(syntax)).assertIsomorphicTo(EXPECTED, contentType);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "application/xml|<rss><channel/></rss>",
                "text/xml|not XML",
                "application/xml|<RDF/>",
                "application/json|{\"urn:p\": \"alice@id\"}",
                "application/json|not JSON"
            })
    void findsNoRdfInOtherXmlAndJson(String contentType, String text) {
        assertThat(ParsedGraph.parseText(contentType, text).result()).isEqualTo(new ParseResult.NotRdf(contentType));
    }

    @ParameterizedTest
    @ValueSource(strings = {"{ <a> <b> <c> }", "{ <a> <b> <c> } => { <a> <b> <d> } .", "<a> <says> { <b> <c> <d> } ."})
    void assertsNoFormulaOfN3(String text) {
        assertThat(ParsedGraph.parseText("text/n3", text).result()).isInstanceOf(ParseResult.Malformed.class);
    }

    @Test
    void needsNoSecondActivityStreamsContext() {
        String url = "http://www.w3.org/ns/activitystreams";
        String json = "{\"@context\": [\"" + url + "#\"], \"name\": \"Zoë\"}";
        Map<String, String> contexts = Map.of(url, "{\"@context\": {\"@vocab\": \"https://vocabulary.example/\"}}");
        ParsedGraph.parseSource(
                        new SourceDocument(ParsedGraph.BASE, "application/activity+json", json.getBytes(UTF_8)),
                        ParsedGraph.createContexts(contexts::get))
                .assertIsomorphicTo(EXPECTED, json);
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "\"@context\": {\"mood\": \"urn:mood\"}, "})
    void impliesActivityStreamsContext(String contextMember) {
        SourceDocument source = new SourceDocument(
                ParsedGraph.BASE,
                "application/activity+json",
                ("{" + contextMember + "\"name\": \"Zoë\"}").getBytes(UTF_8));
        Map<String, String> contexts = Map.of(
                "https://www.w3.org/ns/activitystreams",
                "{\"@context\": {\"@vocab\": \"https://vocabulary.example/\"}}");
        ParsedGraph.parseSource(source, ParsedGraph.createContexts(contexts::get))
                .assertIsomorphicTo(EXPECTED, "implied context");
    }

    @Test
    void keepsBlankNodesOfRdfXmlApart() {
        String xml = RDF_XML.replace(
                "</rdf:RDF>",
                "<rdf:Description rdf:nodeID='h'><rdf:value><rdf:Description/></rdf:value><rdf:value rdf:nodeID='_'/></rdf:Description></rdf:RDF>");
        ParsedGraph.parseText("application/rdf+xml", xml)
                .assertIsomorphicTo(ParsedGraph.parseWithJena(xml, Lang.RDFXML), xml);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            text/turtle;charset=iso-8859-1                      | ISO-8859-1
            text/turtle; qs=0.9; charset=iso-8859-1             | ISO-8859-1
            text/turtle; charset=utf-8; profile="urn:a urn:b"   | UTF-8
            text/turtle; charset=utf-8; charset=UTF-8           | UTF-8
            text/turtle;charset=UTF-8;                          | UTF-8
            text/turtle; charset=                               | UTF-8
            text/turtle; charset=iso-8859-1                     | UTF-8
            text/turtle; charset=binary                         | UTF-8
            text/turtle; charset=utf-16le                       | UTF-16LE
            """)
    void decodesDeclaredCharset(String contentType, Charset charset) {
        ParsedGraph.parseBytes(contentType, writeSample(RdfSyntax.TURTLE).getBytes(charset))
                .assertIsomorphicTo(EXPECTED, contentType);
    }

    @Test
    void rejectsRdfXmlWithErrorBeforeItsRoot() {
        assertThat(ParsedGraph.parseText("text/xml", "\n<?xml version='1.0'?>" + RDF_XML)
                        .result())
                .isInstanceOfSatisfying(
                        ParseResult.Malformed.class,
                        error -> assertThat(error.detail()).startsWith("line 2, column "));
    }

    @Test
    void scopesBlankNodesByUrlAndKeepsOnlyFilteredPredicates() {
        TermDictionary dictionary = new TermDictionary();
        DocumentParser parser = new DocumentParser(
                dictionary, PredicateFilter.of(dictionary, IntList.of(dictionary.internIri("urn:kept"))));
        IntArrayList triples = new IntArrayList();
        for (String url : List.of("https://pod.example/1", "https://pod.example/2", "https://pod.example/1")) {
            ParsedGraph.parseInto(
                    parser,
                    new SourceDocument(url, "text/turtle", "_:b0 <urn:dropped> 1; <urn:kept> [].".getBytes(UTF_8)),
                    triples);
        }
        assertThat(triples.toIntArray()).containsExactly(2, 1, 3, 4, 1, 5, 2, 1, 3);
    }

    @Test
    void forgetsPrefixesBetweenDocuments() {
        DocumentParser parser = new DocumentParser(new TermDictionary(), PredicateFilter.ALL);
        List<ParseResult> results = Stream.of("PREFIX p: <urn:> p:a p:b p:c.", "p:a p:b p:c.")
                .map(text -> ParsedGraph.parseInto(
                        parser,
                        new SourceDocument(ParsedGraph.BASE, "text/turtle", text.getBytes(UTF_8)),
                        new IntArrayList()))
                .toList();
        assertThat(results)
                .containsExactly(ParseResult.PARSED, new ParseResult.Malformed("line 1, column 3: undeclared prefix"));
    }

    @Test
    void asksCallerForRemoteContexts() {
        SourceDocument source = new SourceDocument(
                ParsedGraph.BASE,
                "application/ld+json",
                "{\"@context\": \"/context\", \"name\": \"Zoë\"}".getBytes(UTF_8));
        assertThat(ParsedGraph.parseSource(source, ParsedGraph.NO_CONTEXTS).result())
                .isEqualTo(new ParseResult.NeedsContext("https://pod.example/context", "line 1, column 14"));
        Map<String, String> contexts =
                Map.of("https://pod.example/context", "{\"@context\": {\"@vocab\": \"https://vocabulary.example/\"}}");
        ParsedGraph.parseSource(source, ParsedGraph.createContexts(contexts::get))
                .assertIsomorphicTo(EXPECTED, "with context");
    }

    @Test
    void keepsPercentEncodingInRelativeIrisOfJsonLd() {
        String url = "https://pod.example/my%20notes/caf%C3%A9?a=%26";
        String json = """
                {"@context": "c%201", "@id": "#it", "link": {"@id": "a\\u00252Fb$1#%41"},
                 "urn:%41": ["$1 or 5% of $$0 🧪", 12]}
                """;
        Map<String, String> contexts =
                Map.of("https://pod.example/my%20notes/c%201", "{\"@context\": {\"@vocab\": \"urn:$1%20\"}}");
        Graph expected = ParsedGraph.parseWithJena(
                "BASE <" + url + "> <#it> <urn:$1%20link> <a%2Fb$1#%41> ; <urn:%41> '$1 or 5% of $$0 🧪', 12 .",
                Lang.TURTLE);

        ParsedGraph.parseSource(
                        new SourceDocument(url, "application/ld+json", json.getBytes(UTF_8)),
                        ParsedGraph.createContexts(contexts::get))
                .assertIsomorphicTo(expected, json);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\n{\"urn:b\": 2}", "}", "</html>"})
    void refusesContentAfterJsonLd(String suffix) {
        assertThat(ParsedGraph.parseText("application/ld+json", "{\"urn:a\": 1}" + suffix)
                        .result())
                .isInstanceOf(ParseResult.Malformed.class);
    }

    @Test
    void refusesTrigThatEndsWithinAStatement() {
        String text = "@prefix : <#> . PREFIX p: <urn:> :g { :a :b (1) } GRAPH [] { [ :b 1 ] } [ :b 2 ] . :a p:b 12";
        assertThat(ParsedGraph.parseText("application/trig", text + "3 .").result())
                .isEqualTo(ParseResult.PARSED);
        assertThat(ParsedGraph.parseText("application/trig", text).result()).isInstanceOf(ParseResult.Malformed.class);
    }

    @Test
    void neverReadsLocalFiles(@TempDir Path directory) throws IOException {
        URI file = Files.writeString(directory.resolve("context.json"), "{\"@context\": {\"@vocab\": \"urn:secret:\"}}")
                .toUri();
        assertThat(ParsedGraph.parseText("application/ld+json", "{\"@context\": \"" + file + "\", \"name\": 1}")
                        .result())
                .isInstanceOf(ParseResult.NeedsContext.class);
        String xml = "<!DOCTYPE r [<!ENTITY e SYSTEM '" + file + "'>]>" + RDF_XML.replace("Zoë", "&e;");
        assertThat(ParsedGraph.parseText("application/rdf+xml", xml).graph().toString())
                .doesNotContain("secret");
    }

    @Test
    void refusesDeepNestingAndPrefixExpansion() {
        String nested = "<a> <b> " + "[ <b> ".repeat(100_000) + "1" + "]".repeat(100_000) + ".";
        String expanding = "PREFIX : <urn:" + "x".repeat(100_000) + "> :a :b " + ":c,".repeat(10_000) + ":d.";
        String expandingXml = RDF_XML.replace(
                        "<name ", "<name xmlns:n='urn:" + "x".repeat(900) + "' rdf:parseType='Literal' ")
                .replace("Zoë", "<n:a/>".repeat(100_000));
        assertThat(List.of(
                        ParsedGraph.parseText("text/turtle", nested),
                        ParsedGraph.parseText("application/trig", nested),
                        ParsedGraph.parseText("application/ld+json", "[".repeat(100_000)),
                        ParsedGraph.parseText("application/rdf+xml", "<a xmlns='urn:'>" + "<b>".repeat(100_000)),
                        ParsedGraph.parseText("application/rdf+xml", expandingXml),
                        ParsedGraph.parseText(
                                "text/turtle",
                                expanding
                                        .replace("PREFIX : <urn:", "BASE <urn:/")
                                        .replace("> :a :b", "/> <a> <b>")
                                        .replace(":c", "<../c>")),
                        ParsedGraph.parseText("text/turtle", expanding)))
                .extracting(ParsedGraph::result)
                .hasOnlyElementsOfType(ParseResult.TooLarge.class);
    }

    @Test
    void registersNoDatatypeGlobally() {
        String datatype = "https://vocabulary.example/unregistered";
        ParsedGraph parsed = ParsedGraph.parseText(
                "application/rdf+xml", RDF_XML.replace("<name ", "<name rdf:datatype='" + datatype + "' "));
        assertThat(parsed.graph().find().next().getObject().getLiteralDatatypeURI())
                .isEqualTo(datatype);
        assertThat(TypeMapper.getInstance().getTypeByName(datatype)).isNull();
    }
}
