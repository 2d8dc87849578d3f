package io.ltq.cluster.log;

import com.google.common.reflect.Reflection;
import io.ltq.api.Json;
import io.ltq.cluster.Member;
import io.ltq.cluster.coordinator.CoordinatorClients;
import io.ltq.cluster.log.metadata.MemberFilter;
import io.ltq.cluster.log.metadata.Registration;
import io.ltq.cluster.membership.Membership;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.bookkeeper.net.BookieId;
import org.apache.curator.framework.CuratorFramework;
import org.apache.zookeeper.CreateMode;

/**
 * Measures the CPU time of one idle log store and of its coordinator in a cluster whose other members are only
 * registered, each with the ledgers that the default retention keeps. Takes an empty directory and the member count.
 */
final class MaintenanceBenchmark {
    private static final int LEDGERS_PER_MEMBER = 21;
    private static final Duration WARM_UP = Duration.ofSeconds(Long.getLong("warmUpSeconds", 20));
    private static final Duration MEASUREMENT = Duration.ofSeconds(Long.getLong("measurementSeconds", 30));

    private MaintenanceBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        List<Member> members = IntStream.range(0, Integer.parseInt(arguments[1]))
                .mapToObj(index -> new Member("node-" + index, index, LogCluster.HOST, 0, 0, ""))
                .toList();
        Membership membership = Reflection.newProxy(
                Membership.class, (proxy, method, unused) -> method.getName().equals("getMembers") ? members : null);
        try (LogCluster cluster = new LogCluster(Path.of(arguments[0]));
                CuratorFramework zooKeeper = new CoordinatorClients(cluster.getConnectString(), null).createCurator()) {
            ClosedLedgers.createLedgers(
                    cluster.getMetadata(),
                    registerBookies(cluster, members.subList(1, members.size())),
                    LEDGERS_PER_MEMBER * members.size());
            LogStoreConfig config = new LogStoreConfig(
                    "node-0",
                    0,
                    LogCluster.HOST,
                    cluster.getFirstPort("node-0"),
                    cluster.getDirectory("node-0"),
                    LogStoreConfig.DEFAULT_COPY_COUNT,
                    LogCluster.RETENTION,
                    null);
            try (BookKeeperLogStore store = BookKeeperLogStore.start(config, zooKeeper, MemberFilter.of(membership))) {
                store.startBookie();
                Thread.sleep(WARM_UP.toMillis());
                Map<String, Long> initialNanos = readCpuNanos();
                Thread.sleep(MEASUREMENT.toMillis());
                readCpuNanos()
                        .forEach((name, nanos) -> System.out.printf(
                                "%s: %.2f ms/s%n",
                                name, (nanos - initialNanos.getOrDefault(name, 0L)) / 1e6 / MEASUREMENT.toSeconds()));
            }
        }
    }

    private static List<BookieId> registerBookies(LogCluster cluster, List<Member> members) {
        List<BookieId> bookies = new ArrayList<>();
        for (Member member : members) {
            Registration registration = new Registration(
                    member.nodeId(),
                    member.incarnation(),
                    "disk-" + member.nodeId(),
                    LogCluster.HOST,
                    cluster.getFirstPort("unused"),
                    Registration.State.WRITABLE);
            cluster.getMetadata()
                    .createNode("/bookies/" + member.nodeId(), Json.encodeValue(registration), CreateMode.EPHEMERAL);
            bookies.add(registration.bookieId());
        }
        return bookies;
    }

    /** Sums the threads' CPU times by group. */
    private static Map<String, Long> readCpuNanos() {
        ThreadMXBean threads = ManagementFactory.getThreadMXBean();
        Map<String, Long> nanosByGroup = new TreeMap<>();
        for (ThreadInfo thread : threads.dumpAllThreads(false, false, 0)) {
            nanosByGroup.merge(
                    classifyThread(thread.getThreadName()), threads.getThreadCpuTime(thread.getThreadId()), Long::sum);
        }
        return nanosByGroup;
    }

    private static String classifyThread(String name) {
        if (name.startsWith("log-retention")) {
            return "log-retention";
        }
        return name.matches("(log-|main|Curator|Bookie|BookKeeper|bookie|Garbage|ForceWrite|SyncThread-).*")
                ? "other threads of the log"
                : "coordinator and JVM";
    }
}
