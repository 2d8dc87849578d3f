package io.ltq.engine.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.QueryRequest;
import io.ltq.api.RdfTerm;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.vocabulary.XSD;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParametersTest {
    private static final RdfTerm CITY = RdfTerm.ofLiteral("Graz", null, null);
    private static final Map<String, RdfTerm> TERMS = Map.of(
            "me", RdfTerm.ofIri(SimulatedWeb.ORIGIN + "me"),
            "link", RdfTerm.ofIri("urn:ex:follows"),
            "city", CITY,
            "label", RdfTerm.ofLiteral("Graz", null, "de-AT"),
            "age", RdfTerm.ofLiteral("30", XSD.NS + "integer", null));

    private final Simulation simulation = new Simulation();

    ParametersTest() {
        simulation.getWeb().putTurtle("me", "<me> :follows <ann>, <bob> .");
        simulation.getWeb().putTurtle("ann", "<ann> :name 'Ann' ; :home 'Graz', 'Graz'@de-at ; :years 25 .");
        simulation.getWeb().putTurtle("bob", "<bob> :name 'Bob' ; :home 'Linz' ; :years 35 .");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT ?n { ?me ?link ?f . ?f :home ?city ; :name ?n }                                  | Ann
            SELECT ?n { $me :follows [ :home $label ; :name ?n ] }                                  | Ann
            SELECT * { ?me :follows [ :years ?y ] FILTER(?y > ?age) }                               | 35
            SELECT ?city ?n { ?me :follows/:name ?n } ORDER BY ?city DESC(?n)                       | Graz Bob, Graz Ann
            SELECT ?city (COUNT(?city) AS ?c) { ?me :follows ?f } GROUP BY ?city HAVING(?age > 1)   | Graz 2
            SELECT ?n { ?me :follows ?f . ?f :name ?n FILTER NOT EXISTS { ?f :home ?city } }        | Bob
            SELECT ?n { ?me :follows ?f . ?f :name ?n MINUS { ?f :home ?city } }                    | Bob
            SELECT ?n { { SELECT ?n { ?me :follows [ :home ?city ; :name ?n ] } } }                 | Ann
            SELECT ?city { { SELECT DISTINCT ?city { ?me :follows ?f } } }                          | Graz
            SELECT (BOUND(?city) AS ?b) { GRAPH ?me { ?me :follows <ann> } FILTER BOUND(?age) }     | true
            SELECT ?n { VALUES (?n) { ('Ann') ('Bob') } ?me :follows [ :name ?n ; :home ?city ] }   | Ann
            SELECT ?n { ?me :follows [ :name ?n ; :home ?h ] FILTER REGEX(?h, ?city) } LIMIT 1      | Ann
            CONSTRUCT { <urn:s> ?link ?city } { ?me :follows <ann> }                                | urn:s urn:ex:follows Graz
            """)
    void replacesVariableBeforeSeedsAndRuleAreDerived(String query, String expectedRows) {
        Map<String, RdfTerm> parameters = new HashMap<>(TERMS);
        parameters.keySet().removeIf(name -> !query.matches(".*[?$]" + name + "\\b.*"));

        assertThat(formatRows(runQuery(Simulation.createRequest(query).setParameters(parameters))))
                .isEqualTo(expectedRows);
    }

    @ParameterizedTest
    @ValueSource(strings = {"\" } UNION { ?s ?p ?o } #", "\\u0022 \\\" \\", "'''\"\"\"\r\n\t\0", "?city", ""})
    void keepsSyntaxInValueAsText(String text) {
        QueryHandle query = runQuery(Simulation.createRequest("SELECT (?city AS ?v) { <me> :follows <ann> }")
                .setParameters(Map.of("city", RdfTerm.ofLiteral(text, null, null))));

        assertThat(Simulation.listRows(query))
                .extracting(row -> row.bindings().get("v"))
                .containsExactly(RdfTerm.ofLiteral(text, null, null));
    }

    @Test
    void appliesParametersAfterTakeover() {
        SimulatedLog log = simulation.createLog();
        log.setCrash(1, false);
        QueryRequest.Builder request = Simulation.createRequest(
                        "SELECT ?n { <me> :follows [ :home ?city ; :name ?n ] }")
                .setParameters(Map.of("city", CITY));
        simulation.awaitResult(simulation.startQuery(request, log).getStopFuture());

        QueryHandle resumed = simulation.resumeQuery(log.createSuccessor());
        simulation.awaitResult(resumed.getStopFuture());

        assertThat(formatRows(resumed)).isEqualTo("Ann");
        assertThat(resumed.createManifest(Simulation.getEnd(resumed), List.of()).parameters())
                .isEqualTo(Map.of("city", CITY));
    }

    @ParameterizedTest
    @MethodSource("listInvalidParameters")
    void refusesInvalidParameter(String pattern, RdfTerm term, String expectedDetail) {
        Map<String, RdfTerm> parameters = new HashMap<>();
        parameters.put("p", term);
        QueryRequest request =
                Simulation.createRequest(pattern).setParameters(parameters).build();

        assertThatThrownBy(() -> simulation.getEngine().prepareQuery(request))
                .hasMessageContaining(expectedDetail)
                .isInstanceOfSatisfying(
                        LtqException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST));
    }

    static Stream<Arguments> listInvalidParameters() {
        String query = "ASK { <me> :name ?p }";
        return Stream.of(
                arguments(query, RdfTerm.ofBlankNode("b"), "parameters.p.type must be \"uri\" or \"literal\""),
                arguments(query, null, "parameters.p must be a term"),
                arguments(query, new RdfTerm("literal", null, null, null), "parameters.p must be a term"),
                arguments(query, RdfTerm.ofIri("urn:a> . ?s ?q <urn:b"), "must be an absolute IRI"),
                arguments(query, RdfTerm.ofIri("_:b"), "must be an absolute IRI"),
                arguments(query, RdfTerm.ofIri("relative"), "must be an absolute IRI"),
                arguments(query, new RdfTerm("uri", "urn:a", null, "en"), "IRI with a datatype or language"),
                arguments(query, RdfTerm.ofLiteral("a", null, "en }"), "must be a language tag"),
                arguments(query, RdfTerm.ofLiteral("a", "urn:t", "en"), "both a datatype and a language"),
                arguments(query, RdfTerm.ofLiteral("a", "not an IRI", null), "parameters.p.datatype"),
                arguments(query, RdfTerm.ofLiteral("yesterday", XSD.NS + "dateTime", null), "is not a valid"),
                arguments(query, RdfTerm.ofLiteral("\uD800", null, null), "unpaired surrogate"),
                arguments("ASK { <me> :name '?p' } # ?p", CITY, "parameters.p names no variable"),
                arguments("ASK { <me> :name ?n BIND(1 AS ?p) }", CITY, "AS cannot bind it"),
                arguments("SELECT (1 AS ?p) { <me> :name ?n }", CITY, "AS cannot bind it"),
                arguments("ASK { VALUES ?p { <me> } }", CITY, "VALUES cannot bind it"),
                arguments("ASK { <me> :name ?n } VALUES (?n ?p) {}", CITY, "VALUES cannot bind it"),
                arguments("ASK {\n<me> ?p ?n }", CITY, "line 2, column 6: the parameter here must be an IRI"),
                arguments("ASK { GRAPH ?p { <me> :name ?n } }", CITY, "must be an IRI"));
    }

    private QueryHandle runQuery(QueryRequest.Builder request) {
        QueryHandle query = simulation.startQuery(request, simulation.createLog());
        simulation.awaitResult(query.getStopFuture());
        return query;
    }

    private static String formatRows(QueryHandle query) {
        return Arrays.stream(query.getOffsetsInFinalOrder())
                .mapToObj(offset -> query.getRow(offset).bindings().values().stream()
                        .map(RdfTerm::value)
                        .collect(Collectors.joining(" ")))
                .collect(Collectors.joining(", "));
    }
}
