package io.ltq.engine.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Completeness;
import io.ltq.api.QueryEvent;
import io.ltq.api.Reachability;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MissingRowHintsTest {
    private final Simulation simulation = new Simulation();

    @BeforeEach
    void addDocuments() {
        SimulatedWeb web = simulation.getWeb();
        web.putTurtle("c", "<c> a :Container ; :contains <member>, <old> ; :owner <member#me> .");
        web.putTurtle("member", "<member> a :Note ; :author <author> .");
        web.putTurtle("author", "<author> :name 'A' .");
        web.putResponse("old", SimulatedWeb.createRedirect("new"));
        web.putTurtle("new", "<old> a :Note .");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            { <c> :contains ?d GRAPH ?d { ?s a ?t } }                | 1 | GRAPH ?d matches nothing for a URL that redirects, such as <old>
            { VALUES ?d { <old> } GRAPH ?d { ?s a ?t } }             | 0 | GRAPH ?d matches nothing for a URL that redirects, such as <old>
            { <c> :owner ?o GRAPH ?o { ?s a ?t } }                   | 0 | GRAPH ?o matches nothing for an IRI with a fragment
            { <c> a ?c GRAPH <member> { ?s a ?t } }                  | 0 | There is no graph <member>. An IRI after GRAPH or FROM is not fetched
            FROM <member> { <c> a ?t }                               | 0 | There is no graph <member>. An IRI after GRAPH or FROM is not fetched
            { GRAPH <old> { <old> a ?t } }                           | 0 | There is no graph <old>. It redirects to <new>
            { GRAPH <member#me> { <member> a ?t } }                  | 0 | There is no graph <member#me>. A graph is named by
            { GRAPH <missing> { <missing> a ?t } }                   | 0 | There is no graph <missing>. Its document's outcome is absent
            { <c> :contains ?d BIND(?d AS ?g) GRAPH ?g { ?s a ?t } } | 0 | GRAPH ?g fetches no document
            { { SELECT (IRI(STR(?d)) AS ?g) { <c> :contains ?d } } GRAPH ?g { ?s a ?t } } | 0 | GRAPH ?g fetches no document
            { VALUES ?d { <member> } GRAPH ?d { ?s :author ?a } ?a :name ?n } | 0 | No document is fetched for ?a :name ?n
            { <c> :contains ?d BIND(?d AS ?s) ?s :name ?n }          | 0 | No document is fetched for ?s :name ?n
            { <c> :contains ?d . ?s :name ?n FILTER(?s = ?d) }       | 0 | No document is fetched for ?s :name ?n
            """)
    void explainsMissingRows(String clauses, int expectedRowCount, String expectedHint) {
        QueryEvent.End end = runUnderBothRules(clauses);

        assertThat(end.status()).isEqualTo(Completeness.COMPLETE);
        assertThat(end.rowCount()).isEqualTo(expectedRowCount);
        assertThat(end.hints())
                .singleElement()
                .asString()
                .startsWith(expectedHint.replace("<", "<" + SimulatedWeb.ORIGIN));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            { <c> :contains ?d GRAPH ?g { ?d a ?t } }                         | 2
            { <c> :contains/a ?t }                                            | 2
            { VALUES ?g { <member> } GRAPH ?g { ?s a ?t } }                   | 1
            { VALUES ?g { <member> } GRAPH ?g { FILTER EXISTS { ?s a ?t } } } | 1
            { GRAPH <member> { <member> a ?t . ?s ?p ?o } }                   | 2
            """)
    void givesNoHintIfEveryGraphIsRead(String clauses, int expectedRowCount) {
        QueryEvent.End end = runUnderBothRules(clauses);

        assertThat(end.rowCount()).isEqualTo(expectedRowCount);
        assertThat(end.hints()).isEmpty();
    }

    @Test
    void namesALinkThatOnlyALaterPageStates() {
        SimulatedWeb web = simulation.getWeb();
        web.putTurtle("first", "<first#all> :member <author> . <first> :next <second> ; :size 1 .");
        web.putTurtle("second", "<first#all> :member <author>, <late> . <second> :size 1 .");
        String clauses = "{ <first> :next/:size [] . <first#all> :member ?member %s }";

        QueryEvent.End end = runUnderBothRules(clauses.formatted(". ?member :name ?name"));

        assertThat(end.hints())
                .singleElement()
                .asString()
                .contains(SimulatedWeb.ORIGIN + "late>", "in <" + SimulatedWeb.ORIGIN + "second>", "match");
        assertThat(runUnderBothRules(clauses.formatted("")).hints())
                .as("members are not fetched")
                .isEmpty();
    }

    @Test
    void pathRuleReadsGraphsOfRedirectedMembers() {
        QueryEvent.End end =
                Simulation.getEnd(simulation.runQuery(Simulation.createRequest("SELECT * { GRAPH ?g { ?s a :Note } }")
                        .setSeeds(List.of(SimulatedWeb.ORIGIN + "c"))
                        .setReachability(Reachability.ofPath(":contains"))));

        assertThat(end.rowCount()).isEqualTo(2);
        assertThat(end.hints()).isEmpty();
    }

    @Test
    void matchRuleContinuesFromPatternsInGraph() {
        QueryEvent.End end =
                runQuery("{ VALUES ?d { <member> } GRAPH ?d { ?s :author ?a } ?a :name ?n }", Reachability.Rule.MATCH);

        assertThat(end.rowCount()).isEqualTo(1);
        assertThat(end.hints()).isEmpty();
    }

    private QueryEvent.End runUnderBothRules(String clauses) {
        QueryEvent.End end = runQuery(clauses, Reachability.Rule.QUERY);
        assertThat(runQuery(clauses, Reachability.Rule.DEMAND)).isEqualTo(end);
        return end;
    }

    private QueryEvent.End runQuery(String clauses, Reachability.Rule rule) {
        return Simulation.getEnd(simulation.runQuery(
                Simulation.createRequest("SELECT * " + clauses).setReachability(Reachability.ofRule(rule))));
    }
}
