package io.ltq.cluster.coordinator;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * Writes every snapshot to a temporary file, syncs it and renames it. By default a new leader overwrites its latest
 * snapshot in place without a sync, so a power loss can leave it with none. See journal/power-loss.md.
 */
final class SyncingSnapshotLog extends FileTxnSnapLog {
    SyncingSnapshotLog(Path dataDirectory) throws IOException {
        super(dataDirectory.toFile(), dataDirectory.toFile());
    }

    @Override
    public File save(DataTree dataTree, ConcurrentHashMap<Long, Integer> sessionTimeouts, boolean sync)
            throws IOException {
        return super.save(dataTree, sessionTimeouts, true);
    }
}
