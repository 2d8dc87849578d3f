package io.ltq.engine.demand;

import io.ltq.engine.simulation.SimulatedWeb;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code demand} has the rows of {@code query} if each triple is only in its subject's document. */
class SubjectDocumentTest {
    private final DemandFixture fixture = new DemandFixture();

    @ParameterizedTest
    @CsvSource(delimiterString = "=>", textBlock = """
            ?f :city 'Graz' ; :post ?post . ?post :text [] . ?reply :replyTo ?post                       => 1
            ?f :city 'Graz' ; :post ?post . ?post :text [] ; (^:replyTo|:quotes) ?reply                  => 1
            ?f :city 'Graz' ; :post ?post . ?post :text [] FILTER NOT EXISTS { ?reply :replyTo ?post }   => 0
            ?f :post ?post . ?post :author ?f                                                            => 2
            ?f :post ?post { SELECT ?post (COUNT(?f) AS ?n) { ?post :likedBy ?f } GROUP BY ?post }       => 1
            ?f :post ?post { SELECT ?post ?city { ?post :likedBy ?f . ?f :city ?city } }                 => 1
            """)
    void hasRowsOfQueryRule(String patterns, int expectedRowCount) {
        SimulatedWeb web = fixture.getWeb();
        web.putTurtle("me", "<me> :follows <bob>, <eve> .");
        web.putTurtle("bob", "<bob> :city 'Graz' ; :post <post> .");
        web.putTurtle("eve", "<eve> :city 'Linz' ; :post <reply> .");
        web.putTurtle("fan", "<fan> :city 'Wien' .");
        web.putTurtle("post", "<post> :text 'post' ; :author <bob> ; :likedBy <fan> .");
        web.putTurtle("reply", "<reply> :text 'reply' ; :author <eve> ; :replyTo <post> .");

        fixture.runQuery("SELECT * { <me> :follows ?f . " + patterns + " }", expectedRowCount);
    }
}
