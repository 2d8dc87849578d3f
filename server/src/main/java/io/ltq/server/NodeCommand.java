package io.ltq.server;

import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.ClusterNames;
import io.ltq.cluster.Member;
import io.ltq.cluster.ZoneOption;
import io.ltq.cluster.log.LogStoreConfig;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs one {@link Node} until the process is terminated. */
@Command(
        name = "node",
        sortOptions = false,
        description = "Run one node of a cluster. SIGTERM drains it.",
        footer = {
            "%nExample:",
            "  ltq node --node-id node-0 --data-dir /var/lib/ltq --bind 10.0.0.10 \\",
            "    --coordinators 10.0.0.1:2181,10.0.0.2:2181,10.0.0.3:2181 \\",
            "    --certificates /etc/ltq/certificates --issuer https://id.example"
        })
public final class NodeCommand implements Callable<Integer> {
    private static final int PEER_PORT_OFFSET = 1;
    private static final int FORWARD_PORT_OFFSET = 2;
    private static final int BOOKIE_PORT_OFFSET = 3;
    private static final int MAX_PORT = 65_535 - 9;

    @Spec
    private @Nullable CommandSpec spec;

    @Option(
            names = "--node-id",
            required = true,
            paramLabel = "ID",
            description = "The node's name, unique in the cluster.")
    private String nodeId = "";

    @Option(
            names = "--data-dir",
            required = true,
            paramLabel = "DIR",
            description = "The directory for this node's copies of query logs.")
    private Path dataDirectory = Path.of("");

    @Option(
            names = "--coordinators",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The addresses of the coordinators.")
    private List<String> coordinators = new ArrayList<>();

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "The port of the API; the next nine are for other nodes (default: 8080).")
    private int port = 8080;

    @Option(names = "--bind", paramLabel = "ADDRESS", description = "The address to listen on (default: 127.0.0.1).")
    private String bindAddress = "127.0.0.1";

    @Option(
            names = "--advertise-host",
            paramLabel = "HOST",
            description = "The address at which other nodes reach this one (default: --bind).")
    private @Nullable String advertisedHost;

    @Option(
            names = "--certificates",
            paramLabel = "DIR",
            description = "The output of 'ltq cluster certificates'; required beyond loopback.")
    private @Nullable Path certificateDirectory;

    @Option(
            names = "--tls-certificate",
            paramLabel = "FILE",
            description = "A PEM certificate chain, to serve the API over HTTPS.")
    private @Nullable Path tlsCertificateFile;

    @Option(names = "--tls-key", paramLabel = "FILE", description = "The PEM private key of --tls-certificate.")
    private @Nullable Path tlsKeyFile;

    @Option(
            names = "--log-copies",
            paramLabel = "N",
            description = "Copies of each query log; lower it only for fewer than three nodes (default: 3).")
    private int logCopyCount = 3;

    @Mixin
    private final ZoneOption zoneOption = new ZoneOption();

    @Mixin
    private final NodeOptions options = new NodeOptions();

    @Override
    public Integer call() throws InterruptedException {
        CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
        Node node;
        try {
            node = Node.start(createConfig());
        } catch (IllegalArgumentException exception) {
            throw new ParameterException(commandLine, exception.getMessage(), exception);
        } catch (IOException exception) {
            commandLine.getErr().println("Node " + nodeId + " cannot start: " + exception.getMessage());
            return ExitCode.SOFTWARE;
        }
        CountDownLatch stopped = new CountDownLatch(1);
        Runtime.getRuntime()
                .addShutdownHook(new Thread(
                        () -> {
                            node.close();
                            stopped.countDown();
                        },
                        "ltq-shutdown"));
        stopped.await();
        return ExitCode.OK;
    }

    NodeConfig createConfig() throws IOException {
        if (port < 1 || port > MAX_PORT) {
            throw new IllegalArgumentException("--port must be in [1, " + MAX_PORT + "], got " + port);
        }
        ClusterNames.validateName("--node-id", nodeId);
        ClusterCertificates certificates =
                certificateDirectory == null ? null : new ClusterCertificates(certificateDirectory);
        ClusterCertificates.requireBeyondLoopback(bindAddress, certificates);
        ApiConfig api = new ApiConfig(
                bindAddress, port, port + FORWARD_PORT_OFFSET, options.corsOrigins, findTlsFiles(), certificates);
        Member self = createMember(api);
        LogStoreConfig log = new LogStoreConfig(
                nodeId,
                self.incarnation(),
                self.host(),
                port + BOOKIE_PORT_OFFSET,
                dataDirectory.resolve("log"),
                logCopyCount,
                options.retention,
                certificates);
        return new NodeConfig(
                self,
                String.join(",", coordinators),
                api,
                options.toAuthConfig(self.url()),
                log,
                options.getTargetUtilization(),
                options);
    }

    private Member createMember(ApiConfig api) {
        String host = Objects.requireNonNullElse(advertisedHost, bindAddress);
        if (host.equals("0.0.0.0") || host.equals("::")) {
            throw new IllegalArgumentException("--advertise-host is required with --bind " + bindAddress);
        }
        String url = (api.tlsFiles() == null ? "http://" : "https://") + NetUtil.toSocketAddressString(host, port);
        // Random, because neither the clock nor the disk can be trusted to differ from an earlier run's.
        long incarnation = new SecureRandom().nextLong(Long.MAX_VALUE);
        return new Member(
                nodeId, incarnation, host, port + PEER_PORT_OFFSET, api.forwardPort(), url, zoneOption.getZone());
    }

    private ApiConfig.@Nullable TlsFiles findTlsFiles() {
        if (tlsCertificateFile == null && tlsKeyFile == null) {
            return null;
        }
        if (tlsCertificateFile == null || tlsKeyFile == null) {
            throw new IllegalArgumentException("--tls-certificate and --tls-key must be given together");
        }
        return new ApiConfig.TlsFiles(tlsCertificateFile, tlsKeyFile);
    }
}
