package io.ltq.engine.demand;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.ErrorCode;
import io.ltq.api.QueryEvent;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Joins and filters as guards: what each construct lets a guard prune, and the rows that a naive guard would lose. */
class GuardScopeTest {
    private static final String POSTS = "<me> :city ?city ; :post ?post . ?post :in ?city . ";

    private final DemandFixture fixture = new DemandFixture();

    @BeforeEach
    void createWeb() {
        SimulatedWeb web = fixture.getWeb();
        web.putTurtle("me", "<me> :city 'Graz' ; :post <graz>, <linz>, <quiet> ; :trusts <ann> ; :album <album> .");
        web.putTurtle("graz", "<graz> :in 'Graz' ; :score 2 ; :like <like1>, <like2> ; :reply <reply1> .");
        web.putTurtle("linz", "<linz> :in 'Linz' ; :score 1 ; :like <like3> ; :reply <reply2> .");
        web.putTurtle("quiet", "<quiet> :in 'Graz' ; :score 3 .");
        web.putTurtle("like1", "<like1> :by <ann> .");
        web.putTurtle("like2", "<like2> :by <bob> .");
        web.putTurtle("like3", "<like3> :by <bob> .");
        web.putTurtle("reply1", "<reply1> :text 'Yes' .");
        web.putTurtle("reply2", "<reply2> :text 'No' .");
        web.putTurtle("album", "<me> :cover 'Alps' .");
    }

    @Test
    void joinHoldsBackLinksOfDiscardedSolutions() {
        assertReadsBeyondPosts("SELECT * { " + POSTS + "?post :like ?like . ?like :by ?fan }", 2, "like1", "like2");
    }

    @ParameterizedTest
    @ValueSource(strings = {":follows", ":follows?", ":follows+", ":follows*", ":follows/:follows?", ":group/:member"})
    void fetchesNoTermThatOnlyANegationSupplies(String path) {
        SimulatedWeb web = fixture.getWeb();
        web.putTurtle("user", "<user> :follows <friend> ; :group <group> ; :blockList <list> .");
        web.putTurtle("group", "<group> :member <friend> .");
        web.putTurtle("list", "<list> :blocks <stranger> .");
        web.putTurtle("friend", "<friend> :post <graz> .");
        web.putTurtle("stranger", "<stranger> :post <linz> .");

        for (String exclusion : List.of("FILTER NOT EXISTS { %s }", "MINUS { %s }", "FILTER (!EXISTS { %s })")) {
            QueryHandle query = fixture.runQuery(
                    "SELECT * { <user> " + path + " ?author . "
                            + exclusion.formatted("<user> :blockList ?list . ?list :blocks ?author")
                            + " ?author :post ?post . ?post :score ?score }",
                    1);

            assertThat(DemandFixture.listPaths(query))
                    .as(exclusion)
                    .contains("list")
                    .doesNotContain("stranger", "linz");
        }
    }

    /** The author has no name, so only the guard of the chain from the city can demand a post. */
    @Test
    void backwardGuardDemandsLinkThatOnlyAnotherDocumentDescribes() {
        SimulatedWeb web = fixture.getWeb();
        web.putTurtle("ann", "<ann> :post <described>, <undescribed> . <described> :in 'Graz' .");

        QueryHandle query = fixture.runQuery(
                "SELECT * { <me> :city ?city ; :trusts ?author . ?author :name ?name ; :post ?post . ?post :in ?city }",
                0);

        assertThat(DemandFixture.listPaths(query)).containsExactlyInAnyOrder("me", "ann", "described");
    }

    @Test
    void filterOnLinkHoldsItBack() {
        assertReadsBeyondPosts(
                "SELECT * { <me> :post/:like ?link . ?link :by ?fan FILTER (STRENDS(STR(?link), '3')) }", 1, "like3");
    }

    @Test
    void optionalSeesRequiredPatternsOfLeftOperand() {
        assertReadsBeyondPosts(
                "SELECT * { " + POSTS + "OPTIONAL { ?post :like ?like . ?like :by ?fan } }", 3, "like1", "like2");
    }

    @Test
    void optionalDoesNotRestrictLeftOperand() {
        assertReadsBeyondPosts(
                "SELECT * { <me> :post ?post . ?post :like ?like . ?like :by ?fan OPTIONAL { ?post :in 'Graz' } }",
                3,
                "like1",
                "like2",
                "like3");
    }

    /** Without like2, the OPTIONAL of graz would look unmatched, and graz would join with every reply. */
    @Test
    void outerConditionDoesNotEnterOptionalThroughVariableThatLeftLeavesUnbound() {
        String query = "SELECT * { " + POSTS
                + "OPTIONAL { ?post :like ?like . ?like :by ?fan } VALUES ?like { <urn:ex:other> } }";

        assertReadsBeyondPosts(query, 1, "like1", "like2");
    }

