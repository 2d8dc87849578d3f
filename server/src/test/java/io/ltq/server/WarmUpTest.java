package io.ltq.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.ClusterCertificates;
import io.ltq.fetch.FetchConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class WarmUpTest {
    @Test
    void deletesFilesOfAnInterruptedRunEvenIfDisabled(@TempDir Path directory) throws Exception {
        Path warmUpDirectory = directory.resolve("warm-up");
        Files.createDirectories(warmUpDirectory.resolve("warm-up-1"));
        try (ResourceStack resources = new ResourceStack()) {
            WarmUp warmUp = new WarmUp(FetchConfig.DEFAULT, null, warmUpDirectory, EngineThreads.start(resources));

            assertThat(warmUp.runQueries(Duration.ZERO)).isZero();
        }
        assertThat(warmUpDirectory).doesNotExist();
    }

    @Test
    @Timeout(120)
    void completesQueriesThroughEncryptedConnectionsAndLeavesNoFile(@TempDir Path directory) throws Exception {
        Path warmUpDirectory = directory.resolve("warm-up");
        try (ResourceStack resources = new ResourceStack()) {
            WarmUp warmUp = new WarmUp(
                    FetchConfig.DEFAULT,
                    ClusterCertificates.generate(directory),
                    warmUpDirectory,
                    EngineThreads.start(resources));

            long documentCount = warmUp.runQueries(
                    clients -> clients.getEndedFeedCount() >= 10 && clients.getEndedLookupCount() >= 10);

            assertThat(documentCount).isGreaterThan(1_000);
        }
        assertThat(warmUpDirectory).doesNotExist();
    }
}
