package io.ltq.engine.demand;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryRequest;
import io.ltq.engine.execution.QueryHandle;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkQueryLiteralTest {
    private final DemandFixture fixture = new DemandFixture();

    @Test
    void acceptsTimeWithLongFractionInGuard() {
        QueryRequest request = DemandFixture.createRequest(
                        "SELECT * { <me> :time ?t ; :author ?a . ?a :name ?name FILTER(?t >"
                                + " '2020-01-01T00:00:00.5000000001Z'^^<http://www.w3.org/2001/XMLSchema#dateTime>) }")
                .build();

        assertThat(fixture.getSimulation().getEngine().prepareQuery(request).describePlan())
                .contains("follows ?a where");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"1.\"^^<%sdecimal>", "\"1.5e0\"^^<%sdecimal>", "\"1e0d\"^^<%sdouble>"})
    void keepsLiteralThatIsNoNumericToken(String format) {
        String literal = format.formatted("http://www.w3.org/2001/XMLSchema#");
        fixture.getWeb().putTurtle("me", "<me> :weight " + literal + " ; :author <ann> .");
        fixture.getWeb().putTurtle("ann", "<ann> :name 'Ann' .");

        for (String condition : new String[] {literal, "?weight FILTER(sameTerm(?weight, " + literal + "))"}) {
            QueryHandle query = fixture.runQuery(
                    "SELECT ?name { <me> :author ?a . ?a :name ?name . <me> :weight " + condition + " }", 1);

            assertThat(query.getAccepted().reachability().linkQueries())
                    .singleElement()
                    .asString()
                    .contains(literal);
        }
    }
}
