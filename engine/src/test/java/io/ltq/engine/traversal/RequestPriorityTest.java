package io.ltq.engine.traversal;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Reachability;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import io.ltq.engine.spi.FetchPriority;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestPriorityTest {
    private static final String MATCHING_POSTS = "<seed> :post ?post . ?post :text ?text FILTER(?text = 'Oslo') ";

    private final Simulation simulation = new Simulation();
    private final SimulatedWeb web = simulation.getWeb();

    @BeforeEach
    void publishPosts() {
        web.putTurtle("seed", "<seed> :post <oslo>, <rome> .");
        web.putTurtle("oslo", "<oslo> :text 'Oslo'; :like <oslo-like> . <oslo-reply> :replyTo <oslo> .");
        web.putTurtle("rome", "<rome> :text 'Rome'; :like <rome-like> . <rome-reply> :replyTo <rome> .");
        web.putResponse("rome-like", SimulatedWeb.createRedirect("rome-like-moved"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "OPTIONAL { { ?post :like ?x . ?x :by ?user } UNION { ?y :replyTo ?post; :by ?user } }",
                "OPTIONAL { ?post :like ?x . ?x :by ?liker } OPTIONAL { ?y :replyTo ?post; :by ?author }"
            })
    void requestsOptionalLinksWithoutRequiredSolutionInBackground(String optionalPatterns) {
        simulation.runQuery("SELECT * { " + MATCHING_POSTS + optionalPatterns + " }");

        assertThat(web.listRequestedPaths(FetchPriority.BACKGROUND))
                .containsExactlyInAnyOrder("rome-like", "rome-like-moved", "rome-reply");
        assertThat(web.listRequestedPaths(FetchPriority.URGENT)).contains("oslo-like", "oslo-reply");
    }

    @Test
    void appliesToPatternRules() {
        simulation.runQuery(
                Simulation.createRequest("SELECT * { " + MATCHING_POSTS + "OPTIONAL { ?y :replyTo ?post } }")
                        .setReachability(Reachability.ofRule(Reachability.Rule.MATCH)));

        assertThat(web.listRequestedPaths(FetchPriority.BACKGROUND)).containsExactly("rome-reply");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                MATCHING_POSTS + "?post :like ?x . ?x :by ?user",
                "{ SELECT ?post { <seed> :post ?post } ORDER BY ?post LIMIT 5 } OPTIONAL { ?post :like ?x . ?x :by ?user }",
                "{ " + MATCHING_POSTS + "OPTIONAL { ?post :like ?x } } UNION { <seed> :post/:like/:by ?user }"
            })
    void keepsLinksInForegroundIfTheyMayAddRows(String pattern) {
        simulation.runQuery("SELECT * { " + pattern + " }");

        assertThat(web.getRequestedPaths()).contains("rome-like");
        assertThat(web.listRequestedPaths(FetchPriority.BACKGROUND)).isEmpty();
    }

    @Test
    void processesForegroundResponseBeforeEarlierBackgroundResponses() {
        web.putTurtle("rome-like", "<rome-like> :by <rome-liker> .");
        web.putTurtle("oslo-like", "<oslo-like> :by <oslo-liker> .");
        // Both likes arrive in the same millisecond, the background one first.
        web.setDelayMillis(path -> path.equals("oslo") || path.equals("rome-like") ? 20 : 10);

        simulation.runQuery("SELECT * { " + MATCHING_POSTS + "OPTIONAL { ?post :like/:by/:name ?name } }");

        assertThat(web.getRequestedPaths()).containsSubsequence("rome-like", "oslo-like", "oslo-liker", "rome-liker");
    }

    @Test
    void distinguishesFirstRequestsAndDocumentsNearSeed() {
        web.putTurtle("seed", "<seed> :next <list> .");
        web.putTurtle(
                "list",
                IntStream.range(0, 40)
                        .mapToObj(index -> "<list> :next <member" + index + "> .")
                        .collect(Collectors.joining()));
        web.putTurtle("member0", "<member0> :next <leaf> .");

        simulation.runQuery("SELECT * { <seed> :next+ ?document }");

        assertThat(web.listRequestedPaths(FetchPriority.URGENT)).hasSize(32).contains("seed", "list");
        assertThat(web.listRequestedPaths(FetchPriority.NEAR_SEED)).hasSize(10);
        assertThat(web.listRequestedPaths(FetchPriority.NORMAL)).containsExactly("leaf");
    }
}
