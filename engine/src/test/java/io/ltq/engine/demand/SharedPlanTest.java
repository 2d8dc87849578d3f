package io.ltq.engine.demand;

import static io.ltq.engine.simulation.SimulatedWeb.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.api.LtqException;
import io.ltq.api.QueryRequest;
import io.ltq.api.RdfTerm;
import io.ltq.api.Reachability;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query that is bound to the plan of an earlier one must behave as if it had been compiled alone. */
class SharedPlanTest {
    private static final int SEED_COUNT = Integer.getInteger("ltq.seedCount", 150);
    private static final String FRIENDS = "SELECT * { <d0> :p ?friend . ?friend :q ?post }";

    private final QueryEngine engine = new Simulation().getEngine();

    @ParameterizedTest
    @EnumSource(names = {"QUERY", "DEMAND"})
    void equalsSeparateCompilationOfRandomQueries(Reachability.Rule rule) {
        int sharedCount = 0;
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            Random random = new Random(new Random(seed).nextLong());
            String query = new RandomFeedQueries(random, seed % 4 == 0)
                    .generateQuery()
                    .replaceAll(":value [01]", ":value 'text'")
                    .replaceAll(":value \\d", ":value ?value")
                    .replaceAll("( [<>] | != )\\d", "$1?value");
            sharedCount += compareCompilations(query, rule, new RandomPods(random, false)) ? 1 : 0;
        }

