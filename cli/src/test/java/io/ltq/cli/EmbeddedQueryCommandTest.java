package io.ltq.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Json;
import io.ltq.api.Manifest;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.simulator.ProcessAssignment;
import io.ltq.simulator.Simulator;
import io.ltq.simulator.directory.DirectorySettings;
import io.ltq.simulator.http.ServerSettings;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.jena.riot.RDFLanguages;
import org.apache.jena.riot.RDFParser;
import org.apache.jena.riot.ResultSetMgr;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EmbeddedQueryCommandTest {
    private static final String DOCUMENT = """
            @prefix : <urn:test:> .
            <#me> :name "Zoë", "Ann", "Max" ; :knows <other#me> ; :notes <notes.txt> ;
              :control "a\\u001B[2Jb\\u009Bc\\u202Ed\\re" ;
              :cell "=1+1", " @SUM(A1)", "-1+1", -5 .
            """;

    @TempDir
    private static Path directory;

    @AutoClose
    private static Simulator simulator;

    private static String origin;

    @BeforeAll
    static void startPods() throws IOException {
        Path pod = Files.createDirectories(directory.resolve("pods/alice"));
        Files.writeString(pod.resolve("card.ttl"), DOCUMENT);
        Files.writeString(pod.resolve("notes.txt"), DOCUMENT);
        simulator = Simulator.start(
                new DirectorySettings(pod.getParent(), DirectorySettings.DEFAULT_POD_PATH_PATTERN, true, null, 1),
                ServerSettings.DEFAULT,
                ProcessAssignment.ofEphemeralPorts(false, 1));
        origin = simulator.getContent().getLayout().origins().get(0);
    }

    @AfterEach
    void resetTerminalProperties() {
        System.clearProperty("ltq.terminal.stdout");
        System.clearProperty("ltq.terminal.stderr");
    }

    @ParameterizedTest
    @CsvSource({
        "auto, application/sparql-results+json",
        "XML, application/sparql-results+xml",
        "csv, text/csv",
        "tsv, text/tab-separated-values"
    })
    void writesStandardFormatInFinalOrder(String format, String mediaType) {
        CommandResult result = runQuery(formatSelectQuery(":name"), "--format=" + format);

        assertThat(result.exitCode()).isEqualTo(ExitCodes.SUCCESS);
        assertThat(result.errorOutput()).matches("complete: 3 rows in [\\d.]+ s. Documents: 1 read.\\R");
        assertThat(ResultSetMgr.read(
                        new ByteArrayInputStream(result.output().getBytes(UTF_8)),
                        RDFLanguages.contentTypeToLang(mediaType)))
                .toIterable()
                .map(row -> row.getLiteral("value").getString())
                .containsExactly("Ann", "Max", "Zoë");
    }

    @Test
    void sendsOnePodMoreThanTenRequestsAtItsRequestRate() {
        String subjects = IntStream.range(0, 100)
                .mapToObj(index -> "<missing" + index + ">")
                .collect(Collectors.joining(" "));

        CommandResult result = runQuery(
                "SELECT * { VALUES ?s { " + subjects + " } ?s :name ?name }", "--request-rate=" + origin + "=100");

        assertThat(result.errorOutput()).contains("complete: 0 rows", "100 absent");
        assertThat(simulator.getReport().maxWindowCount()).isGreaterThan(50);
    }

    @ParameterizedTest
    @CsvSource({"auto, Turtle", "ntriples, N-Triples", "xml, RDF/XML"})
    void writesGraph(String format, String languageName) {
        CommandResult result = runQuery("CONSTRUCT WHERE { <card#me> :name ?name }", "--format=" + format);

        assertThat(RDFParser.fromString(result.output(), RDFLanguages.nameToLang(languageName))
                        .toGraph()
                        .size())
                .isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"ORDER BY ?order, true", "'', false"})
    void writesEventStream(String modifier, boolean expectedOrdered) throws IOException {
        List<String> lines = runQuery("SELECT * { <card#me> :name ?order } " + modifier, "--format=ndjson")
                .output()
                .lines()
                .toList();

        assertThat(Json.MAPPER
                        .readValue(lines.get(0), QueryEvent.Accepted.class)
                        .ordered())
                .isEqualTo(expectedOrdered);
        assertThat(Json.MAPPER
                        .readValue(lines.get(lines.size() - 1), QueryEvent.End.class)
                        .rowCount())
                .isEqualTo(3);
    }

    @Test
    void showsSortedTableAndProgressOnTerminal() {
        System.setProperty("ltq.terminal.stdout", "true");
        System.setProperty("ltq.terminal.stderr", "true");

        CommandResult result = runQuery(formatSelectQuery(":name"));

        assertThat(result.output().lines()).startsWith("?value").endsWith("Ann", "Max", "Zoë");
        assertThat(result.errorOutput()).containsSubsequence("s: 0 rows", "\r", "complete: 3 rows");
    }

    @ParameterizedTest
    @ValueSource(strings = {"table", "ndjson", "json", "csv", "tsv"})
    void escapesControlCharactersOnTerminal(String format) {
        System.setProperty("ltq.terminal.stdout", "true");

        assertThat(runQuery(formatSelectQuery(":control"), "--format=" + format).output())
                .containsIgnoringCase("a\\u001B[2Jb\\u009Bc\\u202Ed")
                .doesNotContain("\re");
    }

    @Test
    void keepsControlCharactersInPipe() {
        assertThat(runQuery(formatSelectQuery(":control"), "--format=csv").output())
                .contains("a\u001B[2Jb\u009Bc");
    }

    @Test
    void keepsFormulasInRawCsv() {
        assertThat(runQuery(formatSelectQuery(":cell"), "--format=rawcsv")
                        .output()
                        .lines())
                .containsExactlyInAnyOrder("value", "=1+1", " @SUM(A1)", "-1+1", "-5");
    }

    @Test
    void quotesFormulasInCsv() {
        assertThat(runQuery(formatSelectQuery(":cell"), "--format=csv").output().lines())
                .containsExactlyInAnyOrder("value", "'=1+1", "' @SUM(A1)", "'-1+1", "-5");
    }

    @Test
    void escapesFormulasInTsv() {
        assertThat(runQuery(formatSelectQuery(":cell"), "--format=tsv").output().lines())
                .containsExactlyInAnyOrder("?value", "\"\\u003D1+1\"", "\"\\u0020@SUM(A1)\"", "\"\\u002D1+1\"", "-5");
    }

    @Test
    void namesOptionThatAllowsBlockedOrigin() {
        CommandResult result = CommandResult.runCommand(
                List.of("query", "ASK { <" + origin + "/alice/card#me> ?p ?o }", "--allowed-origins-only"));

        assertThat(result.exitCode()).isEqualTo(ExitCodes.PARTIAL);
        assertThat(result.errorOutput())
                .contains("add --allow-origin " + origin)
                .doesNotContain("No triple matched");
    }

    @Test
    void reportsExhaustedBudgetAndWritesManifest() throws IOException {
        Path manifestFile = directory.resolve("manifest.json");

        CommandResult result =
                runQuery(formatSelectQuery(":knows/:name"), "--max-documents=1", "--manifest=" + manifestFile);

        assertThat(result.exitCode()).isEqualTo(ExitCodes.PARTIAL);
        assertThat(result.errorOutput())
                .contains("1 max_documents", "1 of them may hide matches of <", "raise --max-documents");
        assertThat(Json.MAPPER.readValue(manifestFile.toFile(), Manifest.class).documents())
                .extracting(ManifestEntry::outcome)
                .containsExactlyInAnyOrder(Outcome.READ, Outcome.SKIPPED);
    }

    @Test
    void explainsEmptyAnswer() {
        assertThat(runQuery(formatSelectQuery(":missing"), "--explain").errorOutput())
                .contains("No triple matched", "--rule solid", "Reachability: query", "Operators:");
    }

    @Test
    void printsHints() {
        assertThat(runQuery("ASK { <card#me> :knows ?friend GRAPH <other> { ?s ?p ?o } }")
                        .errorOutput())
                .contains("There is no graph <" + origin + "/alice/other>");
    }

    @Test
    void explainsCountOfZero() {
        String query = "SELECT (COUNT(*) AS ?count) { <" + origin + "/alice/card#me> <urn:example:missing> ?note }";

        assertThat(runQuery(query).errorOutput()).contains("No triple matched", "urn:example:missing", "--rule solid");
    }

    @Test
    void namesCauseOfUnreadSeeds() {
        assertThat(runQuery("ASK { <notes.txt#me> :name ?name . <missing#me> :name ?name }")
                        .errorOutput())
                .containsPattern("notes.txt#me was not read: its media type \\w+/[\\w-]+.* is no RDF syntax")
                .contains("missing#me was not read: absent, HTTP 404");
    }

    @Test
    void namesMediaTypeOfLinkedDocumentIfPatternIsUnmatched() {
        assertThat(runQuery("SELECT (COUNT(*) AS ?count) { <card#me> :notes/:text ?text }")
                        .errorOutput())
                .contains("No triple matched", "notes.txt was not read: its media type");
    }

    @Test
    void appliesParameters() {
        CommandResult result = runQuery(
                "SELECT ?text { ?me :cell ?number, ?text }",
                "--parameter=me=<" + origin + "/alice/card#me>",
                "--parameter=number=-5",
                "--string-parameter=text==1+1",
                "--format=rawcsv");
        assertThat(result.output().lines()).containsExactly("text", "=1+1");
    }

    @Test
    void failsWithoutRowsIfRequiredDocumentIsUnavailable() {
        CommandResult result = runQuery(formatSelectQuery(":name"), "--required=:notes");
        assertThat(result.exitCode()).isEqualTo(ExitCodes.ERROR);
        assertThat(result.errorOutput()).contains("required_document_unavailable", "/alice/notes.txt");
        assertThat(result.output()).isEmpty();
    }

    @Test
    void readsQueryFileWithByteOrderMarkAndCrlf() throws IOException {
        Path queryFile = Files.writeString(
                directory.resolve("query.rq"),
                "\uFEFF# Comment\r\nASK { <" + origin + "/alice/card#me> ?p 'Zoë' }\r\n");

        assertThat(runAgainstPods(Stream.of("--file=" + queryFile, "--format=table"))
                        .output()
                        .lines())
                .containsExactly("true");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT * {                    | --explain          | invalid_query: line 1
            SELECT * { ?s ?p ?o }         | --explain          | seed
            ASK { <card#me> ?p ?o }       | --format=turtle    | for SELECT and ASK, --format must be
            ASK { <card#me> ?p ?o }       | --max-documents=0  | maxDocuments must be in
            ASK { <card#me> ?p ?o }       | --parameter=o=Graz | for plain text use --string-parameter
            ASK { <card#me> ?p ?o }       | --parameter=o=1,2  | --parameter o must be
            ASK { <card#me> ?p ?o }       | --parameter=x=1    | parameters.x names no variable
            ASK { <card#me> ?p ?o }       | --file=query.rq    | either as an argument or with --file
            """)
    void rejectsInvalidInput(String query, String option, String expectedMessage) {
        CommandResult result = runQuery(query, option);

        assertThat(result.exitCode()).isEqualTo(ExitCodes.INVALID_INPUT);
        assertThat(result.errorOutput()).contains(expectedMessage);
        assertThat(result.output()).isEmpty();
    }

    private static String formatSelectQuery(String path) {
        return "SELECT ?value { <card#me> " + path + " ?value } ORDER BY ?value";
    }

    private static CommandResult runQuery(String query, String... options) {
        return runAgainstPods(Stream.concat(
                Stream.of("--base=" + origin + "/alice/", "PREFIX : <urn:test:> " + query), Stream.of(options)));
    }

    private static CommandResult runAgainstPods(Stream<String> arguments) {
        return CommandResult.runCommand(Stream.concat(
                        Stream.of(
                                "query",
                                "--allow-origin=" + origin,
                                "--allowed-origins-only",
                                "--timeout-ms=60000",
                                "--fetch-timeout-ms=60000"),
                        arguments)
                .toList());
    }
}
