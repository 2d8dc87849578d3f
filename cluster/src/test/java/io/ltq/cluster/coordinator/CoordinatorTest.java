package io.ltq.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.sun.net.httpserver.HttpServer;
import io.ltq.cluster.ClusterCertificates;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.apache.curator.framework.CuratorFramework;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class CoordinatorTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    @TempDir
    Path directory;

    @Test
    void standaloneServerKeepsWritesAcrossRestart() throws Exception {
        CoordinatorConfig config = CoordinatorConfig.createStandalone(directory, 0);
        try (Coordinator coordinator = Coordinator.start(config)) {
            createZnode(new CoordinatorClients(coordinator.getConnectString(), null), "/committed");
        }
        try (Coordinator coordinator = Coordinator.start(config)) {
            assertThat(listZnodes(new CoordinatorClients(coordinator.getConnectString(), null)))
                    .contains("committed");
        }
        assertThatThrownBy(() -> Coordinator.bootstrap(directory)).hasMessageContaining("already holds");
    }

    /** Long names give the reply the size of one with 180,000 ledger ids, four times ZooKeeper's default limit. */
    @Test
    void listsChildrenBeyondDefaultReplyLimit() throws Exception {
        try (Coordinator coordinator = Coordinator.start(CoordinatorConfig.createStandalone(directory, 0))) {
            CoordinatorClients clients = new CoordinatorClients(coordinator.getConnectString(), null);
            List<String> names = IntStream.range(0, 8)
                    .mapToObj(index -> index + "n".repeat(512 * 1024))
                    .toList();
            names.forEach(name -> createZnode(clients, "/" + name));

            assertThat(listZnodes(clients).stream().filter(names::contains).count())
                    .isEqualTo(names.size());
        }
    }

    @Test
    void ensembleMembersReportTheirZones() throws Exception {
        ClusterCertificates certificates = ClusterCertificates.generate(directory.resolve("certificates"));
        try (LocalEnsemble ensemble = new LocalEnsemble(directory, certificates)) {
            CoordinatorClients clients = ensemble.createClients();
            ensemble.waitUntilServing(1);
            assertThat(clients.fetchStatus(clients.getAddresses().get(1)).zone())
                    .isEqualTo("zone-1");

            ensemble.stopMember(1);
            assertThat(clients.fetchStatus(clients.getAddresses().get(1))).isNull();
        }
    }

    @Test
    void bootstrapOptionPreparesDirectoryAndExits() {
        int exitCode =
                new CommandLine(new CoordinatorCommand()).execute("--data-dir", directory.toString(), "--bootstrap");

        assertThat(exitCode).isZero();
        assertThat(directory.resolve("initialize")).exists();
    }

    @Test
    void requiresCertificatesBeyondLoopback() {
        assertThatThrownBy(() -> ClusterCertificates.requireBeyondLoopback("0.0.0.0", null))
                .hasMessageContaining("mutual TLS is required");
    }

    @Test
    void servesCpuTime() throws Exception {
        HttpServer server = CoordinatorMetrics.startServer("127.0.0.1", 0, () -> true);
        try (InputStream body = URI.create(
                        "http://127.0.0.1:" + server.getAddress().getPort() + "/metrics")
                .toURL()
                .openStream()) {
            assertThat(body).asString(StandardCharsets.UTF_8).matches("process_cpu_time_ns_total [1-9]\\d*\n");
        } finally {
            server.stop(0);
        }
    }

    @Test
    void parsesAddresses() {
        assertThat(CoordinatorAddress.parse(" [::1]:2181")).hasToString("[::1]:2181");
        for (String invalid : List.of("host", "http://host:1", "host:x", "")) {
            assertThatThrownBy(() -> CoordinatorAddress.parse(invalid)).hasMessageContaining("HOST:PORT");
        }
    }

    @Test
    void protectsAndNeverOverwritesTheKey() throws Exception {
        Path keyFile = ClusterCertificates.generate(directory).getKeyFile();
        String key = Files.readString(keyFile);

        assertThatThrownBy(() -> ClusterCertificates.generate(directory))
                .isInstanceOf(FileAlreadyExistsException.class);
        assertThat(keyFile).hasContent(key);
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(keyFile)))
                .isEqualTo("rw-------");
    }

    @Test
    @Tag("slow")
    void tlsEnsembleServesMembersAndRefusesOtherClientsOnEveryPort() throws Exception {
        ClusterCertificates certificates = ClusterCertificates.generate(directory.resolve("certificates"));
        try (LocalEnsemble ensemble = new LocalEnsemble(directory, certificates)) {
            createZnode(ensemble.createClients(), "/committed");

            for (CoordinatorAddress address : ensemble.createClients().getAddresses()) {
                for (int offset = 0; offset < CoordinatorAddress.PORT_COUNT; offset++) {
                    TlsAssertions.assertRefusesClientWithoutCertificate(certificates, address.clientPort() + offset);
                }
            }
            assertNoService(new CoordinatorClients(ensemble.createClients().getAddresses(), null));
        }
    }

    @Test
    @Tag("slow")
    void memberWithOldDataDoesNotVoteAwayCommittedWrite() throws Exception {
        checkRestartAfterDataLoss(true);
    }

    @Test
    @Tag("slow")
    void memberWithEmptyDirectoryDoesNotVoteAwayCommittedWrite() throws Exception {
        checkRestartAfterDataLoss(false);
    }

    @Test
    @Tag("slow")
    void memberStopsIfItCannotWriteItsTransactionLog() throws Exception {
        try (LocalEnsemble ensemble = new LocalEnsemble(directory, null)) {
            // The first transaction opens a file that is named after it. A directory of that name prevents it.
            Path database = ensemble.getDataDirectory(0).resolve("version-2");
            for (long epoch = 1; epoch <= 5; epoch++) {
                for (int counter = 1; counter <= 50; counter++) {
                    Path logFile = database.resolve("log." + Long.toHexString((epoch << 32) + counter));
                    Files.createDirectory(logFile);
                }
            }

            createZnode(ensemble.createClients(), "/committed");

            assertTimeoutPreemptively(
                    TIMEOUT,
                    () -> assertThatThrownBy(ensemble.getMember(0)::awaitTermination)
                            .hasMessageContaining("cannot write the transaction log"));
            assertThat(listZnodes(ensemble.createClients())).contains("committed");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"acceptedEpoch", "currentEpoch"})
    @Tag("slow")
    void memberStopsIfItCannotWriteItsEpoch(String fileName) throws Exception {
        try (LocalEnsemble ensemble = new LocalEnsemble(directory, null)) {
            createZnode(
                    new CoordinatorClients(
                            ensemble.createClients().getAddresses().subList(0, 1), null),
                    "/committed");
            for (int index = 0; index < 3; index++) {
                ensemble.stopMember(index);
            }
            // The file is replaced through a temporary one. A directory of that name prevents it.
            Path temporaryFile = ensemble.getDataDirectory(0).resolve("version-2/" + fileName + ".tmp");
            Files.createDirectories(temporaryFile.resolve("child"));

            for (int index = 0; index < 3; index++) {
                ensemble.startMember(index);
            }

            assertTimeoutPreemptively(
                    TIMEOUT,
                    () -> assertThatThrownBy(ensemble.getMember(0)::awaitTermination)
                            .hasMessageContainingAll("cannot write the epoch", fileName));
            assertThat(listZnodes(ensemble.createClients())).contains("committed");
        }
    }

    /** A member that catches up logs the leader's transactions first, and then replaces its file of the epoch. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Tag("slow")
    void restartsAllMembersAfterOneCrashedBeforeRecordingItsEpoch(boolean hasEmptyTemporaryFile) throws Exception {
        try (LocalEnsemble ensemble = new LocalEnsemble(directory, null)) {
            CoordinatorClients clients = ensemble.createClients();
            createZnode(new CoordinatorClients(clients.getAddresses().subList(0, 1), null), "/committed");
            for (int index = 0; index < 3; index++) {
                ensemble.stopMember(index);
            }
            Path database = ensemble.getDataDirectory(0).resolve("version-2");
            Files.writeString(database.resolve("currentEpoch"), "0");
            if (hasEmptyTemporaryFile) {
                Files.createFile(database.resolve("currentEpoch.tmp"));
            }

            for (int index = 0; index < 3; index++) {
                ensemble.startMember(index);
            }

            for (CoordinatorAddress address : clients.getAddresses()) {
                assertThat(listZnodes(new CoordinatorClients(List.of(address), null)))
                        .contains("committed");
            }
        }
    }

    /** Only members 1 and 2 acknowledge a write; member 1 then loses it while member 2 is down. */
    private void checkRestartAfterDataLoss(boolean restoreOldCopy) throws Exception {
        try (LocalEnsemble ensemble = new LocalEnsemble(directory, null)) {
            CoordinatorClients clients = ensemble.createClients();
            createZnode(new CoordinatorClients(clients.getAddresses().subList(1, 2), null), "/earlier");
            ensemble.stopMember(0);
            Path oldCopy = directory.resolve("old-copy");
            FileUtils.copyDirectory(ensemble.getDataDirectory(1).toFile(), oldCopy.toFile());
            createZnode(clients, "/committed");
            ensemble.stopMember(1);
            ensemble.stopMember(2);
            FileUtils.deleteDirectory(ensemble.getDataDirectory(1).toFile());
            if (restoreOldCopy) {
                Files.move(oldCopy, ensemble.getDataDirectory(1));
            }

            ensemble.startMember(0);
            ensemble.startMember(1);
            assertNoService(clients);
            ensemble.startMember(2);

            for (CoordinatorAddress address : clients.getAddresses()) {
                assertThat(listZnodes(new CoordinatorClients(List.of(address), null)))
                        .contains("committed");
            }
        }
    }

    private static void assertNoService(CoordinatorClients clients) throws InterruptedException {
        try (CuratorFramework client = clients.createCurator()) {
            assertThat(client.blockUntilConnected(3, TimeUnit.SECONDS)).isFalse();
        }
    }

    private static void createZnode(CoordinatorClients clients, String path) {
        try (CuratorFramework client = clients.createCurator()) {
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> client.create().orSetData().forPath(path), path::equals);
        }
    }

    private static List<String> listZnodes(CoordinatorClients clients) {
        try (CuratorFramework client = clients.createCurator()) {
            return await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> client.getChildren().forPath("/"), names -> true);
        }
    }
}
