package io.ltq.cluster.coordinator;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * Writes every snapshot to a temporary file, syncs it and renames it. By default no snapshot is synced and a new
 * leader overwrites its latest in place, so a power loss can leave none, and ZooKeeper does not load a log without one.
 * See journal/power-loss.md.
 */
final class SyncingSnapshotLog extends FileTxnSnapLog {
    SyncingSnapshotLog(Path dataDirectory) throws IOException {
        super(dataDirectory.toFile(), dataDirectory.toFile());
    }

    @Override
    public File save(DataTree dataTree, ConcurrentHashMap<Long, Integer> sessionTimeouts, boolean sync)
            throws IOException {
        File snapshot = super.save(dataTree, sessionTimeouts, true);
        for (File directory :
                List.of(getSnapDir(), getSnapDir().getAbsoluteFile().getParentFile())) {
            try (FileChannel channel = FileChannel.open(directory.toPath())) {
                channel.force(true);
            }
        }
        return snapshot;
    }
}
