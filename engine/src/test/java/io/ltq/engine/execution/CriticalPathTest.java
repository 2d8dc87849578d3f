package io.ltq.engine.execution;

import static io.ltq.engine.simulation.SimulatedWeb.ORIGIN;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.CriticalPath;
import io.ltq.api.CriticalPath.Step;
import io.ltq.engine.simulation.SimulatedLog;
import io.ltq.engine.simulation.SimulatedWeb;
import io.ltq.engine.simulation.Simulation;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CriticalPathTest {
    private static final String VALUES = "select ?v { <me> :item ?item . ?item :value ?v }";
    private static final Step SEED = new Step(ORIGIN + "me", 0, 50, 10);

    private final Simulation simulation = new Simulation();

    @BeforeEach
    void createWeb() {
        SimulatedWeb web = simulation.getWeb();
        web.putTurtle("me", "<me> :item <fast>, <slow>, <empty> .");
        web.putTurtle("fast", "<fast> :value 1 .");
        web.putTurtle("slow", "<slow> :value 2 .");
        web.putTurtle("empty", "");
        web.setPermitWaitMillis(50);
        web.setDelayMillis(path -> Map.of("slow", 300, "empty", 900).getOrDefault(path, 10));
    }

    @Test
    void logsChainsOfLastRowAndEnd() {
        SimulatedLog log = simulation.createLog();
        QueryHandle query = simulation.finishQuery(simulation.startQuery(Simulation.createRequest(VALUES), log));
        assertThat(query.getCriticalPath())
                .isEqualTo(new CriticalPath(
                        List.of(SEED, new Step(ORIGIN + "slow", 0, 50, 300)),
                        List.of(SEED, new Step(ORIGIN + "empty", 0, 50, 900))))
                .isEqualTo(QueryEngine.readQuery(log.getRecords()).getCriticalPath());
    }

    @Test
    void blamesRequestThatIsOpenAtDeadlineForRowsThatWaited() {
        CriticalPath path = simulation
                .runQuery(Simulation.createRequest(VALUES + " order by ?v limit 1")
                        .setTimeoutMs(500))
                .getCriticalPath();
        assertThat(path.end()).containsExactly(SEED, new Step(ORIGIN + "empty", 0, 0, 440));
        assertThat(path.lastRow()).isEqualTo(path.end());
    }
}
