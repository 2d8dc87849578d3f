package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ltq.cluster.Member;
import io.ltq.cluster.peer.transport.PeerLoad;
import io.ltq.fetch.BacklogExtent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class QueueMonitorTest {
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
    private final ManualLoop parsers = new ManualLoop();
    private long backlogDelayNanos;
    private long parserWaitNanos;
    private Map<Member, PeerLoad> peerLoads = Map.of();
    private BacklogExtent backlogExtent = BacklogExtent.NONE;
    private final QueueMonitor monitor = new QueueMonitor(
            new LoadSources(
                    loops,
                    Map.of("parsers", List.of(parsers)),
                    () -> peerLoads,
                    () -> backlogDelayNanos,
                    () -> parserWaitNanos,
                    () -> backlogExtent,
                    () -> 0,
                    () -> 0),
            () -> nowNanos);

    @Test
    void startsSimultaneousQueriesOnDifferentLoops() {
        assertThat(selectLoops(4)).doesNotHaveDuplicates();
    }

    @Test
    void limitsOtherNodesOnlyOnceDeferredRequestsWaitThreeTimesAsLongAsOtherWork() {
        backlogDelayNanos = TimeUnit.MILLISECONDS.toNanos(400);
        IntStream.range(0, 9).forEach(sample -> monitor.sampleQueues(0.1));
        assertThat(monitor.sampleQueues(0.1)).isGreaterThan(AdmissionPolicy.MAX_DELAY_SECONDS);
        assertThat(monitor.computeOwnerDelaySeconds()).isLessThan(WorkWindow.MAX_NODE_DELAY_SECONDS);

        backlogDelayNanos = TimeUnit.MILLISECONDS.toNanos(500);
        IntStream.range(0, 10).forEach(sample -> monitor.sampleQueues(0.1));
        assertThat(monitor.computeOwnerDelaySeconds()).isGreaterThan(WorkWindow.MAX_NODE_DELAY_SECONDS);
    }

    @Test
    void avoidsALoopWhoseTasksWait() {
        for (int sample = 0; sample < 10; sample++) {
            probeAllAndStall(loops.get(0), 20);
            loops.get(0).runTasks();
            monitor.sampleQueues(0.1);
        }

        assertThat(monitor.getDelays().get("query_loops").getAsDouble()).isCloseTo(0.005, within(1e-9));
        assertThat(selectLoops(9)).doesNotContain(loops.get(0));
    }

    @Test
    void reportsAPoolThatRunsNoProbeAlthoughTheLoopsAreIdle() {
        for (int sample = 0; sample < 9; sample++) {
            probeAllAndStall(parsers, 100);
            monitor.sampleQueues(0.1);
        }
        probeAllAndStall(parsers, 100);

        assertThat(monitor.sampleQueues(0.1)).isCloseTo(0.4, within(1e-9));
        assertThat(parsers.tasks).hasSize(1);
    }

    @Test
    void reportsAWidespreadConnectionBacklogAsAnOverload() {
        backlogExtent = BacklogExtent.WIDESPREAD;
        IntStream.range(0, 8).forEach(sample -> monitor.sampleQueues(0.1));

        assertThat(monitor.sampleQueues(0.1)).isGreaterThan(AdmissionPolicy.MAX_DELAY_SECONDS);
    }

    @Test
    void ignoresTheDelayedPathOfOnePeer() {
        peerLoads = Map.of(
                createMember("near"), new PeerLoad(new byte[0], 1_000_000),
                createMember("typical"), new PeerLoad(new byte[0], 2_000_000),
                createMember("delayed"), new PeerLoad(new byte[0], 200_000_000));
        IntStream.range(0, 9).forEach(sample -> monitor.sampleQueues(0.1));

        assertThat(monitor.sampleQueues(0.1)).isCloseTo(0.002, within(1e-9));
    }

    @Test
    void reportsBodiesThatWaitForAThreadAlthoughNoProbeWaits() {
        assertThat(sampleWithQueriesAwaitingParser(loops.size())).isLessThan(WorkWindow.TARGET_DELAY_SECONDS);
        assertThat(sampleWithQueriesAwaitingParser(3 * loops.size())).isGreaterThan(WorkWindow.TARGET_DELAY_SECONDS);
        assertThat(sampleWithQueriesAwaitingParser(0)).isZero();
    }

    private static Member createMember(String nodeId) {
        return new Member(nodeId, 1, "127.0.0.1", 0, 0, "http://127.0.0.1");
    }

    private double sampleWithQueriesAwaitingParser(int queryCount) {
        double delaySeconds = 0;
        for (int sample = 0; sample < 10; sample++) {
            nowNanos += TimeUnit.MILLISECONDS.toNanos(100);
            parserWaitNanos += queryCount * TimeUnit.MILLISECONDS.toNanos(100);
            delaySeconds = monitor.sampleQueues(0.1);
        }
        return delaySeconds;
    }

    private void probeAllAndStall(ManualLoop stalled, int stallMillis) {
        monitor.submitProbes();
        Stream.concat(loops.stream(), Stream.of(parsers))
                .filter(loop -> !loop.equals(stalled))
                .forEach(ManualLoop::runTasks);
        nowNanos += TimeUnit.MILLISECONDS.toNanos(stallMillis);
    }

    private List<ScheduledExecutorService> selectLoops(int queryCount) {
        return Stream.generate(monitor::selectEventLoop).limit(queryCount).toList();
    }
}
