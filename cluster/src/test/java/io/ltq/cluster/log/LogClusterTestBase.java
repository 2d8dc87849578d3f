package io.ltq.cluster.log;

import static io.ltq.cluster.log.LogCluster.createRecords;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a cluster with a ZooKeeper server and no nodes. */
abstract class LogClusterTestBase {
    /** Covers an empty record, records that share an entry, and one of several chunks. */
    static final List<byte[]> RECORDS = createRecords(300, 0, 20_000, 700_000, 5);

    @TempDir
    Path directory;

    LogCluster cluster;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = new LogCluster(directory);
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }
}
