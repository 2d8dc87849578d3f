package io.ltq.engine.execution;

import static io.ltq.engine.simulation.SimulatedWeb.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Completeness;
import io.ltq.api.ManifestEntry;
import io.ltq.api.QueryDelay;
import io.ltq.api.QueryPriority;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.engine.memory.MemoryAccount;
import io.ltq.engine.memory.MemoryPool;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code previous}, {@code reuseSeconds}, {@code changed} and {@code prefetch}, one rule at a time. */
class RefreshTest {
    private static final String VALUES = "select ?v { <me> :item ?item . ?item :value ?v }";

    private final Simulation simulation = new Simulation();
    private final SimulatedWeb web = simulation.getWeb();

    @BeforeEach
    void createWeb() {
        web.putTurtle("me", "<me> :item <a>, <b> .");
        web.setGenerator(path -> SimulatedWeb.createTurtle("<" + path + "> :value 1 ; :label 'text' ."));
    }

    @Test
    void reusesEveryFinalOutcomeWithoutRequest() {
        web.putTurtle("me", "<me> :item <a>, <denied>, <absent>, <image>, <moved> .");
        web.putResponse("denied", new FetchResult.Denied(403));
        web.putResponse("absent", new FetchResult.Absent(404));
        web.putResponse("image", new FetchResult.NotRdf("image/png"));
        web.putResponse("moved", SimulatedWeb.createRedirect("b"));
        QueryHandle first = simulation.runQuery(createRequest());
        QueryHandle second = refreshQuery(first, createRequest().setReuseSeconds(10));

        assertThat(second.getAccepted().previousUsed()).isTrue();
        assertThat(web.getRequestedPaths()).isEmpty();
        assertThat(Simulation.summarizeManifest(second)).isEqualTo(Simulation.summarizeManifest(first));
        assertThat(listReusedPaths(second)).hasSize(7);
        assertThat(Simulation.getEnd(second).reusedCount()).isEqualTo(7);
        assertThat(second.iterateManifest()).toIterable().allMatch(entry -> entry.fetchedAt() != null);
    }

