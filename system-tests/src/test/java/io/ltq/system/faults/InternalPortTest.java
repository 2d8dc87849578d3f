package io.ltq.system.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.cluster.ClusterCertificates;
import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Commands;
import io.ltq.system.harness.FaultRun;
import io.ltq.system.harness.PrivateNamespaces;
import io.ltq.system.harness.VirtualNetwork;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import javax.net.SocketFactory;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Every port of a cluster but the public API requires the cluster's own certificate. */
@Tag("slow")
@ExtendWith(PrivateNamespaces.class)
class InternalPortTest {
    @Test
    void refusesClientsWithoutAMemberCertificate(@TempDir Path directory) throws Exception {
        try (VirtualNetwork network = new VirtualNetwork(directory, 3, FaultRun.WORLD)) {
            File authority = network.getCertificates().getAuthorityFile().toFile();
            ClusterCertificates otherCluster = ClusterCertificates.generate(directory.resolve("other-certificates"));
            List<SocketFactory> untrustedClients = List.of(
                    createSocketFactory(SslContextBuilder.forClient().trustManager(authority)),
                    createSocketFactory(SslContextBuilder.forClient()
                            .trustManager(authority)
                            .keyManager(
                                    otherCluster.getCertificateFile().toFile(),
                                    otherCluster.getKeyFile().toFile())));

            FaultRun.verifyScenario(network.getDeployment(), run -> {
                for (ClusterProcess process : network.getDeployment().cluster().listProcesses()) {
                    for (int port : listInternalPorts(process)) {
                        for (SocketFactory untrustedClient : untrustedClients) {
                            assertRefused(untrustedClient, process.getUrl().getHost(), port);
                        }
                    }
                }
            });
        }
    }

    @Test
    void doesNotListenBeyondLoopbackWithoutCertificates(@TempDir Path directory) throws IOException {
        String address = VirtualNetwork.BRIDGE_ADDRESS;
        Commands.runCommand("sh", "-ec", "ip link set lo up; ip address add " + address + " dev lo");
        for (List<String> arguments : List.of(
                List.of("node", "--node-id=node", "--coordinators=" + address + ":2181", "--bind=" + address),
                List.of(
                        "node",
                        "--node-id=node",
                        "--coordinators=127.0.0.1:2181",
                        "--bind=0.0.0.0",
                        "--advertise-host=127.0.0.1"),
                List.of("coordinator", "--ensemble=" + address + ":2181"))) {
            List<String> command = new ArrayList<>(List.of("env", "LTQ_SKIP_BUILD=1", "timeout", "60"));
            command.addAll(Commands.createLtqCommand(arguments));
            command.add("--data-dir=" + directory.resolve(arguments.get(0)));

            assertThatThrownBy(() -> Commands.runCommand(command.toArray(String[]::new)))
                    .hasMessageContaining("mutual TLS is required");
        }
    }

    private static SocketFactory createSocketFactory(SslContextBuilder builder) throws IOException {
        return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build())
                .context()
                .getSocketFactory();
    }

    /** Asks the kernel, so that a port that is added later is tested too. */
    private static List<Integer> listInternalPorts(ClusterProcess process) throws IOException {
        List<Integer> ports = Pattern.compile(":(\\d+) ")
                .matcher(Commands.runCommand("ip", "netns", "exec", process.getId(), "ss", "-Hltn"))
                .results()
                .map(match -> Integer.parseInt(match.group(1)))
                .filter(port -> !process.getUrl().toString().matches("http://.*:" + port))
                .toList();
        assertThat(ports).as("the internal ports of %s", process).hasSizeGreaterThanOrEqualTo(3);
        return ports;
    }

    /**
     * A TLS 1.3 client learns of a refusal only when it reads. A server that accepts it either sends data or waits for
     * a request. The client trusts the server, so the refusal cannot be the client's own.
     */
    private static void assertRefused(SocketFactory sockets, String host, int port) throws IOException {
        try (SSLSocket socket = (SSLSocket) sockets.createSocket(host, port)) {
            socket.setSoTimeout(30_000);
            assertThatThrownBy(() -> socket.getInputStream().read(), "reading from %s:%d", host, port)
                    .isInstanceOfAny(SSLException.class, SocketException.class);
        }
    }
}
