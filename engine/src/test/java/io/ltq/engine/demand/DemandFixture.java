package io.ltq.engine.demand;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.RdfTerm;
import io.ltq.api.Reachability;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** Runs queries under {@code demand} on one simulated web, and checks that each has the rows of {@code query}. */
final class DemandFixture {
    private final Simulation simulation = new Simulation();

    static QueryRequest.Builder createRequest(String query) {
        return Simulation.createRequest(query).setReachability(Reachability.ofRule(Reachability.Rule.DEMAND));
    }

    static Map<Map<String, RdfTerm>, Long> countRows(QueryHandle query) {
        return Simulation.listRows(query).stream()
                .collect(Collectors.groupingBy(QueryEvent.Row::bindings, Collectors.counting()));
    }

    static Set<String> listPaths(QueryHandle query) {
        return Simulation.summarizeManifest(query).keySet();
    }

    static List<String> listSpeculativePaths(QueryHandle query) {
        List<String> paths = new ArrayList<>();
        query.iterateManifest().forEachRemaining(entry -> {
            if (Boolean.TRUE.equals(entry.speculative())) {
                paths.add(entry.url().replace(SimulatedWeb.ORIGIN, ""));
            }
        });
        return paths;
    }

    Simulation getSimulation() {
        return simulation;
    }

    SimulatedWeb getWeb() {
        return simulation.getWeb();
    }

    /** Requires an answer with {@code expectedRowCount} rows, and no ties at a LIMIT. */
    QueryHandle runQuery(String query, int expectedRowCount) {
        QueryHandle expected =
                simulation.runQuery(createRequest(query).setReachability(Reachability.ofRule(Reachability.Rule.QUERY)));
        QueryHandle actual = simulation.runQuery(createRequest(query));
        assertThat(expected.getRowCount()).isEqualTo(expectedRowCount);
        assertThat(countRows(actual)).as(actual::getExplanation).isEqualTo(countRows(expected));
        return actual;
    }
}
