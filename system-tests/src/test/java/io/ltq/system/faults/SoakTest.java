package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import io.ltq.bench.record.QueryRecord;
import io.ltq.bench.score.Distribution;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.fixture.TestCluster;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.NodeResource;
import io.ltq.system.harness.OpenLoopLoad;
import io.ltq.system.harness.PromiseAssertions;
import io.ltq.system.harness.UserQuery;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * The nodes' use of each resource levels off under constant load. The first third of the run is the warm-up. See
 * journal/soak-test.md for the tolerances.
 */
@Tag("slow")
@EnabledOnOs(OS.LINUX)
class SoakTest {
    private static final Duration DURATION = Duration.ofSeconds(Integer.getInteger("ltq.soak.seconds", 150));
    private static final int CLUSTER_SIZE = 3;
    private static final int QUERIES_PER_SECOND = 8;
    private static final int MIN_QUERIES_PER_SAMPLE = 16;
    private static final int VERIFIED_QUERIES_PER_SAMPLE = 2;
    private static final long MIB = 1 << 20;

    /** How much the median of the sum over all nodes may grow from the second third of the run to the last. */
    private static final Map<NodeResource, Long> MAX_GROWTH = Map.of(
            NodeResource.LIVE_HEAP_BYTES, 12 * MIB,
            NodeResource.DIRECT_MEMORY_BYTES, 16 * MIB,
            NodeResource.DESCRIPTORS, 40L,
            NodeResource.DATA_BYTES, 24 * MIB);

    /** A journal file grows to 32 MiB and 4 MiB of preallocation, and is deleted at a checkpoint in its successor. */
    private static final long MAX_JOURNAL_BYTES = CLUSTER_SIZE * 2 * 36 * MIB;

    @Test
    @Timeout(value = 2, unit = TimeUnit.HOURS)
    void keepsMemoryDescriptorsAndDiskFlat(@TempDir Path directory) throws Exception {
        try (Deployment deployment =
                Deployment.start(directory, CLUSTER_SIZE, FaultRun.WORLD, "--retention=10s", "--cache-size-mib=4")) {
            restartWithMemoryTracking(deployment.cluster());
            try (OpenLoopLoad load =
                    new OpenLoopLoad(deployment, QUERIES_PER_SECOND, random -> sampleQuery(deployment, random))) {
                sampleThirdOfRun(deployment, load);
                List<Map<NodeResource, Long>> earlierSamples = sampleThirdOfRun(deployment, load);
                List<Map<NodeResource, Long>> laterSamples = sampleThirdOfRun(deployment, load);

                assertFlat(earlierSamples, laterSamples);
                load.waitForEndedQueries(MIN_QUERIES_PER_SAMPLE);
                checkRecords(deployment, load.finishQueries());
            }
        }
    }

    private static void restartWithMemoryTracking(TestCluster cluster) throws IOException {
        ClusterProcess.killProcesses(cluster.getNodes());
        for (ClusterProcess node : cluster.getNodes()) {
            node.startProcess("env", "JDK_JAVA_OPTIONS=" + NodeResource.JVM_OPTION);
        }
        cluster.waitUntilReady();
    }

    /** The timeouts allow for the verifier, which shares the simulator's JVM during the load. */
    private static UserQuery sampleQuery(Deployment deployment, RandomGenerator random) {
        return UserQuery.sampleHomepage(deployment.getWorld(), random)
                .withOptions(request -> request.setTimeoutMs(30_000).setFetchTimeoutMs(10_000));
    }

    /** Checks the finished queries before each sample, so that their records do not accumulate. */
    private static List<Map<NodeResource, Long>> sampleThirdOfRun(Deployment deployment, OpenLoopLoad load)
            throws IOException {
        List<Map<NodeResource, Long>> samples = new ArrayList<>();
        long startNanos = System.nanoTime();
        while (System.nanoTime() - startNanos < DURATION.toNanos() / 3) {
            load.waitForEndedQueries(MIN_QUERIES_PER_SAMPLE);
            checkRecords(deployment, load.removeFinishedRecords());
            samples.add(takeSample(deployment.cluster()));
        }
        return samples;
    }

    /** Verifying every answer would take most of the run, and leave too few samples. */
    private static void checkRecords(Deployment deployment, List<QueryRecord> records) throws IOException {
        List<QueryRecord> accepted = PromiseAssertions.requireAcceptedQueries(records);
        assertThat(accepted).extracting(QueryRecord::failure).containsOnlyNulls();
        PromiseAssertions.assertComplete(accepted);
        PromiseAssertions.assertPromisesKept(
                deployment, accepted.stream().limit(VERIFIED_QUERIES_PER_SAMPLE).toList());
    }

    private static Map<NodeResource, Long> takeSample(TestCluster cluster) throws IOException {
        Map<NodeResource, Long> sample = new EnumMap<>(NodeResource.class);
        for (ClusterProcess node : cluster.getNodes()) {
            for (NodeResource resource : NodeResource.values()) {
                sample.merge(resource, resource.measureUsage(node), Long::sum);
            }
        }
        System.out.println("Sample at " + Instant.now() + ": " + sample);
        return sample;
    }

    private static void assertFlat(
            List<Map<NodeResource, Long>> earlierSamples, List<Map<NodeResource, Long>> laterSamples) {
        assertSoftly(softly -> {
            MAX_GROWTH.forEach((resource, maxGrowth) -> {
                long earlierMedian =
                        (long) summarizeSamples(earlierSamples, resource).p50();
                long laterMedian =
                        (long) summarizeSamples(laterSamples, resource).p50();
                System.out.println("Median of " + resource + ": " + earlierMedian + ", then " + laterMedian);
                softly.assertThat(laterMedian - earlierMedian)
                        .as("the growth of %s", resource)
                        .isLessThanOrEqualTo(maxGrowth);
            });
            softly.assertThat((long) summarizeSamples(laterSamples, NodeResource.JOURNAL_BYTES)
                            .max())
                    .as("the maximum of JOURNAL_BYTES")
                    .isBetween(1L, MAX_JOURNAL_BYTES);
        });
    }

    private static Distribution summarizeSamples(List<Map<NodeResource, Long>> samples, NodeResource resource) {
        return Distribution.of(
                samples.stream().mapToDouble(sample -> sample.get(resource).doubleValue()));
    }
}
