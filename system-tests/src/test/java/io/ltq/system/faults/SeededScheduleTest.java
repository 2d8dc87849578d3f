package io.ltq.system.faults;

import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.fixture.TestCluster;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.Faults;
import io.ltq.system.harness.OpenLoopLoad;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Draws faults, targets and durations from {@link OpenLoopLoad#SEED}, to meet sequences that no other test has. */
@Tag("slow")
class SeededScheduleTest {
    private static final int FAULT_COUNT = Integer.getInteger("ltq.faults.count", 8);

    private enum Fault {
        SIGKILL,
        SIGTERM,
        SIGSTOP
    }

    @Test
    void keepsThePromisesThroughRandomFaults(@TempDir Path directory) throws Exception {
        RandomGenerator random = new SplittableRandom(OpenLoopLoad.SEED);
        try (Deployment deployment = Deployment.start(directory, 4, FaultRun.WORLD)) {
            TestCluster cluster = deployment.cluster();
            FaultRun.verifyScenario(deployment, run -> {
                for (int index = 0; index < FAULT_COUNT; index++) {
                    injectFault(cluster.getNodes(), random);
                    if (random.nextBoolean()) {
                        injectFault(cluster.getCoordinators(), random);
                    }
                    Faults.restoreCluster(cluster);
                    Thread.sleep(random.nextInt(3_000));
                }
            });
        }
    }

    private static void injectFault(List<ClusterProcess> candidates, RandomGenerator random)
            throws IOException, InterruptedException {
        ClusterProcess target = candidates.get(random.nextInt(candidates.size()));
        Fault fault = Fault.values()[random.nextInt(Fault.values().length)];
        System.out.println(Instant.now() + " seed " + OpenLoopLoad.SEED + ": " + fault + " to " + target);
        switch (fault) {
            case SIGKILL -> target.killProcess();
            case SIGTERM -> target.terminateProcess();
            case SIGSTOP ->
                Faults.pauseProcesses(
                        List.of(target), Duration.ofMillis(random.nextLong(FaultRun.LONG_OUTAGE.toMillis())));
        }
    }
}
