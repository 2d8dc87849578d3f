package io.ltq.engine.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.simulation.SimulatedScheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SliceSchedulerTest {
    private final SimulatedScheduler executor = new SimulatedScheduler();
    private final SliceQueue queue = new SliceQueue();
    private final List<String> sliceNames = new ArrayList<>();

    @Test
    void runsAYoungQueryBeforeOlderOnesThatWereQueuedFirst() {
        SliceScheduler first = createScheduler("first", 1);
        SliceScheduler second = createScheduler("second", 1);
        executor.advanceMillis(1000);

        first.wakeUp();
        second.wakeUp();
        createScheduler("young", 3).wakeUp();
        executor.runUntil(() -> sliceNames.size() == 5);

        assertThat(sliceNames).containsExactly("young", "young", "young", "first", "second");
    }

    @Test
    void endsThePriorityOfAYoungQueryThatNeverRunsOutOfWork() {
        SliceScheduler old = createScheduler("old", 20);
        executor.advanceMillis(60_000);

        createScheduler("computing", Integer.MAX_VALUE).wakeUp();
        old.wakeUp();
        executor.runUntil(() -> sliceNames.size() == 100);

        assertThat(sliceNames).filteredOn("old"::equals).hasSize(20);
    }

    @Test
    void runsABatchQueryAfterTheOthersAndCountsItsWait() {
        SliceScheduler old = createScheduler("old", 3);
        executor.advanceMillis(60_000);
        SliceScheduler batch = createScheduler("batch", 1);
        batch.markBatch();

        batch.wakeUp();
        old.wakeUp();
        executor.schedulePause(0, 5);
        executor.runUntil(() -> sliceNames.size() == 4);

        assertThat(sliceNames).containsExactly("old", "old", "old", "batch");
        assertThat(batch.getYieldedNanos()).isPositive();
        assertThat(old.getYieldedNanos()).isZero();
    }

    private SliceScheduler createScheduler(String name, int sliceCount) {
        AtomicInteger remainingCount = new AtomicInteger(sliceCount);
        return new SliceScheduler(
                executor,
                queue,
                executor,
                () -> {
                    sliceNames.add(name);
                    return remainingCount.decrementAndGet() > 0;
                },
                () -> {});
    }
}