        assertThat(sharedCount).isGreaterThan(SEED_COUNT / 3);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * { ?a :p <d0>, <d1> ; :q ?b }",
                "SELECT * { <d0> :p ?a . ?a :q <d1> OPTIONAL { ?a :r ?b } <d0> :unused ?c }",
                "SELECT * { VALUES (?a ?b) { (<d0> <d1>) (<d1> UNDEF) } ?a :p ?c . ?b :q ?d }",
                "SELECT * { <d0> :p* ?a . ?a <urn:ex:q> [ :r <d1> ] FILTER NOT EXISTS { <d0> :r ?a } }",
                "SELECT * { <d0> :p ?a . ?unreached :q ?b . ?b :r ?c }",
                "SELECT ?a # 'comment' 5 <x\n { <d0> :p ?a. OPTIONAL{?a a :Person}} ORDER BY ?a LIMIT 2 OFFSET 1",
                "ASK{<d0>:p/:q<d1>}",
                "SELECT * { <d0> :p ?a . ?a :value 'text', \"text\" ; :q ?b . ?b :r ?c MINUS { ?a :value 'Größe # <' } }"
            })
    void sharesPlanOfQuery(String query) {
        RandomPods pods = new RandomPods(new Random(1), false);

        assertThat(compareCompilations(query, Reachability.Rule.QUERY, pods)).isTrue();
        // A query without guards is not shared.
        compareCompilations(query, Reachability.Rule.DEMAND, pods);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "?a :value 'Graz'@de",
                "?a :value 'Graz'^^:city",
                "VALUES ?a { '''Graz''' }",
                "?a :value \"it's\"",
                "FILTER (?a != 'Graz')",
                "?a :value 42",
                "?a :value true",
                "?a :q :carol",
                "FILTER (?a != <d5>)",
                "FILTER (?a != :carol)",
                "FILTER (?a != ?b) :carol :q ?a",
                "(?a) <https://other.test/predicate> ?b",
                "VALUES ?a { :carol :dave :erin }",
                "GRAPH <https://other.test/carol> { ?a :q ?b }",
                "?a :q <urn:ex:carol>",
                "?a :q <https://other.test/a/../carol>",
                "?a :q <http://www.w3.org/1999/02/22-rdf-syntax-ns#nil>",
                "?a <d0> ?b",
                "<d0> :q+ <d1>"
            })
    void cachesNoQueryWithTermThatHasNoPlaceholder(String condition) {
        QueryRequest request =
                createRequest("SELECT * { <d0> :p ?a . " + condition + " }").build();

        engine.prepareQuery(request);

        assertThat(engine.findPreparedQuery(request)).isNull();
    }

    @Test
    void bindsParametersSeedsAndRequiredPath() {
        Simulation simulation = new Simulation();
        simulation.getWeb().putTurtle("alice", "<alice> :p <a> .");
        simulation.getWeb().putTurtle("bob", "<bob> :p <b> .");
        simulation.getWeb().putTurtle("b", "<b> :q <post> .");
        simulation.runQuery(createViewerRequest("alice"));

        assertThat(simulation
                        .getEngine()
                        .findPreparedQuery(createViewerRequest("bob").build()))
                .isNotNull();
        QueryHandle query = simulation.runQuery(createViewerRequest("bob"));

        assertThat(DemandFixture.listPaths(query)).containsExactly("bob", "b");
        assertThat(query.getRow(0).bindings()).containsEntry("post", RdfTerm.ofIri(ORIGIN + "post"));
        assertThat(query.getAccepted() + query.getExplanation()).doesNotContain("alice", ".invalid");
    }

    @Test
    void followsLinksOfOwnStringParameter() {
        Simulation simulation = new Simulation();
        SimulatedWeb web = simulation.getWeb();
        web.putTurtle("d0", "<d0> :follows <a>, <b> .");
        web.putTurtle("a", "<a> :city 'Graz' ; :post <postA> .");
        web.putTurtle("b", "<b> :city 'Linz' ; :post <postB> .");
        web.setGenerator(path -> SimulatedWeb.createTurtle("<" + path + "> :text 'Hello' ."));
        QueryRequest.Builder request = createRequest(
                        "SELECT * { <d0> :follows ?a . ?a :city ?city ; :post ?post . ?post :text ?text }")
                .setReachability(Reachability.ofRule(Reachability.Rule.DEMAND));
        QueryHandle first =
                simulation.runQuery(request.setParameters(Map.of("city", RdfTerm.ofLiteral("Graz", null, null))));
        request.setParameters(Map.of("city", RdfTerm.ofLiteral("Linz", null, null)));

        assertThat(simulation.getEngine().findPreparedQuery(request.build())).isNotNull();
        QueryHandle second = simulation.runQuery(request);

        assertThat(DemandFixture.listPaths(first)).containsExactlyInAnyOrder("d0", "a", "b", "postA");
        assertThat(DemandFixture.listPaths(second)).containsExactlyInAnyOrder("d0", "a", "b", "postB");
        assertThat(second.getAccepted() + second.getExplanation())
                .contains("Linz")
                .doesNotContain("Graz", ".invalid");
    }

    @Test
    void distinguishesEqualFromDifferentIris() {
        engine.prepareQuery(createRequest("ASK { <d0> :p <d1> }").build());

        assertThat(engine.findPreparedQuery(
                        createRequest("ASK { <d1> :p <d0> }").build()))
                .isNotNull();
        assertThat(engine.findPreparedQuery(
                        createRequest("ASK { <d0> :p <d0> }").build()))
                .isNull();
    }

    @Test
    void refusesInvalidRequestOfCachedShape() {
        engine.prepareQuery(createRequest(FRIENDS).build());

        assertThatThrownBy(() -> engine.prepareQuery(createRequest(FRIENDS)
                        .setParameters(Map.of("unused", RdfTerm.ofIri(ORIGIN)))
                        .build()))
                .isInstanceOf(LtqException.class)
                .hasMessageContaining("names no variable");
        assertThatThrownBy(() -> engine.prepareQuery(
                        createRequest("SELECT * { <d0> :p ?a <d1> }").build()))
                .isInstanceOf(LtqException.class)
                .hasMessageContaining(ORIGIN + "d1");
    }

    @Test
    void evictsShapesBeyondCapacity() {
        List<QueryRequest> requests = IntStream.range(0, 200)
                .mapToObj(index ->
                        createRequest(FRIENDS + " #" + "-".repeat(7000) + index).build())
                .toList();

        requests.forEach(engine::prepareQuery);

        assertThat(requests)
                .filteredOn(request -> engine.findPreparedQuery(request) != null)
                .hasSizeBetween(1, 100);
    }

    /** Returns whether {@code query} used the plan of the same query about other IRIs. */
    private static boolean compareCompilations(String query, Reachability.Rule rule, RandomPods pods) {
        Simulation shared = new Simulation();
        Simulation separate = new Simulation();
        pods.installInto(shared.getWeb());
        pods.installInto(separate.getWeb());
        QueryRequest.Builder request = createRequest(query).setReachability(Reachability.ofRule(rule));
        shared.getEngine()
                .prepareQuery(createRequest(query.replace("<d", "<d99").replace("text", "other"))
                        .setReachability(Reachability.ofRule(rule))
                        .build());
        if (shared.getEngine().findPreparedQuery(request.build()) == null) {
            return false;
        }

        // The BASE of this request keeps it out of the cache.
        QueryHandle expected =
                separate.runQuery(Simulation.createRequest(query).setReachability(Reachability.ofRule(rule)));
        QueryHandle actual = shared.runQuery(request);

        assertThat(describeQuery(actual)).as(query).isEqualTo(describeQuery(expected));
        assertThat(DemandFixture.countRows(actual)).as(query).isEqualTo(DemandFixture.countRows(expected));
        assertThat(Simulation.summarizeManifest(actual)).as(query).isEqualTo(Simulation.summarizeManifest(expected));
        return true;
    }

    private static String describeQuery(QueryHandle query) {
        return List.of(query.getAccepted(), query.getExplanation(), Simulation.getEnd(query)).stream()
                .map(Object::toString)
                .collect(Collectors.joining("\n"));
    }

    private static QueryRequest.Builder createViewerRequest(String user) {
        return createRequest(FRIENDS.replace("<d0>", "?viewer"))
                .setParameters(Map.of("viewer", RdfTerm.ofIri(ORIGIN + user)))
                .setSeeds(List.of(ORIGIN + user))
                .setRequired(":p");
    }

    private static QueryRequest.Builder createRequest(String query) {
        return QueryRequest.newBuilder(SimulatedWeb.PREFIXES + query.replace("<d", "<" + ORIGIN + "d"));
    }
}
