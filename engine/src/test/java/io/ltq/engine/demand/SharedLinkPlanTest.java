package io.ltq.engine.demand;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.evaluation.QueryPlan;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.reachability.demand.DemandCompiler;
import io.ltq.engine.simulation.SimulatedWeb;
import java.util.List;
import org.apache.jena.query.Query;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedLinkPlanTest {
    private static final String TEMPLATE =
            "SELECT * { <%s> :follows ?friend . ?friend :city '%s' ; :post ?post . ?post :text ?text %s }";

    @Test
    void sharesPlanBetweenQueriesThatDifferInConstantsOfTriplePatterns() {
        assertThat(compileLinkSyntax("alice", "Graz", "")).isSameAs(compileLinkSyntax("bob", "Linz", ""));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"FILTER (?friend != <carol>)", "VALUES ?friend { <carol> }", ". <alice> :knows|:likes ?friend"})
    void sharesNoPlanThatContainsTermOfItsQuery(String condition) {
        assertThat(compileLinkSyntax("alice", "Graz", condition))
                .isNotSameAs(compileLinkSyntax("alice", "Graz", condition));
    }

    @Test
    void evaluatesAndPublishesSharedPlanWithOwnTerms() {
        DemandFixture fixture = new DemandFixture();
        SimulatedWeb web = fixture.getWeb();
        web.putTurtle("alice", "<alice> :follows <a>, <b> .");
        web.putTurtle("bob", "<bob> :follows <a>, <b> .");
        web.putTurtle("a", "<a> :city 'Graz' ; :post <postA> .");
        web.putTurtle("b", "<b> :city 'Linz' ; :post <postB> .");
        web.setGenerator(path -> SimulatedWeb.createTurtle("<" + path + "> :text 'Hello' ."));

        QueryHandle first = fixture.runQuery(TEMPLATE.formatted("alice", "Graz", ""), 1);
        QueryHandle second = fixture.runQuery(TEMPLATE.formatted("bob", "Linz", ""), 1);

        assertThat(DemandFixture.listPaths(first)).containsExactlyInAnyOrder("alice", "a", "b", "postA");
        assertThat(DemandFixture.listPaths(second)).containsExactlyInAnyOrder("bob", "a", "b", "postB");
        assertThat(second.getAccepted() + second.getExplanation()).doesNotContain("alice", "Graz", "urn:uuid");
    }

    private static Query compileLinkSyntax(String user, String city, String condition) {
        String text = DemandFixture.createRequest(TEMPLATE.formatted(user, city, condition))
                .build()
                .query();
        Query query = QueryPlan.compile(text).getSyntax();
        return requireNonNull(DemandCompiler.compileGuards(query, List.of(SimulatedWeb.ORIGIN + user))
                        .linkPlan())
                .getSyntax();
    }
}
