package io.ltq.cli.cluster;

import io.ltq.api.Json;
import io.ltq.cluster.coordinator.Coordinator;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The coordinator and node processes of a cluster on this machine. Any thread may stop it, also while it starts. */
public final class LocalCluster {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(30);
    private static final String OPERATOR_TOKEN_PREFIX = "--operator-token-file=";
    private static final int PROBE_INTERVAL_MILLIS = 100;
    private static final int PROBE_TIMEOUT_MILLIS = 2_000;
    private static final List<String> COORDINATOR_JVM_OPTIONS =
            List.of("-Xmx384m", "-XX:ActiveProcessorCount=2", "-XX:TieredStopAtLevel=1");

    private final ClusterLayout layout;
    private final List<String> nodeJvmOptions;
    private final List<String> nodeArguments;
    private final List<ChildProcess> coordinators = new CopyOnWriteArrayList<>();
    private final List<ChildProcess> nodes = new CopyOnWriteArrayList<>();
    private boolean stopped;

    public LocalCluster(ClusterLayout layout, List<String> nodeJvmOptions, List<String> nodeArguments) {
        this.layout = layout;
        this.nodeJvmOptions = nodeJvmOptions;
        this.nodeArguments = nodeArguments;
    }

    /** Starts all processes, waits until every node accepts queries, and writes {@code cluster.json}. */
    public ClusterDescription startProcesses() throws IOException, InterruptedException {
        layout.requireFreePorts();
        Path descriptionFile = Files.createDirectories(layout.directory()).resolve(ClusterLayout.DESCRIPTION_FILE);
        Files.deleteIfExists(descriptionFile);
        synchronized (this) {
            if (stopped) {
                throw new IllegalStateException("the cluster was stopped before it started");
            }
            startCoordinators();
            startNodes();
        }
        awaitReadiness();
        ClusterDescription description = new ClusterDescription(
                nodes.stream().map(ChildProcess::description).toList(),
                coordinators.stream().map(ChildProcess::description).toList());
        Path pendingFile = layout.directory().resolve(ClusterLayout.DESCRIPTION_FILE + ".pending");
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(pendingFile.toFile(), description);
        Files.move(pendingFile, descriptionFile, StandardCopyOption.ATOMIC_MOVE);
        return description;
    }

    /** Blocks until all processes have exited. */
    public void awaitExit() {
        streamProcesses().forEach(process -> process.onExit().join());
    }

