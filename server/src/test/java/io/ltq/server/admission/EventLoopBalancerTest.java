package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EventLoopBalancerTest {
    /** Runs its tasks only on request, and so starts no thread. */
    private static final class ManualLoop extends ScheduledThreadPoolExecutor {
        private final List<Runnable> tasks = new ArrayList<>();

        ManualLoop() {
            super(0);
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
        }

        void runTasks() {
            tasks.forEach(Runnable::run);
            tasks.clear();
        }
    }

    private final List<ManualLoop> loops =
            Stream.generate(ManualLoop::new).limit(4).toList();
    private long nowNanos;
    private final EventLoopBalancer balancer = new EventLoopBalancer(new EventLoops(loops, List.of()), () -> nowNanos);

    @Test
    void startsSimultaneousQueriesOnDifferentLoops() {
        assertThat(selectLoops(4)).doesNotHaveDuplicates();
    }

    @Test
    void avoidsALoopWhoseTasksWait() {
        for (int sample = 0; sample < 20; sample++) {
            probeAllLoopsAndStallTheFirst(20);
            loops.get(0).runTasks();
            assertThat(balancer.sampleLagSeconds(0.1)).isCloseTo(0.005, within(1e-9));
        }

        assertThat(selectLoops(9)).doesNotContain(loops.get(0));
    }

    @Test
    void reportsTheLagOfALoopThatRunsNoProbe() {
        probeAllLoopsAndStallTheFirst(1_000);
        probeAllLoopsAndStallTheFirst(1_000);

        assertThat(balancer.sampleLagSeconds(0.1)).isCloseTo(0.5, within(1e-9));
    }

    private void probeAllLoopsAndStallTheFirst(int stallMillis) {
        loops.forEach(loop -> balancer.probeNextLoop());
        loops.subList(1, 4).forEach(ManualLoop::runTasks);
        nowNanos += TimeUnit.MILLISECONDS.toNanos(stallMillis);
    }

    private List<ScheduledExecutorService> selectLoops(int queryCount) {
        return Stream.generate(balancer::selectEventLoop).limit(queryCount).toList();
    }
}
