package io.ltq.engine.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import io.ltq.api.ErrorCode;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.engine.record.RecordReader;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.SimulatedScheduler;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequiredDocumentsTest {
    private static final String NAMES = "SELECT ?name { <me> :follows ?f . ?f :name ?name }";
    private static final String FEED =
            "SELECT ?name { <me> :follows ?f . ?f :name ?name FILTER NOT EXISTS { <me> :blockList [ :blocks ?f ] } }";
    private static final String SEE_ALSO = "<http://www.w3.org/2000/01/rdf-schema#seeAlso>";
    private static final String IS_PRIMARY_TOPIC_OF = "<http://xmlns.com/foaf/0.1/isPrimaryTopicOf>";
    private static final String PREFERENCES_FILE = "<http://www.w3.org/ns/pim/space#preferencesFile>";
    private static final int BLOCK_LIST_DELAY_MILLIS = 1_000;

    private final Simulation simulation = new Simulation();
    private final SimulatedWeb web = simulation.getWeb();
    private final SimulatedScheduler scheduler = simulation.getScheduler();
    private final SimulatedLog log = simulation.createLog();

    RequiredDocumentsTest() {
        web.putTurtle("me", "<me> :follows <ann>, <troll>, <slow> ; :blockList <blocks> .");
        web.putTurtle("ann", "<ann> :name 'Ann' .");
        web.putTurtle("troll", "<troll> :name 'Troll' .");
        web.putTurtle("blocks", "<blocks> :blocks <troll> .");
        web.setDelayMillis(
                path -> Map.of("blocks", BLOCK_LIST_DELAY_MILLIS, "slow", 2_500).getOrDefault(path, 10));
    }

    @Test
    void previewsOnlyAfterRequiredDocumentsAreLogged() {
        log.setLatencyMillis(200);
        QueryHandle query = simulation.startQuery(createRequest(FEED), log);

        scheduler.runUntil(() -> query.getPreview() != null);

        assertThat(query.getPreview().rows())
                .extracting(row -> row.get("name").value())
                .containsExactly("Ann");
        assertThat(RecordReader.readRecords(log.getRecords()).pinnedDocuments()).hasSize(2);
        assertThat(web.listRequestedPaths(FetchPriority.URGENT)).contains("blocks");
    }

    @Test
    void fetchesOtherDocumentsMeanwhileButHoldsTheirRows() {
        QueryHandle query = simulation.startQuery(createRequest(NAMES), log);

        scheduler.runUntil(() -> query.getRowCount() > 0);

        assertThat(scheduler.getElapsedMillis()).isEqualTo(10 + BLOCK_LIST_DELAY_MILLIS + 3);
        assertThat(query.getRowCount()).isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource(value = Reachability.Rule.class, names = "PATH", mode = EnumSource.Mode.EXCLUDE)
    void readsPathUnderEveryRule(Reachability.Rule rule) {
        web.putResponse("blocks", SimulatedWeb.createRedirect("moved"));
        web.putTurtle("moved", "<blocks> :next <page2> .");

        QueryHandle query = simulation.runQuery(
                createRequest(NAMES).setRequired(":blockList/:next*").setReachability(Reachability.ofRule(rule)));

        assertThat(Simulation.summarizeManifest(query))
                .containsAllEntriesOf(Map.of("blocks", "redirected", "moved", "read", "page2", "absent"));
    }

    @ParameterizedTest
    @MethodSource("listUnavailableResponses")
    void failsWithoutAnyRow(FetchResult response, String expectedCause) {
        web.putResponse("blocks", response);

        assertUnavailable(runQuery(createRequest(NAMES)), "blocks is unavailable: " + expectedCause);
    }

    static Stream<Arguments> listUnavailableResponses() {
        FetchResult.Fetched fetched = (FetchResult.Fetched) SimulatedWeb.createTurtle("");
        return Stream.of(
                arguments(new FetchResult.Missed(Reason.TIMEOUT, 0), "failed, timeout"),
                arguments(new FetchResult.Missed(Reason.POD_RATE_LIMIT, 0), "skipped, pod_rate_limit"),
                arguments(new FetchResult.Denied(403), "denied, HTTP 403"),
                arguments(new FetchResult.NotRdf("text/plain"), "not_rdf, text/plain"),
                arguments(SimulatedWeb.createTurtle("<a"), "failed, parse_error"),
                arguments(fetched.asAnonymousCopy(), "read, anonymous_copy"));
    }

    @ParameterizedTest
    @CsvSource({"QUERY, blocks", "QUERY, settings", "DEMAND, blocks", "DEMAND, settings", "SOLID, blocks", "ALL, blocks"
    })
    void looksInExtendedProfileWhereRuleDoes(Reachability.Rule rule, String deniedPath) {
        web.putTurtle(
                "me", "<me> :follows <ann>, <troll> ; <http://www.w3.org/2000/01/rdf-schema#seeAlso> <settings> .");
        web.putTurtle("settings", "<me> :blockList <blocks> .");
        QueryRequest.Builder request = createRequest(NAMES).setReachability(Reachability.ofRule(rule));
        assertThat(Simulation.summarizeManifest(simulation.runQuery(request))).containsEntry("blocks", "read");

        web.putResponse(deniedPath, new FetchResult.Denied(403));

        assertUnavailable(runQuery(request), deniedPath + " is unavailable: denied");
    }

    @Test
    void failsAtDeadline() {
        assertUnavailable(runQuery(createRequest(NAMES).setTimeoutMs(500)), "blocks is unavailable: skipped, deadline");
    }

    @Test
    void failsIfWithinExcludesDocument() {
        Reachability rule = new Reachability(Reachability.Rule.QUERY, null, List.of(SimulatedWeb.ORIGIN + "ann"));
        assertUnavailable(runQuery(createRequest(NAMES).setReachability(rule)), "outside reachability.within");
    }

    @ParameterizedTest
    @CsvSource({"LIMIT 1, 50000", "LIMIT 0, 50000", "'', 2"})
    void readsRequiredDocumentsDespiteLimitOrBudget(String modifier, int maxDocuments) {
        QueryHandle query = simulation.runQuery(createRequest(NAMES + modifier).setMaxDocuments(maxDocuments));

        assertThat(Simulation.summarizeManifest(query)).containsEntry("blocks", "read");
    }

    @ParameterizedTest
    @CsvSource({"1, false, 2", "1, true, 1", "2, false, 1"})
    void keepsLoggedVersionAfterTakeover(int crashIndex, boolean isRecordDurable, int expectedRequestCount) {
        log.setCrash(crashIndex, isRecordDurable);
        simulation.awaitResult(simulation.startQuery(createRequest(FEED), log).getStopFuture());

        QueryHandle resumed = simulation.resumeQuery(log.createSuccessor());
        scheduler.runUntil(() -> resumed.getPreview() != null);
        assertThat(resumed.getPreview().rows()).hasSize(1);
        simulation.awaitResult(resumed.getStopFuture());

        assertThat(Simulation.getEnd(resumed).rowCount()).isOne();
        assertThat(web.getRequestedPaths()).filteredOn("blocks"::equals).hasSize(expectedRequestCount);
    }

    @Test
    void refusesMalformedPath() {
        assertThatThrownBy(() -> simulation
                        .getEngine()
                        .prepareQuery(
                                createRequest(NAMES).setRequired("ex:list").build()))
                .hasMessageStartingWith("required is not a SPARQL property path: line 1, column 1");
    }

    @ParameterizedTest
    @CsvSource({"SOLID, preferences", "ALL, preferences", "SOLID, settings"})
    void looksInPreferencesFileAndItsExtendedProfile(Reachability.Rule rule, String linkingPath) {
        String link = "<me> :blockList <blocks> .";
        web.putTurtle("me", "<me> :follows <ann> ; " + PREFERENCES_FILE + " <preferences> .");
        web.putTurtle(
                "preferences", "<me> " + SEE_ALSO + " <settings> ." + (linkingPath.equals("preferences") ? link : ""));
        web.putTurtle(
                "settings",
                "<me> " + SEE_ALSO + " <preferences>, <me> ." + (linkingPath.equals("settings") ? link : ""));
        QueryRequest.Builder request = createRequest(NAMES).setReachability(Reachability.ofRule(rule));
        assertThat(simulation.runQuery(request).getRowCount()).isPositive();

        web.putResponse("blocks", new FetchResult.Missed(Reason.TIMEOUT, 0));

        assertUnavailable(runQuery(request), "blocks is unavailable: failed");
    }

    @Test
    void failsIfPreferencesFileFails() {
        web.putTurtle("me", "<me> :follows <ann> ; " + PREFERENCES_FILE + " <preferences> .");
        web.putResponse("preferences", new FetchResult.Missed(Reason.TIMEOUT, 0));

        assertUnavailable(
                runQuery(createRequest(NAMES).setReachability(Reachability.ofRule(Reachability.Rule.SOLID))),
                "preferences is unavailable: failed");
    }

    @ParameterizedTest
    @MethodSource("listUnavailableResponses")
    void failsIfExtendedProfileIsUnavailable(FetchResult response, String expectedCause) {
        web.putTurtle("me", "<me> :follows <ann> ; :blockList <blocks> ; " + IS_PRIMARY_TOPIC_OF + " <home> .");
        web.putResponse("home", SimulatedWeb.createRedirect("page"));
        web.putResponse("page", response);

        for (Reachability.Rule rule : List.of(
                Reachability.Rule.QUERY, Reachability.Rule.DEMAND, Reachability.Rule.SOLID, Reachability.Rule.ALL)) {
            assertUnavailable(
                    runQuery(createRequest(NAMES).setReachability(Reachability.ofRule(rule))),
                    "page is unavailable: " + expectedCause);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "SOLID, " + PREFERENCES_FILE + ", home, page",
        "SOLID, " + PREFERENCES_FILE + ", private, private",
        "SOLID, " + SEE_ALSO + ", profile-of-page, page",
        "SOLID, " + SEE_ALSO + ", profile-of-private, private",
        "QUERY, " + IS_PRIMARY_TOPIC_OF + ", outside, outside"
    })
    void answersWithHintIfLinkedDocumentHasNoTriplesForReader(
            Reachability.Rule rule, String predicate, String linkedPath, String expectedPath) {
        web.putTurtle(
                "me", "<me> :follows <ann>, <troll> ; :blockList <blocks> ; " + predicate + " <" + linkedPath + "> .");
        web.putTurtle("profile-of-page", "<me> " + IS_PRIMARY_TOPIC_OF + " <page> .");
        web.putTurtle("profile-of-private", "<me> " + SEE_ALSO + " <private> .");
        web.putResponse("home", SimulatedWeb.createRedirect("page"));
        web.putResponse("page", new FetchResult.NotRdf("text/html"));
        web.putResponse("private", new FetchResult.Denied(401));
        List<String> within = Stream.of("ann", "troll", "blocks", "home", "p")
                .map(SimulatedWeb.ORIGIN::concat)
                .toList();

        QueryHandle query = runQuery(createRequest(FEED).setReachability(new Reachability(rule, null, within)));

        assertThat(query.getRowCount()).isOne();
        assertThat(Simulation.getEnd(query).hints())
                .singleElement()
                .asString()
                .contains("required", "/" + expectedPath);
    }

    @ParameterizedTest
    @ValueSource(strings = {"page", "moved"})
    void failsIfPathLaterEntersPreferencesFileThatIsNotRdf(String path) {
        web.putTurtle("me", "<me> :follows <ann> ; :blockList <blocks> ; " + PREFERENCES_FILE + " <home>, <moved> .");
        web.putTurtle("blocks", "<blocks> :next <" + path + "> .");
        web.putResponse("home", SimulatedWeb.createRedirect("page"));
        web.putResponse("moved", SimulatedWeb.createRedirect("page"));
        web.putResponse("page", new FetchResult.NotRdf("text/html"));

        assertUnavailable(
                runQuery(createRequest(NAMES)
                        .setRequired(":blockList/:next")
                        .setReachability(Reachability.ofRule(Reachability.Rule.SOLID))),
                "page is unavailable: not_rdf");
    }

    /** The eleventh redirect from hop0 is deferred until the block list links to the middle of the chain. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void requiresTargetOfRedirectChainThatPathShortensLater(boolean isTargetRdf) {
        web.putTurtle("me", "<me> :follows <ann> ; :blockList <hop0>, <blocks> .");
        web.putTurtle("blocks", "<blocks> :next <hop5> .");
        for (int hop = 0; hop < 11; hop++) {
            web.putResponse("hop" + hop, SimulatedWeb.createRedirect("hop" + (hop + 1)));
        }
        web.putResponse("hop11", isTargetRdf ? SimulatedWeb.createTurtle("") : new FetchResult.NotRdf("text/html"));

        QueryHandle query = runQuery(createRequest(NAMES).setRequired(":blockList/:next"));

        if (isTargetRdf) {
            assertThat(query.getTerminalEvent()).isInstanceOf(QueryEvent.End.class);
            assertThat(Simulation.summarizeManifest(query)).containsEntry("hop11", "read");
        } else {
            assertUnavailable(query, "hop11 is unavailable: not_rdf");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "preferences, CREDENTIAL_WITHHELD, true",
        "preferences, BLOCKED_ADDRESS, true",
        "home, BLOCKED_ADDRESS, false",
        "home, CREDENTIAL_WITHHELD, false",
        "blocks, BLOCKED_ADDRESS, false"
    })
    void toleratesWithheldCredentialAndBlockedAddressOnlyForPreferencesFile(
            String path, Reason reason, boolean isAnswered) {
        web.putTurtle(
                "me",
                "<me> :follows <ann> ; :blockList <blocks> ; " + PREFERENCES_FILE + " <preferences> ; "
                        + IS_PRIMARY_TOPIC_OF + " <home> .");
        web.putResponse(path, new FetchResult.Missed(reason, 0));

        QueryHandle query =
                runQuery(createRequest(NAMES).setReachability(Reachability.ofRule(Reachability.Rule.SOLID)));

        if (isAnswered) {
            assertThat(query.getRowCount()).isOne();
            assertThat(Simulation.getEnd(query).hints())
                    .singleElement()
                    .asString()
                    .contains(reason.getWireName());
        } else {
            assertUnavailable(query, path + " is unavailable: skipped");
        }
    }

    @Test
    void looksInRedirectTargetThatWasFirstLinkedOutsideWithin() {
        web.putTurtle("me", "<me> :follows <ann>, <troll> ; " + SEE_ALSO + " <old>, <moved> .");
        web.putResponse("old", SimulatedWeb.createRedirect("moved"));
        web.putTurtle("moved", "<me> :blockList <blocks> .");
        List<String> within = Stream.of("ann", "troll", "blocks", "old")
                .map(SimulatedWeb.ORIGIN::concat)
                .toList();
        QueryRequest.Builder request =
                createRequest(FEED).setReachability(new Reachability(Reachability.Rule.QUERY, null, within));
        assertThat(Simulation.getEnd(simulation.runQuery(request)).hints()).isEmpty();

        web.putResponse("blocks", new FetchResult.Missed(Reason.TIMEOUT, 0));

        assertUnavailable(runQuery(request), "blocks is unavailable: failed");
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 2 * BLOCK_LIST_DELAY_MILLIS})
    void ignoresProfileOutsideWithinThatOnlyTheQueryReachesByRedirect(int redirectDelayMillis) {
        web.putTurtle("me", "<me> :follows <ann>, <old> ; :blockList <blocks> .");
        web.putTurtle("blocks", "<blocks> " + SEE_ALSO + " <page> .");
        web.putResponse("old", SimulatedWeb.createRedirect("page"));
        web.putResponse("page", new FetchResult.NotRdf("text/html"));
        web.setDelayMillis(path -> Map.of("blocks", BLOCK_LIST_DELAY_MILLIS, "old", redirectDelayMillis)
                .getOrDefault(path, 10));
        List<String> within = Stream.of("ann", "blocks", "old")
                .map(SimulatedWeb.ORIGIN::concat)
                .toList();

        QueryHandle query = runQuery(createRequest(NAMES)
                .setRequired(":blockList/:next")
                .setReachability(new Reachability(Reachability.Rule.QUERY, null, within)));

        assertThat(query.getRowCount()).isOne();
        assertThat(Simulation.getEnd(query).hints()).singleElement().asString().contains("/page", "within");
    }

    private static QueryRequest.Builder createRequest(String query) {
        return Simulation.createRequest(query).setRequired(":blockList");
    }

    private QueryHandle runQuery(QueryRequest.Builder request) {
        QueryHandle query = simulation.startQuery(request, simulation.createLog());
        simulation.awaitResult(query.getStopFuture());
        return query;
    }

    private static void assertUnavailable(QueryHandle query, String expectedDetail) {
        assertThat(query.getTerminalEvent()).isInstanceOfSatisfying(QueryEvent.Failure.class, failure -> {
            assertThat(failure.code()).isEqualTo(ErrorCode.REQUIRED_DOCUMENT_UNAVAILABLE);
            assertThat(failure.detail()).contains(expectedDetail);
        });
        assertThat(query.getRowCount()).isZero();
    }
}
