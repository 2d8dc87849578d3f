package io.ltq.cluster.coordinator;

import java.io.File;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * Writes every snapshot to a temporary file, syncs it and renames it. By default no snapshot is synced and a new
 * leader overwrites its latest in place, so a power loss can leave none, and ZooKeeper does not load a log without one.
 * See journal/power-loss.md.
 */
final class SyncingSnapshotLog extends FileTxnSnapLog {
    private final Consumer<IOException> failureListener;
    private volatile long lastAppendedZxid = -1;
    private volatile long lastSyncedZxid = -1;

    /** {@code failureListener} learns of each failed write of the transaction log, on the writing thread. */
    SyncingSnapshotLog(Path dataDirectory, Consumer<IOException> failureListener) throws IOException {
        super(dataDirectory.toFile(), dataDirectory.toFile());
        this.failureListener = failureListener;
    }

    @Override
    public boolean append(Request request) throws IOException {
        try {
            boolean isAppended = super.append(request);
            if (isAppended) {
                lastAppendedZxid = request.getHdr().getZxid();
            }
            return isAppended;
        } catch (IOException e) {
            reportFailure(e);
            throw e;
        }
    }

    /** Returns -1 if this process has synced no transaction since its last truncation of the log. */
    long getLastSyncedZxid() {
        return lastSyncedZxid;
    }

    @Override
    public boolean truncateLog(long zxid) {
        lastAppendedZxid = -1;
        lastSyncedZxid = -1;
        return super.truncateLog(zxid);
    }

    @Override
    public void commit() throws IOException {
        try {
            long zxid = lastAppendedZxid;
            super.commit();
            lastSyncedZxid = zxid;
        } catch (IOException e) {
            reportFailure(e);
            throw e;
        }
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

    private void reportFailure(IOException cause) {
        // A shutdown or an interrupt closes the channel, which is no fault of the disk.
        if (!(cause instanceof ClosedChannelException)) {
            failureListener.accept(new IOException(
                    "cannot write the transaction log in " + getDataLogDir() + ": " + cause.getMessage(), cause));
        }
    }
}
