package io.ltq.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cli.cluster.ClusterDescription;
import io.ltq.cli.cluster.ClusterDescription.ProcessDescription;
import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.coordinator.Coordinator;
import io.ltq.simulator.EngineSettings;
import io.ltq.simulator.ProcessAssignment;
import io.ltq.simulator.Simulator;
import io.ltq.simulator.content.OriginLayout;
import io.ltq.simulator.world.WorldSettings;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Commands;
import io.ltq.system.fixture.Deployment;
import io.ltq.system.fixture.FaultLog;
import io.ltq.system.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * A cluster as on several machines, with mutual TLS: each process has its own network namespace and address on a
 * bridge. Pods and clients use the bridge's address. Works only under {@link PrivateNamespaces}.
 */
public final class VirtualNetwork implements AutoCloseable {
    /** Departures from the default network. */
    public enum Option {
        /** Each node is connected through a {@link DelayRelay}. */
        DELAY_RELAYS,
        /** Nodes fetch over HTTP/1.1. */
        HTTP1_PODS,
        /** The nodes and the coordinators are assigned in turn to three zones. */
        ZONES
    }

    /** Reserved for documentation by RFC 5737. */
    private static final String SUBNET_PREFIX = "192.0.2.";

    public static final String BRIDGE_ADDRESS = SUBNET_PREFIX + 1;
    private static final List<String> ENSEMBLE =
            List.of(SUBNET_PREFIX + "10:2181", SUBNET_PREFIX + "11:2181", SUBNET_PREFIX + "12:2181");

    private final Path directory;
    private final List<Option> options;
    private final Map<ClusterProcess, DelayRelay> relays = new HashMap<>();
    private final Deployment deployment;

    public VirtualNetwork(Path directory, int nodeCount, WorldSettings world, Option... options) throws IOException {
        PrivateNamespaces.requirePrivateNetwork();
        this.directory = directory;
        this.options = List.of(options);
        runScript(
                "mount -t tmpfs tmpfs /run; ip link set lo up; ip link add bridge0 address 02:00:00:00:00:01 up type bridge; ip address add "
                        + BRIDGE_ADDRESS + "/24 dev bridge0");
        Process generator = Commands.createLtqProcess(List.of(
                        "cluster",
                        "certificates",
                        "--output-dir=" + getCertificates().directory()))
                .start();
        assertThat(generator.onExit().join().exitValue())
                .as("the exit code of cluster certificates")
                .isZero();
        Simulator simulator = Simulator.start(
                world,
                Deployment.SERVER_SETTINGS,
                new ProcessAssignment(OriginLayout.ofPortRange(false, List.of(BRIDGE_ADDRESS), 9000, 16), 0, null));
        ClusterDescription description =
                new ClusterDescription(describeNodes(nodeCount, simulator), describeCoordinators());
        deployment = new Deployment(simulator, new TestCluster(directory, description, () -> {}));
        for (ClusterProcess process : deployment.cluster().listProcesses()) {
            startHost(process);
        }
        deployment.cluster().waitUntilReady();
    }

    public Deployment getDeployment() {
        return deployment;
    }

    public ClusterCertificates getCertificates() {
        return new ClusterCertificates(directory.resolve("certificates"));
    }

    public DelayRelay getRelay(ClusterProcess node) {
        return relays.get(node);
    }

    /** Drops the packets from {@code senders} as they arrive at {@code receivers}, so that no sender gets an error. */
    public void dropPackets(List<ClusterProcess> senders, List<ClusterProcess> receivers) throws IOException {
        String addresses =
                senders.stream().map(sender -> sender.getUrl().getHost()).collect(Collectors.joining(","));
        FaultLog.recordEvent("packet loss from " + senders + " to " + receivers);
        for (ClusterProcess receiver : receivers) {
            runNft(receiver, "add rule ip faults input iifname eth0 ip saddr { " + addresses + " } drop");
        }
    }

