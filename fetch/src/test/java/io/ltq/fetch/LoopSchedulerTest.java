package io.ltq.fetch;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LoopSchedulerTest {
    private static final int TIMEOUT_SECONDS = 30;
    private static final int LOOP_COUNT = 4;

    private final LoopScheduler scheduler = new LoopScheduler();
    private final EventLoopGroup group = Transports.createEventLoopGroup(LOOP_COUNT, "shared", () -> scheduler);
    private final List<EventExecutor> loops = new ArrayList<>();
    private final List<Thread> ownThreads = new ArrayList<>();

    @BeforeEach
    void startLoops() {
        for (EventExecutor loop : group) {
            loops.add(loop);
            ownThreads.add(
                    loop.submit(Thread::currentThread).syncUninterruptibly().getNow());
        }
    }

    @AfterEach
    void stopLoops() {
        assertThat(group.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly(TIMEOUT_SECONDS, SECONDS))
                .isTrue();
    }

    @Test
    void runsSeveralBusyLoopsOnOneThread() {
        Map<Thread, Set<EventExecutor>> loopsByThread = new ConcurrentHashMap<>();
        for (EventExecutor loop : loops) {
            PacedEventLoop.setPollInterval(loop, MILLISECONDS.toNanos(20));
            Runnable task = () -> loopsByThread
                    .computeIfAbsent(Thread.currentThread(), thread -> ConcurrentHashMap.newKeySet())
                    .add(loop);
            loop.scheduleAtFixedRate(task, 0, 5, MILLISECONDS);
        }

        waitUntil(() -> loopsByThread.values().stream().anyMatch(runLoops -> runLoops.size() == LOOP_COUNT));
    }

    /** Each task is started by a timer, so no thread is woken for it, and blocks its thread until all have started. */
    @Test
    void givesEachLoopAThreadWhileOthersAreBlocked() throws Exception {
        paceLoops();
        CountDownLatch startedTasks = new CountDownLatch(LOOP_COUNT);
        List<Future<Boolean>> results = new ArrayList<>();

        for (EventExecutor loop : loops) {
            results.add(loop.schedule(
                    () -> {
                        startedTasks.countDown();
                        return startedTasks.await(TIMEOUT_SECONDS, SECONDS);
                    },
                    100,
                    MILLISECONDS));
        }

        for (Future<Boolean> result : results) {
            assertThat(result.get(2 * TIMEOUT_SECONDS, SECONDS)).isTrue();
        }
    }

    @Test
    void returnsIdleLoopsToTheirOwnThreads() {
        loops.forEach(loop -> PacedEventLoop.setPollInterval(loop, MILLISECONDS.toNanos(20)));
        List<Future<?>> timers = new ArrayList<>();
        loops.forEach(loop -> timers.add(loop.scheduleAtFixedRate(() -> {}, 0, 5, MILLISECONDS)));
        waitUntil(() -> ownThreads.stream().allMatch(LoopSchedulerTest::isParkedInScheduler));

        timers.forEach(timer -> timer.cancel(false));

        for (int index = 0; index < LOOP_COUNT; index++) {
            EventExecutor loop = loops.get(index);
            Thread thread = ownThreads.get(index);
            waitUntil(() -> loop.inEventLoop(thread) && !isParkedInScheduler(thread));
        }
    }

    /** The gaps start and end the pacing all the time, and no timer would hide a lost wake-up. */
    @Test
    void runsTheTasksOfEachLoopOneAtATimeAndLosesNone() throws InterruptedException {
        loops.forEach(loop -> PacedEventLoop.setPollInterval(loop, MICROSECONDS.toNanos(200)));
        Random random = new Random(1);
        Semaphore completions = new Semaphore(0);
        AtomicInteger violationCount = new AtomicInteger();
        List<Semaphore> exclusions =
                loops.stream().map(loop -> new Semaphore(1)).toList();

        for (int round = 0; round < 1000; round++) {
            LockSupport.parkNanos(MICROSECONDS.toNanos(random.nextInt(800)));
            for (int chain = 0; chain < LOOP_COUNT; chain++) {
                Runnable task = completions::release;
                for (int hop = 0; hop < 3; hop++) {
                    int index = random.nextInt(LOOP_COUNT);
                    boolean isUrgent = random.nextBoolean();
                    Runnable nextTask = task;
                    Runnable checkedTask = () -> {
                        boolean isExclusive = exclusions.get(index).tryAcquire();
                        nextTask.run();
                        if (isExclusive && loops.get(index).inEventLoop()) {
                            exclusions.get(index).release();
                        } else {
                            violationCount.incrementAndGet();
                        }
                    };
                    task = () -> PacedEventLoop.postTask(loops.get(index), checkedTask, isUrgent);
                }
                task.run();
            }

            assertThat(completions.tryAcquire(LOOP_COUNT, TIMEOUT_SECONDS, SECONDS))
                    .as("round %d", round)
                    .isTrue();
        }
        assertThat(violationCount).hasValue(0);
    }

    @Test
    void runsTheOtherLoopsAfterOneShutsDown() throws Exception {
        paceLoops();

        for (int index = 0; index < LOOP_COUNT - 1; index++) {
            Future<String> result = loops.get(LOOP_COUNT - 1).schedule(() -> "done", 50, MILLISECONDS);
            assertThat(loops.get(index).shutdownGracefully(0, 1, SECONDS).await(TIMEOUT_SECONDS, SECONDS))
                    .isTrue();

            assertThat(result.get(TIMEOUT_SECONDS, SECONDS)).isEqualTo("done");
        }
    }

    /** The loops then stay paced, because none reaches its next poll. */
    private void paceLoops() {
        loops.forEach(loop -> PacedEventLoop.setPollInterval(loop, DAYS.toNanos(36_500)));
        waitUntil(() -> {
            loops.forEach(loop -> loop.execute(() -> {}));
            LockSupport.parkNanos(MILLISECONDS.toNanos(5));
            return ownThreads.stream().allMatch(LoopSchedulerTest::isParkedInScheduler);
        });
    }

    private static boolean isParkedInScheduler(Thread thread) {
        return LockSupport.getBlocker(thread) instanceof LoopScheduler;
    }

    private static void waitUntil(BooleanSupplier condition) {
        await().pollInterval(Duration.ofMillis(5))
                .atMost(TIMEOUT_SECONDS, SECONDS)
                .until(condition::getAsBoolean);
    }
}