    @Test
    void patternOnVariableOfOptionalDisablesGuards() {
        String query = "SELECT * { " + POSTS + "OPTIONAL { ?post :like ?like } ?like :by ?fan }";

        assertReadsBeyondPosts(query, 5, "like1", "like2", "like3");
    }

    @Test
    void guardNeedsNoDocumentThatOnlyOptionalFinds() {
        fixture.getWeb().putTurtle("ann", "<graz> :author <ann> . <ann> :name 'Ann' .");

        assertReadsBeyondPosts(
                "SELECT * { <me> :post ?post . ?post :author ?author OPTIONAL { <me> :trusts ?author . ?author :name ?name } }",
                1,
                "ann");
    }

    @Test
    void notBoundIsNoGuard() {
        String query =
                "SELECT ?post { " + POSTS + "OPTIONAL { ?post :like ?like . ?like :by ?fan } FILTER (!BOUND(?fan)) }";

        assertReadsBeyondPosts(query, 1, "like1", "like2");
    }

    @Test
    void filterDoesNotSeeVariableOfEnclosingGroup() {
        String query = "SELECT * { " + POSTS + "{ ?post :like ?like . ?like :by ?fan FILTER (!BOUND(?city)) } }";

        assertReadsBeyondPosts(query, 2, "like1", "like2");
    }

    @Test
    void unionBranchesDoNotRestrictEachOther() {
        String query = """
                SELECT * { <me> :post ?post
                  { ?post :in 'Graz' ; :like ?reaction . ?reaction :by ?fan }
                  UNION { ?post :in 'Linz' ; :reply ?reaction . ?reaction :text ?text } }""";

        assertThat(DemandFixture.listPaths(fixture.runQuery(query, 3))).contains("like1", "like2", "reply2");
    }

