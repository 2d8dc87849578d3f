package io.ltq.cluster.log;

import static io.ltq.cluster.log.LogCluster.assertFailure;
import static io.ltq.cluster.log.LogCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.ErrorCode;
import io.ltq.cluster.ClusterCertificates;
import io.ltq.cluster.coordinator.CoordinatorClients;
import io.ltq.cluster.log.bookie.DiskSpace;
import io.ltq.cluster.log.metadata.BookieRegistry;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.MetadataStore;
import io.ltq.cluster.log.metadata.Registration;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Set;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.versioning.LongVersion;
import org.apache.curator.framework.CuratorFramework;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BookieConnectionTest extends LogClusterTestBase {
    @Test
    void findsRegistrationThatWasReplacedWhileTheCoordinatorWasUnreachable() throws Exception {
        Registration crashed = new Registration("a", 1, "disk", LogCluster.HOST, 1, Registration.State.WRITABLE);
        Registration restarted = new Registration("a", 2, "disk", LogCluster.HOST, 1, Registration.State.WRITABLE);
        try (CuratorFramework zooKeeper = new CoordinatorClients(cluster.getConnectString(), null).createCurator();
                BookieRegistry observer = new BookieRegistry(new MetadataStore(zooKeeper), cluster.getMembers());
                BookieRegistry node = new BookieRegistry(cluster.getMetadata(), cluster.getMembers())) {
            node.registerNode(crashed);
            waitUntil(() -> observer.getRegistrations().contains(crashed));

            zooKeeper.getZookeeperClient().getZooKeeper().getTestable().closeSocket();
            node.unregisterNode("a");
            node.registerNode(restarted);

            waitUntil(() -> {
                observer.reloadRegistrations();
                return observer.getRegistrations().equals(Set.of(restarted));
            });
        }
    }

    @Test
    void replicatesOverMutualTlsAndRefusesOtherClients() throws IOException {
        ClusterCertificates certificates = ClusterCertificates.generate(directory.resolve("certificates"));
        ClusterCertificates foreign = ClusterCertificates.generate(directory.resolve("foreign"));
        // The foreign client trusts the bookies, so it is they who must refuse the connection.
        Files.write(foreign.getAuthorityFile(), Files.readAllBytes(certificates.getAuthorityFile()));
        cluster.setCertificates(certificates);
        cluster.startNodes("a", "b");
        String queryId = cluster.writeLog("a", RECORDS).queryId();
        cluster.assertReadable("b", queryId, RECORDS);

        assertFailure(startClient("plaintext", null).readRecords(queryId), ErrorCode.UNAVAILABLE);
        assertFailure(startClient("untrusted", foreign).readRecords(queryId), ErrorCode.UNAVAILABLE);
        assertThat(startClient("member", certificates).readRecords(queryId).join())
                .containsExactlyElementsOf(RECORDS);
    }

    @ParameterizedTest
    @ValueSource(strings = {LogCluster.HOST, "localhost"})
    void doesNotMistakeEmptyBookieForEarlierBookieOnItsPort(String earlierHost) throws IOException {
        cluster.setCopyCount(1);
        cluster.startNodes("earlier");
        String queryId = cluster.writeLog("earlier", RECORDS).queryId();
        LedgerMetadata openLedger = cluster.findFirstLedger(queryId).orElseThrow();
        cluster.stopNodes("earlier");
        assertThat(new LedgerCatalog(cluster.getMetadata()).updateLedger(openLedger, new LongVersion(1)))
                .isPresent();
        cluster.startNodes("empty");
        try (BookieRegistry registry = new BookieRegistry(cluster.getMetadata(), cluster.getMembers())) {
            String diskId = openLedger.getEnsembleAt(0).get(0).getId();
            registry.registerNode(new Registration(
                    "earlier", 0, diskId, earlierHost, cluster.getFirstPort("empty"), Registration.State.LOW_SPACE));
        }

        assertFailure(startClient("reader", null).readRecords(queryId), ErrorCode.UNAVAILABLE);
    }

    private BookKeeperLogStore startClient(String nodeId, ClusterCertificates certificates) throws IOException {
        cluster.setCertificates(certificates);
        cluster.setDiskSpace(nodeId, DiskSpace.EXHAUSTED);
        BookKeeperLogStore client = cluster.startNode(nodeId);
        waitUntil(client::isReady);
        return client;
    }
}
