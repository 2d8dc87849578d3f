package io.ltq.engine.demand;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import org.apache.commons.lang3.StringUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The links that an owner may follow before the executor has evaluated their guard. */
class CertainLinksTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
        <me> :city ?city                       | named unnamed post1 post2
        <me> :city ?city . ?f :name ?name      | named unnamed post1
        <me> :country ?country                 | ''
        <me> :city <graz>                      | post1 post2
        ?f :name ?name FILTER (?name = 7)      | ''
        ?post :modified ?t FILTER (?t > 5)     | named unnamed
        """)
    void hintsOnlyLinksThatTheirOwnDocumentProvesDemanded(String condition, String expectedPaths) {
        Simulation simulation = new Simulation();
        SimulatedWeb web = simulation.getWeb();
        web.putTurtle("me", "<me> :city <graz> ; :follows <named>, <unnamed> .");
        web.putTurtle("named", "<named> :name 'Name' ; :post <post1> .");
        web.putTurtle("unnamed", "<unnamed> :post <post2> .");

        simulation.runQuery(DemandFixture.createRequest(
                "SELECT * { <me> :follows ?f . ?f :post ?post . ?post :text ?text . " + condition + " }"));

        assertThat(web.getHintedPaths()).containsExactlyInAnyOrder(StringUtils.split(expectedPaths));
    }
}