    @Test
    void unionOfConditionsGuardsLinkOutsideIt() {
        String query =
                "SELECT * { <me> :post ?post { ?post :score 1 } UNION { ?post :score 3 } ?post :like ?like . ?like :by ?fan }";

        assertReadsBeyondPosts(query, 1, "like3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"FILTER NOT EXISTS", "FILTER EXISTS", "MINUS"})
    void negationAndExistsSeeLeftOperand(String operator) {
        assertReadsBeyondPosts(
                "SELECT ?post { " + POSTS + operator + " { ?post :like ?like . ?like :by ?fan } }",
                1,
                "like1",
                "like2");
    }

    @Test
    void outerConditionEntersPlainSubquery() {
        assertReadsBeyondPosts(
                "SELECT * { " + POSTS + "{ SELECT ?post ?fan { ?post :like ?like . ?like :by ?fan } } }",
                2,
                "like1",
                "like2");
    }

    @Test
    void hiddenVariableOfSubqueryIsNotOuterVariable() {
        assertReadsBeyondPosts(
                "SELECT * { " + POSTS + "{ SELECT ?fan { <me> :post ?post . ?post :like ?like . ?like :by ?fan } } }",
                6,
                "like1",
                "like2",
                "like3");
    }

    /** The {@code query} rule does not go on from ?like to the inner ?post, but reads linz2 as a like of linz. */
    @Test
    void subqueryThatReusesNameOnItsChainDisablesGuards() {
        fixture.getWeb().putTurtle("linz", "<linz> :in 'Linz' ; :like <linz2> .");
        fixture.getWeb().putTurtle("like1", "<like1> :by <ann> ; :quotes <linz2> .");
        fixture.getWeb().putTurtle("linz2", "<linz2> :score 7 .");
        String query = "SELECT * { " + POSTS
                + "?post :like ?like . ?like :by ?fan { SELECT ?like ?score { ?like :quotes ?post . ?post :score ?score } } }";

        assertReadsBeyondPosts(query, 1, "like1", "like2", "linz2");
    }

    /** Without like3, graz would have the first row. */
    @Test
    void outerConditionDoesNotCrossSubqueryLimit() {
        String query = "SELECT * { " + POSTS
                + "{ SELECT ?post { <me> :post ?post . ?post :score ?score ; :like/:by ?fan } ORDER BY ?score LIMIT 1 } }";

        assertReadsBeyondPosts(query, 0, "like1", "like2", "like3");
    }

    @Test
    void outerConditionDoesNotCrossAggregateOverHiddenVariable() {
        String query =
                "SELECT * { " + POSTS + "{ SELECT (COUNT(*) AS ?total) { <me> :post ?post . ?post :like/:by ?fan } } }";

        assertReadsBeyondPosts(query, 2, "like1", "like2", "like3");
    }

    @Test
    void outerConditionKeepsOrDropsWholeGroups() {
        String query = "SELECT * { " + POSTS
                + "OPTIONAL { SELECT ?post (COUNT(*) AS ?likes) { ?post :like/:by ?fan } GROUP BY ?post } }";

        assertReadsBeyondPosts(query, 2, "like1", "like2");
    }

    /** The inner ?post is free. So like3 gives reply1 another parent, and the outer OPTIONAL has no match. */
    @Test
    void nestedOptionalOnVariableOfOutermostPatternDisablesGuards() {
        fixture.getWeb().putTurtle("graz", "<graz> :in 'Graz' ; :like <like1> . <like1> :reply <reply1> .");
        fixture.getWeb().putTurtle("like3", "<reply1> :parent <linz> .");
        String query = "SELECT * { " + POSTS
                + "?post :like ?like OPTIONAL { ?like :reply ?reply OPTIONAL { ?reply :parent ?post } } }";

        assertThat(DemandFixture.listPaths(fixture.runQuery(query, 1))).contains("like3");
    }

    @Test
    void aggregateWithoutSolutionsRestrictsNothing() {
        String query = "SELECT * { " + POSTS
                + "?post :like/:by ?fan { SELECT (COUNT(*) AS ?total) { <me> :missing ?other } } }";

        assertReadsBeyondPosts(query, 2, "like1", "like2");
    }

    @Test
    void guardsInsideAggregateQueryApply() {
        assertReadsBeyondPosts(
                "SELECT ?post (COUNT(?fan) AS ?likes) { " + POSTS
                        + "OPTIONAL { ?post :like/:by ?fan } } GROUP BY ?post",
                2,
                "like1",
                "like2");
    }

    @Test
    void nondeterministicFilterIsNoGuard() {
        assertReadsBeyondPosts(
                "SELECT * { <me> :post/:like ?like . ?like :by ?fan FILTER (RAND() > 1) }",
                0,
                "like1",
                "like2",
                "like3");
    }

    @Test
    void graphVariableDoesNotWaitForItsOwnTriples() {
        QueryHandle query = fixture.runQuery("SELECT * { <me> :album ?album GRAPH ?album { <me> :cover ?cover } }", 1);

        assertThat(DemandFixture.listPaths(query)).containsExactly("me", "album");
    }

    @Test
    void patternThatNoChainReachesDisablesGuards() {
        String query = "SELECT * { " + POSTS + "?post :like/:by ?fan . ?anyLike :by ?anyFan }";

        assertReadsBeyondPosts(query, 6, "like1", "like2", "like3");
        assertThat(fixture.runQuery(query, 6).getExplanation())
                .contains("no guards, because a triple pattern is not connected to a seed");
    }

    @Test
    void publishesSelfContainedLinkQueriesAndExplainsThemInVariablesOfQuery() {
        String query =
                "SELECT * { <me> :post ?post . ?post :in ?city ; :like ?like . ?like :by ?fan FILTER (?city != 'now()' && YEAR(NOW()) > 1900) }";

        QueryHandle handle = fixture.runQuery(query, 3);

        assertThat(handle.getAccepted().reachability().linkQueries())
                .hasSize(2)
                .allMatch(text -> text.startsWith("PREFIX : <urn:ex:>\nSELECT DISTINCT (?")
                        && text.contains("XMLSchema#dateTime"))
                .anyMatch(text -> text.contains("\"now()\""))
                .noneMatch(text -> text.contains("(now())"));
        assertThat(handle.getExplanation()).contains("follows ?like where\n", "    ?post :in ?city .\n");
    }

    @Test
    void cancelStopsGuardThatFormsProduct() {
        fixture.getWeb()
                .putTurtle(
                        "me",
                        IntStream.range(0, 300)
                                .mapToObj(index -> "<me> :p <n%d> .".formatted(index))
                                .collect(Collectors.joining()));
        Simulation simulation = fixture.getSimulation();
        QueryHandle query = simulation.startQuery(
                DemandFixture.createRequest(
                        "SELECT * { VALUES ?me { <me> } ?me :p ?a, ?b, ?c, ?d, ?e . ?a :missing ?f }"),
                simulation.createLog());
        simulation
                .getScheduler()
                .runUntil(() -> simulation.getEngine().getStatistics().getDocumentsRead() > 0);

        query.cancelQuery();
        simulation.awaitResult(query.getStopFuture());

        assertThat(query.getTerminalEvent())
                .isInstanceOfSatisfying(
                        QueryEvent.Failure.class,
                        failure -> assertThat(failure.code()).isEqualTo(ErrorCode.CANCELLED));
    }

    private void assertReadsBeyondPosts(String query, int expectedRowCount, String... expectedPaths) {
        assertThat(DemandFixture.listPaths(fixture.runQuery(query, expectedRowCount)))
                .filteredOn(path -> !List.of("me", "graz", "linz", "quiet").contains(path))
                .containsExactlyInAnyOrder(expectedPaths);
    }
}
