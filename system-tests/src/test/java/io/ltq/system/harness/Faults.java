package io.ltq.system.harness;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Commands;
import io.ltq.system.fixture.Conditions;
import io.ltq.system.fixture.TestCluster;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.net.SocketFactory;

/** Faults of processes and disks, and the waits that go with them. */
public final class Faults {
    private Faults() {}

    public static void pauseProcesses(List<ClusterProcess> processes, Duration duration)
            throws IOException, InterruptedException {
        for (ClusterProcess process : processes) {
            process.pauseProcess();
        }
        Thread.sleep(duration.toMillis());
        for (ClusterProcess process : processes) {
            process.resumeProcess();
        }
    }

    /** Starts every process that has exited, and waits until all nodes are ready and all coordinators serve. */
    public static void restoreCluster(TestCluster cluster) throws IOException {
        for (ClusterProcess process : cluster.listProcesses()) {
            if (!process.isAlive()) {
                process.startProcess();
            }
        }
        cluster.waitUntilReady();
        findLeader(cluster, SocketFactory.getDefault());
    }

    public static void waitUntilReplicated(TestCluster cluster) {
        cluster.waitForStatus("every ledger has all its copies", status -> status.underReplicatedLedgerCount() == 0);
    }

    public static void waitUntilSafeToStop(TestCluster cluster, ClusterProcess node) {
        cluster.waitForStatus(
                node + " is safe to stop",
                status -> status.nodes().stream()
                        .anyMatch(member -> member.id().equals(node.getId()) && member.safeToStop()));
    }

    /** Waits until one coordinator leads and all others follow it. */
    public static ClusterProcess findLeader(TestCluster cluster, SocketFactory sockets) {
        List<String> modes = new ArrayList<>();
        Conditions.waitUntil("all coordinators serve", () -> {
            modes.clear();
            cluster.getCoordinators().forEach(coordinator -> modes.add(fetchMode(coordinator, sockets)));
            return modes.contains("leader") && Collections.frequency(modes, "follower") == modes.size() - 1;
        });
        return cluster.getCoordinators().get(modes.indexOf("leader"));
    }

    /** Uses ZooKeeper's {@code srvr} command. Returns an empty string if the coordinator does not serve. */
    private static String fetchMode(ClusterProcess coordinator, SocketFactory sockets) {
        try (Socket socket = sockets.createSocket(
                coordinator.getUrl().getHost(), coordinator.getUrl().getPort())) {
            socket.setSoTimeout(5_000);
            socket.getOutputStream().write("srvr".getBytes(UTF_8));
            Matcher mode = Pattern.compile("Mode: (\\w+)")
                    .matcher(new String(socket.getInputStream().readAllBytes(), UTF_8));
            return mode.find() ? mode.group(1) : "";
        } catch (IOException e) {
            return "";
        }
    }

    /** Copies the data directory of a running process as a snapshot of its disk would. */
    public static void takeSnapshot(ClusterProcess process, Path snapshot) throws IOException {
        process.pauseProcess();
        Commands.runCommand("cp", "-a", process.getDataDirectory() + "/.", snapshot.toString());
        process.resumeProcess();
    }

    /** Kills the process and deletes the content of its data directory. */
    public static void eraseDisk(ClusterProcess process) throws IOException {
        process.killProcess();
        Commands.runCommand("find", process.getDataDirectory().toString(), "-mindepth", "1", "-delete");
    }

    /** Kills the process and replaces its data by {@code snapshot}. */
    public static void restoreSnapshot(ClusterProcess process, Path snapshot) throws IOException {
        eraseDisk(process);
        Commands.runCommand(
                "cp", "-a", snapshot + "/.", process.getDataDirectory().toString());
    }
}
