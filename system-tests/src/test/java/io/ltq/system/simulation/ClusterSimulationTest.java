package io.ltq.system.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.system.simulation.ClusterSimulation.Result;
import io.ltq.system.simulation.SimulatedCluster.Feature;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Dltq.firstSeed=N -Dltq.seedCount=1} repeats a failed seed. */
@EnabledIf(
        value = "io.ltq.fetch.Transports#isEpoll",
        disabledReason = "the simulated sockets report Linux's error numbers")
class ClusterSimulationTest {
    /** One seed per core exhausts the test heap on a large machine. */
    private static final int MAX_CONCURRENT_SEED_COUNT = 6;

    @Test
    void keepsPromises() {
        runSeeds(Long.getLong("ltq.firstSeed", 0), Long.getLong("ltq.seedCount", 4), FaultInjector::injectFault);
    }

    @Test
    void keepsPromisesAtDirectOrigins() {
        runSeeds(
                Long.getLong("ltq.firstSeed", 0),
                Long.getLong("ltq.seedCount", 6),
                Set.of(Feature.DIRECT_ORIGINS),
                FaultInjector::injectFault);
    }

    @Test
    void keepsPromisesWhenPodsOfPausedServerChangeOwner() {
        runSeeds(
                Long.getLong("ltq.firstSeed", 0),
                Long.getLong("ltq.seedCount", 4),
                FaultInjector::injectOwnerChangeAtPausedServer);
    }

    @ParameterizedTest
    @MethodSource("listCompoundFaults")
    @Tag("slow")
    void keepsPromisesThroughCompoundFault(Consumer<FaultInjector> faultAction) {
        runSeeds(Long.getLong("ltq.firstSeed", 0), Long.getLong("ltq.seedCount", 30), faultAction);
    }

    /** Each exposes defects that independent faults do not; see journal/cluster-simulation.md. */
    static List<Named<Consumer<FaultInjector>>> listCompoundFaults() {
        return List.of(
                Named.of("route change", FaultInjector::injectRouteChange),
                Named.of("pause on a slow route", FaultInjector::injectPauseOnSlowRoute),
                Named.of("cluster pause", FaultInjector::injectClusterPause));
    }

    @Test
    @Tag("slow")
    void keepsPromisesWithManySeeds() {
        assertThat(runSeeds(0, 200, FaultInjector::injectFault))
                .extracting(Result::counts)
                .anyMatch(counts -> counts.takeoverCount() > 0)
                .anyMatch(counts -> counts.busyCount() > 0);
    }

    @Test
    void producesSameTraceForSameSeed() {
        List<Result> results = LongStream.of(0, 1, 0)
                .parallel()
                .mapToObj(seed -> ClusterSimulation.runSeed(seed, Set.of(), FaultInjector::injectFault))
                .toList();

        assertThat(results.get(2)).isEqualTo(results.get(0));
        assertThat(results.get(1).traceHash()).isNotEqualTo(results.get(0).traceHash());
    }

    private static List<Result> runSeeds(long firstSeed, long seedCount, Consumer<FaultInjector> faultAction) {
        return runSeeds(firstSeed, seedCount, Set.of(), faultAction);
    }

    private static List<Result> runSeeds(
            long firstSeed, long seedCount, Set<Feature> features, Consumer<FaultInjector> faultAction) {
        ForkJoinPool pool = new ForkJoinPool(MAX_CONCURRENT_SEED_COUNT);
        ForkJoinTask<List<Result>> task = pool.submit(() -> LongStream.range(firstSeed, firstSeed + seedCount)
                .parallel()
                .mapToObj(seed -> ClusterSimulation.runSeed(seed, features, faultAction))
                .toList());
        pool.shutdown();
        List<Result> results = task.join();
        assertThat(results.stream()
                        .filter(result -> !result.violations().isEmpty())
                        .map(Result::describeViolations))
                .isEmpty();
        assertThat(results)
                .extracting(Result::counts)
                .allMatch(counts -> counts.endedCount() > 0 && counts.podRequestCount() > 0);
        return results;
    }
}
