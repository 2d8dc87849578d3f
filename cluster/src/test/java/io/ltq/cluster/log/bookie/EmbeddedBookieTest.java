package io.ltq.cluster.log.bookie;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ltq.cluster.LoopbackPorts;
import io.ltq.cluster.log.metadata.CatalogLedgerManager;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.apache.bookkeeper.bookie.UncleanShutdownDetectionImpl;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieServer;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EmbeddedBookieTest {
    @Test
    void releasesPortAndStorageAfterFailedStart(@TempDir Path directory) throws Exception {
        int port = new Random()
                .ints(16_000, 16_992)
                .filter(candidate -> LoopbackPorts.isRangeFree(candidate, 1))
                .findAny()
                .orElseThrow();
        ServerConfiguration configuration = new ServerConfiguration();
        configuration
                .setBookieId("disk")
                .setAdvertisedAddress("127.0.0.1")
                .setAllowLoopback(true)
                .setListeningInterface("default")
                .setBookiePort(port);
        configuration.setJournalDirName(directory.resolve("journal").toString());
        configuration.setLedgerDirNames(
                new String[] {directory.resolve("ledgers").toString()});
        configuration.setLedgerStorageClass(ReplayCheckingStorage.class.getName());
        configuration.setJournalRemovePagesFromCache(false);
        FailStopBookie bookie = FailStopBookie.createBookie(
                configuration, new CatalogLedgerManager(null, Runnable::run), new RestartGuard(null));
        UncleanShutdownDetectionImpl failingMarker = new UncleanShutdownDetectionImpl(bookie.getLedgerDirsManager()) {
            @Override
            public void registerStartUp() throws IOException {
                throw new IOException("No space left on device");
            }
        };
        BookieServer server = new BookieServer(
                configuration, bookie, NullStatsLogger.INSTANCE, ByteBufAllocator.DEFAULT, failingMarker);

        assertThatThrownBy(() -> EmbeddedBookie.startOrRelease(server)).hasMessage("No space left on device");

        assertThatCode(() -> EmbeddedBookie.checkPort("127.0.0.1", port)).doesNotThrowAnyException();
        assertThat(bookie.isRunning()).isFalse();
    }
}
