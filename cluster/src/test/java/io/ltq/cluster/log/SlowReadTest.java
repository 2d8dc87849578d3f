package io.ltq.cluster.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.cluster.log.QueryLogStore.LogWriter;
import io.ltq.cluster.log.QueryLogStore.WritableLog;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SlowReadTest extends LogClusterTestBase {
    @Test
    void findsWriterWhileRecoveriesBlockAllReadThreads() throws IOException {
        cluster.setCopyCount(1);
        cluster.startNodes("a");
        WritableLog log = cluster.writeLog("a", RECORDS);
        log.log().close();
        BookKeeperLogStore store = cluster.getNode("a");
        LogWriter writer = store.findWriter(log.queryId()).join();
        CompletableFuture<Void> release = new CompletableFuture<>();

        try {
            for (int index = 0; index < 100; index++) {
                store.recoverRecords(log.queryId(), writer, byteCount -> release.join());
            }

            assertThat(store.findWriter(log.queryId()))
                    .succeedsWithin(Duration.ofSeconds(60))
                    .isEqualTo(writer);
        } finally {
            release.complete(null);
        }
    }
}
