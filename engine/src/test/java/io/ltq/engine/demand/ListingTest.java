package io.ltq.engine.demand;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.simulation.SimulatedWeb;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Filters on the values that a linking document states. */
class ListingTest {
    private static final String NEW_MEMBERS =
            "SELECT * { <c/> ldp:contains ?m . ?m :modified ?t ; :text ?text FILTER (?t > 5) }";

    private final DemandFixture fixture = new DemandFixture();
    private final SimulatedWeb web = fixture.getWeb();

    @Test
    void followsMemberUnlessAllListedValuesFail() {
        web.putTurtle(
                "c/",
                "<c/> ldp:contains <old>, <new>, <both>, <unlisted> . <old> :modified 1, 2 . <new> :modified 9 . <both> :modified 1, 8 .");
        web.setGenerator(path -> SimulatedWeb.createTurtle("<" + path + "> :text 'Hello' ."));
        web.putTurtle("unlisted", "<unlisted> :modified 7 ; :text 'Hello' .");

        assertThat(DemandFixture.listPaths(fixture.runQuery(NEW_MEMBERS, 3)))
                .containsExactlyInAnyOrder("c/", "new", "both", "unlisted");
    }

    @Test
    void followsMemberFromAnotherDocumentThatListsNoValue() {
        web.putTurtle("me", "<me> :box <dated/>, <plain/> .");
        web.putTurtle("dated/", "<dated/> ldp:contains <a>, <b> . <a> :modified 1 . <b> :modified 1 .");
        web.putTurtle("plain/", "<plain/> ldp:contains <a> .");

        QueryHandle query =
                fixture.runQuery("SELECT * { <me> :box/ldp:contains ?m . ?m :modified ?t FILTER (?t > 5) }", 0);

        assertThat(DemandFixture.listPaths(query)).contains("a").doesNotContain("b");
    }

    @ParameterizedTest
    @ValueSource(strings = {"?m :tag 'news'", "?m a :Note", "?m a ?type FILTER (?type = :Note)"})
    void ignoresConstantsAndTypes(String pattern) {
        web.putTurtle("c/", "<c/> ldp:contains <a> . <a> a ldp:Resource ; :tag 'other' .");
        web.putTurtle("a", "<a> a :Note ; :tag 'news' .");

        fixture.runQuery("SELECT * { <c/> ldp:contains ?m . " + pattern + " }", 1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ldp:contains+", "ldp:contains*/ldp:contains"})
    void followsInnerNodesOfClosureThatFailFilter(String path) {
        web.putTurtle("c/", "<c/> ldp:contains <c/old/> . <c/old/> :modified 1 .");
        web.putTurtle("c/old/", "<c/old/> ldp:contains <c/old/new> . <c/old/new> :modified 9 .");
        web.putTurtle("c/old/new", "<c/old/new> :text 'Hello' .");

        fixture.runQuery(NEW_MEMBERS.replace("ldp:contains", path), 1);
    }

    @Test
    void comparesListedValueWithValueOfSeed() {
        web.putTurtle("me", "<me> :lastVisit 5 ; :box <c/> .");
        web.putTurtle("c/", "<c/> ldp:contains <old>, <new> . <old> :modified 1 . <new> :modified 9 .");
        web.setGenerator(path -> SimulatedWeb.createTurtle("<" + path + "> :text 'Hello' ."));

        QueryHandle query = fixture.runQuery(
                "SELECT * { <me> :lastVisit ?since ; :box/ldp:contains ?m . ?m :modified ?t ; :text ?text FILTER (?t > ?since) }",
                1);

        assertThat(DemandFixture.listPaths(query)).containsExactlyInAnyOrder("me", "c/", "new");
    }

    @Test
    void readsLargeListingAsWhole() {
        String members = IntStream.range(0, 5_000)
                .mapToObj("<c/> ldp:contains <m%d> . "::formatted)
                .collect(Collectors.joining());
        String dates = IntStream.range(0, 5_000)
                .mapToObj(index -> "<m%d> :modified %d . ".formatted(index, 7 - index))
                .collect(Collectors.joining());
        web.putTurtle("c/", members + dates);
        web.setGenerator(path -> SimulatedWeb.createTurtle("<" + path + "> :text 'Hello' ."));

        QueryHandle query = fixture.getSimulation().runQuery(DemandFixture.createRequest(NEW_MEMBERS));

        assertThat(DemandFixture.listPaths(query)).containsExactlyInAnyOrder("c/", "m0", "m1");
    }
}