    @Test
    void prolongsNoDocumentAlongChain() {
        QueryHandle query = simulation.runQuery(createRequest());
        List<Integer> reusedCounts = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            simulation.getScheduler().advanceMillis(4_000);
            query = refreshQuery(query, createRequest().setReuseSeconds(10));
            reusedCounts.add(Simulation.getEnd(query).reusedCount());
        }
        assertThat(reusedCounts).containsExactly(3, 3, 0, 3);
    }

    @Test
    void ignoresPreviousOfAnotherScope() {
        QueryHandle first = simulation.runQuery(createRequest());
        for (Caller caller : List.of(new Caller("bob", null, "scope of bob"), new Caller(null, null))) {
            QueryHandle second = simulation.finishQuery(simulation.startRefresh(
                    createRequest().setReuseSeconds(10), first, caller, simulation.createLog()));
            assertThat(second.getAccepted().previousUsed()).isFalse();
            assertThat(listReusedPaths(second)).isEmpty();
            assertThat(web.listRequestedPaths(FetchPriority.PREFETCH)).isEmpty();
        }
    }

    @Test
    void reusesDocumentsOfRunningQuery() {
        web.setDelayMillis(path -> path.equals("b") ? 1_000 : 10);
        QueryHandle first = simulation.startQuery(createRequest(), simulation.createLog());
        simulation.getScheduler().advanceMillis(100);
        assertThat(listReusedPaths(refreshQuery(first, createRequest().setReuseSeconds(10))))
                .containsExactlyInAnyOrder("me", "a");
    }

    @Test
    void reusesBlockOnlyIfItHasAllPredicates() {
        web.putTurtle("me", "<me> :item <a>, <b>, <c>, <d> .");
        String withLabels = "select * { <me> :item ?item . ?item :value ?v ; :label ?label }";
        QueryHandle wide =
                simulation.runQuery(Simulation.createRequest(withLabels).setRetainDocuments(true));
        QueryHandle narrow = refreshQuery(wide, createRequest().setReuseSeconds(10));
        assertThat(listReusedPaths(narrow)).hasSize(5);

        // Every other document has come as a whole body.
        QueryHandle wideAgain =
                refreshQuery(narrow, Simulation.createRequest(withLabels).setReuseSeconds(10));
        assertThat(listReusedPaths(wideAgain)).hasSize(2);
        assertThat(wideAgain.getRowCount()).isEqualTo(4);
    }

    @Test
    void reusesNoRequiredDocumentThatTheRuleReachesFirst() {
        web.putTurtle("me", "<me> :item <a>, <b> ; :settings <settings> .");
        web.putTurtle("settings", "<settings> :blockList <a> .");
        QueryHandle first = simulation.runQuery(createRequest().setRequired(":settings/:blockList"));
        QueryHandle second = refreshQuery(
                first, createRequest().setRequired(":settings/:blockList").setReuseSeconds(10));
        assertThat(listReusedPaths(second)).containsExactly("b");
    }

    @Test
    void requestsAnonymousCopyAndFailuresAgain() {
        web.putTurtle("me", "<me> :item <copy>, <malformed>, <error>, <limited> .");
        web.putResponse("copy", ((FetchResult.Fetched) SimulatedWeb.createTurtle("")).asAnonymousCopy());
        web.putTurtle("malformed", "truncated");
        web.putResponse("error", new FetchResult.Missed(Reason.HTTP_ERROR, 503, "status 503"));
        web.putResponse("limited", new FetchResult.Missed(Reason.POD_RATE_LIMIT, 0));
        refreshQuery(simulation.runQuery(createRequest()), createRequest().setReuseSeconds(10));
        assertThat(web.getRequestedPaths()).containsOnly("copy", "malformed", "error", "limited");
    }

    @Test
    void skipsRecentTimeoutUnlessSeedOrChanged() {
        web.putResponse("b", new FetchResult.Missed(Reason.TIMEOUT, 0, "no response"));
        QueryHandle first = simulation.runQuery(createRequest());
        simulation.getScheduler().advanceMillis(6_000);
        QueryHandle second = refreshQuery(first, createRequest().setReuseSeconds(10));
        assertThat(Simulation.summarizeManifest(second)).containsEntry("b", "pod_unavailable");
        assertThat(listReusedPaths(second)).containsExactlyInAnyOrder("me", "a");

        for (QueryRequest.Builder request : List.of(
                createRequest().setSeeds(listUrls("me", "b")), createRequest().setChanged(listUrls("b")))) {
            assertThat(Simulation.summarizeManifest(refreshQuery(second, request.setReuseSeconds(10))))
                    .containsEntry("b", "timeout");
        }
        simulation.getScheduler().advanceMillis(6_000);
        assertThat(Simulation.summarizeManifest(
                        refreshQuery(second, createRequest().setReuseSeconds(10))))
                .containsEntry("b", "timeout");
    }

    @Test
    void readsChangedDocumentAndItsTargetsPastCaches() {
        web.putTurtle("me", "<me> :item <a>, <b>, <moved> .");
        web.putResponse("moved", SimulatedWeb.createRedirect("a"));
        QueryHandle first = simulation.runQuery(createRequest());
        QueryHandle second =
                refreshQuery(first, createRequest().setReuseSeconds(10).setChanged(listUrls("moved#it", "unreached")));
        assertThat(web.getUncachedPaths()).containsExactlyInAnyOrder("moved", "a", "unreached");
        assertThat(Simulation.summarizeManifest(second)).doesNotContainKey("unreached");
        assertThat(listReusedPaths(second)).containsExactlyInAnyOrder("me", "b");
    }

    @Test
    void readsChangedDocumentInAnySpellingWithoutPrevious() {
        web.putResponse("a", SimulatedWeb.createRedirect("c"));
        simulation.runQuery(createRequest().setChanged(List.of("HTTPS://Pods.test:443/%61")));
        // The changed URL is requested as it is spelled, since a document's relative IRIs resolve against that
        // spelling.
        assertThat(web.getUncachedPaths()).containsExactly("HTTPS://Pods.test:443/%61", "a", "c");
    }

    @ParameterizedTest
    @ValueSource(strings = {"<me> :item <a>, <moved> .", "<me> :item <a> ."})
    void readsTargetOfNewRedirectPastCachesIfAnotherLinkReachesItFirst(String profile) {
        web.putTurtle("me", profile);
        QueryHandle first = simulation.runQuery(createRequest());
        web.putResponse("moved", SimulatedWeb.createRedirect("movedAgain"));
        web.putResponse("movedAgain", SimulatedWeb.createRedirect("a"));
        web.putTurtle("a", "<a> :value 2 .");
        QueryHandle second =
                refreshQuery(first, createRequest().setReuseSeconds(10).setChanged(listUrls("moved")));
        assertThat(second.getRow(0).bindings().get("v").value()).isEqualTo("2");
        assertThat(web.getRequestedPaths()).containsExactly("moved", "movedAgain", "a");
        assertThat(web.getUncachedPaths()).isEqualTo(web.getRequestedPaths());
    }

    @Test
    void ignoresPrefetchedVersionOfChangedTarget() {
        web.putResponse("moved", SimulatedWeb.createRedirect("a"));
        QueryHandle query = simulation.startQuery(
                createRequest().setPrefetch(listUrls("a")).setChanged(listUrls("moved")), simulation.createLog());
        simulation.getScheduler().advanceMillis(5);
        web.putTurtle("a", "<a> :value 2 .");
        assertThat(Simulation.listRows(simulation.finishQuery(query)))
                .extracting(row -> row.bindings().get("v").value())
                .containsExactlyInAnyOrder("1", "2");
    }

    @ParameterizedTest
    @CsvSource({"30000, 1100", "400, 200"})
    void bypassesCachesInsteadOfWaitingForSlowChangedUrl(int timeoutMs, int maxElapsedMillis) {
        QueryHandle first = simulation.runQuery(createRequest());
        web.setDelayMillis(path -> path.equals("hanging") ? 3_000 : 10);
        long startMillis = simulation.getScheduler().getElapsedMillis();
        QueryHandle second = refreshQuery(
                first,
                createRequest().setTimeoutMs(timeoutMs).setReuseSeconds(10).setChanged(listUrls("hanging")));
        assertThat(simulation.getScheduler().getElapsedMillis() - startMillis).isLessThan(maxElapsedMillis);
        assertThat(Simulation.getEnd(second).status()).isEqualTo(Completeness.COMPLETE);
        assertThat(web.getUncachedPaths()).containsExactly("hanging", "me", "a", "b");
    }

    @Test
    void bypassesCachesIfChangedUrlWasSkipped() {
        QueryHandle first = simulation.runQuery(createRequest());
        web.putResponse("limited", new FetchResult.Missed(Reason.POD_RATE_LIMIT, 0));
        refreshQuery(first, createRequest().setReuseSeconds(10).setChanged(listUrls("limited")));
        assertThat(web.getUncachedPaths()).containsExactly("limited", "me", "a", "b");
    }

    @Test
    void prefetchesInOneRoundAndIgnoresUnreachedDocuments() {
        web.putTurtle("stray", "<me> :item <stray> . <stray> :value 2 .");
        web.setDelayMillis(path -> switch (path) {
            case "me" -> 110;
            case "hanging" -> 3_000;
            default -> 100;
        });
        QueryHandle query =
                simulation.runQuery(createRequest().setPrefetch(listUrls("me", "a#it", "a", "b", "stray", "hanging")));
        assertThat(web.getRequestedPaths()).containsExactly("me", "a", "b", "stray", "hanging");
        assertThat(simulation.getScheduler().getElapsedMillis()).isLessThan(150);
        assertThat(Simulation.summarizeManifest(query)).containsOnlyKeys("me", "a", "b");
        assertThat(Simulation.getEnd(query).status()).isEqualTo(Completeness.COMPLETE);
        assertThat(listReusedPaths(query)).isEmpty();
    }

    @Test
    void requestsChangedUrlOutsideScopeOnlyIfRedirectLeadsThere() {
        web.putResponse("a", SimulatedWeb.createRedirect("target"));
        simulation.runQuery(createScopedRequest("a").setChanged(listUrls("b", "unreached", "target")));
        assertThat(web.getRequestedPaths()).containsExactly("me", "a", "target");
        assertThat(web.getUncachedPaths()).containsExactly("target");
    }

    @Test
    void requestsChangedSeedOutsideScopeFirst() {
        web.putResponse("moved", SimulatedWeb.createRedirect("me"));
        simulation.runQuery(
                createScopedRequest("a").setSeeds(listUrls("me", "moved")).setChanged(listUrls("moved")));
        assertThat(web.getUncachedPaths()).containsExactly("moved", "me");
    }

    @Test
    void readsNewTargetOfChangedUrlOutsideScopeThatPreviousQueryReached() {
        web.putResponse("b", SimulatedWeb.createRedirect("outside"));
        QueryHandle first = simulation.runQuery(createScopedRequest("a", "b"));
        web.putResponse("outside", SimulatedWeb.createRedirect("a"));
        refreshQuery(first, createScopedRequest("a", "b").setReuseSeconds(10).setChanged(listUrls("outside")));
        assertThat(web.getUncachedPaths()).containsExactly("outside", "a");
    }

    @Test
    void prefetchesOnlyWithinScope() {
        simulation.runQuery(createRequest()
                .setReachability(new Reachability(Reachability.Rule.QUERY, null, listUrls("a")))
                .setPrefetch(listUrls("a", "b", "a/../b")));
        assertThat(web.getRequestedPaths()).containsOnly("me", "a");
    }

    @Test
    void prefetchesDocumentsOfPreviousThatRetainedNone() {
        web.setDelayMillis(path -> path.equals("me") ? 20 : 10);
        QueryHandle second =
                refreshQuery(simulation.runQuery(VALUES), createRequest().setReuseSeconds(10));
        assertThat(web.listRequestedPaths(FetchPriority.PREFETCH)).containsExactlyInAnyOrder("a", "b");
        assertThat(Simulation.getEnd(second).reusedCount()).isZero();
    }

    @Test
    void keepsLoggedReuseAfterTakeover() {
        QueryHandle first = simulation.runQuery(createRequest());
        web.setDelayMillis(path -> path.equals("b") ? 10 : 1_000);
        web.putTurtle("b", "<b> :item <slow> .");
        SimulatedLog log = simulation.createLog();
        QueryHandle interrupted = simulation.startRefresh(
                Simulation.createRequest("select ?v { <me> :item+ ?item . ?item :value ?v }")
                        .setReuseSeconds(10)
                        .setChanged(listUrls("b")),
                first,
                Caller.ANONYMOUS,
                log);
        simulation.getScheduler().advanceMillis(100);
        interrupted.abandonQuery();
        simulation.awaitResult(interrupted.getStopFuture());

        QueryHandle resumed = simulation.finishQuery(simulation.resumeQuery(log.createSuccessor()));
        assertThat(resumed.getAccepted().previousUsed()).isTrue();
        assertThat(listReusedPaths(resumed)).containsExactlyInAnyOrder("me", "a");
        assertThat(web.getUncachedPaths()).containsExactly("b", "b");
    }

    @Test
    void retainsNothingThatAnotherCredentialMayHaveRead() {
        QueryHandle first = simulation.startQuery(createRequest(), simulation.createLog());
        first.changeCaller(new Caller(null, null, "another scope"));
        simulation.finishQuery(first);
        assertThat(simulation.getEngine().getStatistics().getRetainedDocumentBytes())
                .isZero();
        assertThat(listReusedPaths(refreshQuery(first, createRequest().setReuseSeconds(10))))
                .isEmpty();
    }

    @Test
    void dropsRetainedDocumentsForWorkingMemory() {
        MemoryPool pool = MemoryPool.ofHeap();
        MemoryAccount bodies = MemoryAccount.ofWorkingMemory("bodies", 0, Long.MAX_VALUE);
        pool.addAccounts(List.of(bodies));
        simulation.getEngine().joinMemoryPool(pool);
        QueryHandle first = simulation.runQuery(createRequest());

        bodies.addUsage(Runtime.getRuntime().maxMemory());
        assertThat(simulation.getEngine().getStatistics().getRetainedDocumentBytes())
                .isZero();

        bodies.addUsage(-bodies.getUsedBytes());
        QueryHandle second = refreshQuery(first, createRequest().setReuseSeconds(10));
        assertThat(listReusedPaths(second)).isEmpty();
        assertThat(listReusedPaths(refreshQuery(second, createRequest().setReuseSeconds(10))))
                .hasSize(3);
    }

    @Test
    void sendsEveryRequestOfBatchQueryWithItsPriority() {
        simulation.runQuery(Simulation.createRequest(VALUES).setPriority(QueryPriority.BATCH));
        assertThat(web.listRequestedPaths(FetchPriority.BATCH)).containsExactlyInAnyOrder("me", "a", "b");
    }

    @Test
    void extendsDeadlineOfBatchQueryByItsWaitsForPermits() {
        web.setPermitWaitMillis(8_000);
        QueryHandle query = simulation.runQuery(
                createRequest().setPriority(QueryPriority.BATCH).setTimeoutMs(1_000));
        assertThat(Simulation.getEnd(query).status()).isEqualTo(Completeness.COMPLETE);
        assertThat(query.getDelay().msByCause().get(QueryDelay.Cause.YIELD)).isBetween(16_000L, 16_500L);
    }

    @Test
    void endsBatchQueryThatDoesNotWaitAtItsDeadline() {
        web.setGenerator(path -> SimulatedWeb.createTurtle("<" + path + "> :item <" + path + "x> ."));
        web.setDelayMillis(path -> 100);
        QueryHandle query = simulation.runQuery(Simulation.createRequest("select * { <a> :item+ ?item }")
                .setPriority(QueryPriority.BATCH)
                .setTimeoutMs(1_000));
        assertThat(Simulation.getEnd(query).reasons()).containsKey(Reason.DEADLINE);
        assertThat(simulation.getScheduler().getElapsedMillis()).isLessThan(1_600);
    }

    private static QueryRequest.Builder createScopedRequest(String... paths) {
        return createRequest().setReachability(new Reachability(Reachability.Rule.QUERY, null, listUrls(paths)));
    }

    private static QueryRequest.Builder createRequest() {
        return Simulation.createRequest(VALUES).setRetainDocuments(true);
    }

    private static List<String> listUrls(String... paths) {
        return Stream.of(paths).map(path -> ORIGIN + path).toList();
    }

    private static List<String> listReusedPaths(QueryHandle query) {
        List<ManifestEntry> entries = new ArrayList<>();
        query.iterateManifest().forEachRemaining(entries::add);
        return entries.stream()
                .filter(entry -> entry.reused() != null)
                .map(ManifestEntry::url)
                .map(url -> url.replace(ORIGIN, ""))
                .toList();
    }

    private QueryHandle refreshQuery(QueryHandle previous, QueryRequest.Builder request) {
        web.getRequestedPaths().clear();
        return simulation.finishQuery(
                simulation.startRefresh(request, previous, Caller.ANONYMOUS, simulation.createLog()));
    }
}
