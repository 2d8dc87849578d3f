package io.ltq.engine.execution;

import static io.ltq.engine.simulation.SimulatedWeb.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettledEventTest {
    private static final String VALUES = "select ?v { <me> :item ?item . ?item :value ?v }";

    private final Simulation simulation = new Simulation();
    private final SimulatedWeb web = simulation.getWeb();
    private final SimulatedLog log = simulation.createLog();
    private final List<QueryEvent> events = new ArrayList<>();
    private long settledAtMillis;

    @BeforeEach
    void createWeb() {
        web.putTurtle("me", "<me> :item <a/1>, <b/1>, <slow/1> .");
        web.setGenerator(path -> SimulatedWeb.createTurtle("<" + path + "> :value '" + path + "' ."));
        setDelays(Map.of("slow/1", 2_500));
    }

    @ParameterizedTest
    @CsvSource({",610", "50,60"})
    void settlesOnceOnlyStragglersRemain(Integer settleMs, int expectedMillis) {
        runQuery(Simulation.createRequest(VALUES).setSettleMs(settleMs));
        assertThat(settledAtMillis).isBetween((long) expectedMillis, expectedMillis + 5L);
        assertThat(listEventTypes()).containsExactly("Accepted", "Row", "Row", "Settled", "Row", "End");
        assertThat(events).contains(new QueryEvent.Settled(1));
    }

    @Test
    void followsLastRowOfQueryWithoutStragglers() {
        setDelays(Map.of());
        runQuery(Simulation.createRequest(VALUES + " order by ?v limit 2").setPreviewRows(0));
        assertThat(listEventTypes()).containsExactly("Accepted", "Row", "Row", "Settled", "End");
        assertThat(events).contains(new QueryEvent.Settled(0));
    }

    @Test
    void followsPreviewOfAllDocumentsRead() {
        setDelays(Map.of("slow/1", 2_500, "a/1", 450, "b/1", 590));
        runQuery(Simulation.createRequest(VALUES + " order by ?v limit 5"));
        int settledIndex = listEventTypes().indexOf("Settled");
        assertThat(((QueryEvent.Preview) events.get(settledIndex - 1)).rows()).hasSize(2);
        assertThat(settledAtMillis).isLessThan(620);
    }

    @Test
    void followsRowsThatAreNotYetDurable() {
        setDelays(Map.of("slow/1", 2_500, "b/1", 590));
        log.setLatencyMillis(200);
        runQuery(Simulation.createRequest(VALUES));
        assertThat(listEventTypes()).containsExactly("Accepted", "Row", "Row", "Settled", "Row", "End");
    }

    @Test
    void waitsForRedirectTargetOfSeed() {
        web.putResponse("moved", SimulatedWeb.createRedirect("slow/2"));
        setDelays(Map.of("slow/1", 2_500, "slow/2", 1_500));
        runQuery(Simulation.createRequest(VALUES).setSeeds(List.of(ORIGIN + "me", ORIGIN + "moved")));
        assertThat(settledAtMillis).isBetween(1_510L, 1_600L);
    }

    @Test
    void waitsForChangedDocument() {
        // As at an owner, a second request for the changed URL joins the first, which was sent at the start.
        web.setDelayMillis(path -> switch (path) {
            case "a/1" -> 1_510 - (int) simulation.getScheduler().getElapsedMillis();
            case "slow/1" -> 2_500;
            default -> 10;
        });
        // The other requests wait 1 s for the changed URL, so the default settleMs would end after 1,600 ms.
        runQuery(Simulation.createRequest(VALUES).setSettleMs(50).setChanged(List.of(ORIGIN + "a/1")));
        assertThat(settledAtMillis).isBetween(1_510L, 1_600L);
    }

    /** Only five prefetches of a pod are sent at once. */
    @ParameterizedTest
    @CsvSource({"5,600", "6,900"})
    void countsPrefetchedRequestAsOpenFromItsPrefetch(int prefetchCount, long expectedMillis) {
        setDelays(Map.of("slow/1", 2_500, "me", 300));
        List<String> urls = IntStream.range(0, prefetchCount)
                .mapToObj(index -> ORIGIN + "slow/" + (prefetchCount - index))
                .toList();
        runQuery(Simulation.createRequest(VALUES).setPrefetch(urls));
        assertThat(settledAtMillis).isBetween(expectedMillis, expectedMillis + 5);
    }

    @Test
    void waitsForRequiredDocument() {
        runQuery(Simulation.createRequest(VALUES).setRequired(":item"));
        assertThat(settledAtMillis).isGreaterThan(2_500);
    }

    /** The pod sends ten requests a second, or holds the others behind ten that it does not answer. */
    @ParameterizedTest
    @CsvSource({"10,1020,1100", "2000,610,615"})
    void countsNoWaitForPermitUnlessBehindStraggler(int firstDelayMillis, long minMillis, long maxMillis) {
        String items =
                IntStream.range(10, 25).mapToObj(index -> "<a/" + index + ">").collect(Collectors.joining(","));
        web.putTurtle("me", "<me> :item " + items + ", <slow/1> .");
        web.setDelayMillis(path -> {
            if (path.startsWith("a/")) {
                return firstDelayMillis + (path.compareTo("a/20") < 0 ? 0 : 1_000);
            }
            return path.equals("me") ? 10 : 4_000;
        });
        runQuery(Simulation.createRequest(VALUES));
        assertThat(settledAtMillis).isBetween(minMillis, maxMillis);
    }

    private void setDelays(Map<String, Integer> delayMillisByPath) {
        web.setDelayMillis(path -> delayMillisByPath.getOrDefault(path, 10));
    }

    private List<String> listEventTypes() {
        return events.stream().map(event -> event.getClass().getSimpleName()).toList();
    }

    private void runQuery(QueryRequest.Builder request) {
        QueryHandle query = simulation.startQuery(request, log);
        EventCursor cursor = new EventCursor(query, 0);
        Runnable reader = () -> {
            for (QueryEvent event = cursor.pollEvent(); event != null; event = cursor.pollEvent()) {
                events.add(event);
                if (event instanceof QueryEvent.Settled) {
                    settledAtMillis = simulation.getScheduler().getElapsedMillis();
                }
            }
        };
        query.addListener(reader);
        reader.run();
        simulation.finishQuery(query);
        assertThat(listEventTypes()).containsOnlyOnce("Settled");
    }
}