    /** Drains the nodes and then stops the coordinators, which a draining node needs. */
    public synchronized void stopProcesses() {
        for (List<ChildProcess> group : List.of(nodes, coordinators)) {
            group.forEach(child -> child.process().destroy());
            CompletableFuture.allOf(group.stream()
                            .map(child -> child.process().onExit())
                            .toArray(CompletableFuture<?>[]::new))
                    .completeOnTimeout(null, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }
        killProcesses();
    }

    /** Ends all processes at once, as a crash would. */
    public synchronized void killProcesses() {
        stopped = true;
        streamProcesses().forEach(Process::destroyForcibly);
        awaitExit();
    }

    private Stream<Process> streamProcesses() {
        return Stream.concat(nodes.stream(), coordinators.stream()).map(ChildProcess::process);
    }

    private void startCoordinators() throws IOException {
        List<String> addresses = layout.listCoordinatorAddresses();
        List<String> ids = IntStream.range(0, addresses.size())
                .mapToObj(index -> "coordinator-" + index)
                .toList();
        // An empty member beside members with data has lost its disk, and must not vote before it has caught up.
        boolean hasData = false;
        for (String id : ids) {
            hasData |= Coordinator.hasData(layout.directory().resolve(id));
        }
        for (int index = 0; index < ids.size(); index++) {
            if (!hasData) {
                Coordinator.bootstrap(layout.directory().resolve(ids.get(index)));
            }
            List<String> arguments =
                    List.of("coordinator", "--index=" + index, "--ensemble=" + String.join(",", addresses));
            coordinators.add(ChildProcess.start(
                    ids.get(index),
                    layout.getZone(index),
                    "zk://" + addresses.get(index),
                    layout.directory(),
                    COORDINATOR_JVM_OPTIONS,
                    arguments));
        }
    }

    private void startNodes() throws IOException {
        // A node sizes its threads and its admission by its processors, so each is told of its share only.
        List<String> jvmOptions = new ArrayList<>(List.of("-XX:ActiveProcessorCount="
                + Math.max(2, Runtime.getRuntime().availableProcessors() / layout.nodeCount())));
        // bin/ltq names the file only if its options apply.
        String optionFile = System.getProperty("ltq.nodeOptionFile");
        if (optionFile != null) {
            jvmOptions.add("@" + optionFile);
        }
        jvmOptions.addAll(nodeJvmOptions);
        List<String> sharedArguments = new ArrayList<>(nodeArguments);
        sharedArguments.add("--coordinators=" + String.join(",", layout.listCoordinatorAddresses()));
        sharedArguments.add("--log-copies=" + Math.min(3, layout.nodeCount()));
        sharedArguments.addAll(prepareOperatorToken());
        for (int index = 0; index < layout.nodeCount(); index++) {
            String id = "node-" + index;
            List<String> arguments =
                    new ArrayList<>(List.of("node", "--node-id=" + id, "--port=" + layout.getNodePort(index)));
            arguments.addAll(sharedArguments);
            nodes.add(ChildProcess.start(
                    id,
                    layout.getZone(index),
                    "http://127.0.0.1:" + layout.getNodePort(index),
                    layout.directory(),
                    jvmOptions,
                    arguments));
        }
    }

    /**
     * Makes the nodes' operator token readable in the cluster's directory, where {@code --data-dir} looks for it: as a link
     * to the configured file, or else as a new token. Returns the arguments that the nodes need for it.
     */
    List<String> prepareOperatorToken() throws IOException {
        Path file = layout.directory().resolve(ClusterLayout.OPERATOR_TOKEN_FILE);
        for (String argument : nodeArguments) {
            if (argument.startsWith(OPERATOR_TOKEN_PREFIX)) {
                Path configuredFile = Path.of(argument.substring(OPERATOR_TOKEN_PREFIX.length()));
                // A node reports a missing file.
                if (Files.exists(configuredFile) && !(Files.exists(file) && Files.isSameFile(file, configuredFile))) {
                    Files.deleteIfExists(file);
                    Files.createSymbolicLink(file, configuredFile.toAbsolutePath());
                }
                return List.of();
            }
        }
        byte[] token = new byte[32];
        new SecureRandom().nextBytes(token);
        Files.deleteIfExists(file);
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, HexFormat.of().formatHex(token));
        return List.of(OPERATOR_TOKEN_PREFIX + file);
    }

    private void awaitReadiness() throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        for (ChildProcess node : nodes) {
            while (!isReady(node)) {
                for (List<ChildProcess> group : List.of(coordinators, nodes)) {
                    for (ChildProcess child : group) {
                        child.requireAlive();
                    }
                }
                if (System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
                    throw new IllegalStateException(
                            node.description().id() + " was not ready after " + START_TIMEOUT.toSeconds() + " s; see "
                                    + node.description().logFile());
                }
                Thread.sleep(PROBE_INTERVAL_MILLIS);
            }
        }
    }

    private static boolean isReady(ChildProcess node) throws IOException {
        HttpURLConnection probe = (HttpURLConnection)
                URI.create(node.description().url() + "/readyz").toURL().openConnection();
        probe.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
        probe.setReadTimeout(PROBE_TIMEOUT_MILLIS);
        try {
            return probe.getResponseCode() == HttpURLConnection.HTTP_OK;
        } catch (IOException e) {
            return false;
        } finally {
            probe.disconnect();
        }
    }
}