    /** Drops the packets between the two sides in both directions. Both still reach pods and clients. */
    public void partitionNetwork(List<ClusterProcess> firstSide, List<ClusterProcess> secondSide) throws IOException {
        dropPackets(firstSide, secondSide);
        dropPackets(secondSide, firstSide);
    }

    public void healNetwork() throws IOException {
        FaultLog.recordEvent("end of packet loss");
        for (ClusterProcess process : deployment.cluster().listProcesses()) {
            runNft(process, "flush chain ip faults input");
        }
    }

    @Override
    public void close() throws IOException {
        deployment.close();
        for (DelayRelay relay : relays.values()) {
            relay.close();
        }
    }

    private List<ProcessDescription> describeCoordinators() throws IOException {
        List<ProcessDescription> coordinators = new ArrayList<>();
        for (int index = 0; index < ENSEMBLE.size(); index++) {
            String id = "coordinator-" + index;
            Coordinator.bootstrap(directory.resolve(id));
            coordinators.add(describeProcess(
                    id,
                    index,
                    "zk://" + ENSEMBLE.get(index),
                    List.of("coordinator", "--index=" + index, "--ensemble=" + String.join(",", ENSEMBLE))));
        }
        return coordinators;
    }

    private List<ProcessDescription> describeNodes(int nodeCount, Simulator simulator) throws IOException {
        Path tokenFile = Files.writeString(
                directory.resolve("operator-token"), UUID.randomUUID().toString());
        EngineSettings settings = simulator.getEngineSettings();
        List<ProcessDescription> nodes = new ArrayList<>();
        for (int index = 0; index < nodeCount; index++) {
            String id = "node-" + index;
            String address = SUBNET_PREFIX + (20 + index);
            List<String> arguments = new ArrayList<>(List.of(
                    "node",
                    "--node-id=" + id,
                    "--bind=" + address,
                    "--warm-up=8s",
                    "--coordinators=" + String.join(",", ENSEMBLE),
                    "--operator-token-file=" + tokenFile));
            arguments.addAll((options.contains(Option.HTTP1_PODS) ? settings.withoutHttp2() : settings).toArguments());
            nodes.add(describeProcess(id, index, "http://" + address + ":8080", arguments));
        }
        return nodes;
    }

    private ProcessDescription describeProcess(String id, int index, String url, List<String> arguments) {
        List<String> command = new ArrayList<>(
                List.of("ip", "netns", "exec", id, "env", "LTQ_JAVA_OPTS=-Xmx768m " + TestCluster.JVM_OPTIONS));
        command.addAll(Commands.createLtqCommand(arguments));
        command.addAll(List.of(
                "--data-dir=" + directory.resolve(id),
                "--certificates=" + getCertificates().directory()));
        if (options.contains(Option.ZONES)) {
            command.add("--zone=zone-" + index % ENSEMBLE.size());
        }
        return TestCluster.describeProcess(directory, id, url, command);
    }

    private void startHost(ClusterProcess process) throws IOException {
        if (options.contains(Option.DELAY_RELAYS)
                && deployment.cluster().getNodes().contains(process)) {
            relays.put(process, new DelayRelay("eth0", process.getId()));
        } else {
            runScript("ip link add " + process.getId() + " type veth peer name eth0");
        }
        runScript("""
                ip netns add %1$s
                ip link set %1$s master bridge0 up
                ip link set eth0 netns %1$s
                ip -n %1$s address add %2$s/24 dev eth0
                ip -n %1$s link set eth0 up
                ip -n %1$s link set lo up
                """.formatted(process.getId(), process.getUrl().getHost()));
        runNft(process, "add table ip faults; add chain ip faults input { type filter hook input priority 0; }");
        process.startProcess();
    }

    private static void runNft(ClusterProcess host, String commands) throws IOException {
        Commands.runCommand("ip", "netns", "exec", host.getId(), "nft", commands);
    }

    private static void runScript(String script) throws IOException {
        Commands.runCommand("sh", "-ec", script);
    }
}
