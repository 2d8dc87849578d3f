package io.ltq.cluster.log.bookie;

import io.ltq.cluster.log.security.BookieSecurity;
import io.ltq.engine.spi.TimeSource;
import java.nio.file.Path;
import java.time.Duration;

/** The identity of a node process, and where its bookie listens and stores data. */
public record BookieConfig(
        String nodeId,
        long incarnation,
        String host,
        int firstPort,
        Path directory,
        BookieSecurity security,
        Duration retention,
        TimeSource clock) {
    /** The number of consecutive ports, starting at {@code firstPort}, that successive disks of a node use in turn. */
    public static final int PORT_COUNT = 7;

    Path getStorageDirectory() {
        return directory.resolve("bookie");
    }
}
