package io.ltq.cluster.peer;

import io.ltq.cluster.peer.transport.Frames;
import io.ltq.cluster.peer.transport.PeerConnection;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.SharedStorageRoots;
import io.netty.buffer.ByteBuf;

/** Exchanges storage roots with one peer, since either node may own their origin next. Confined to the connection's event loop. */
final class StorageRootRelay {
    /** Keeps the roots that a new peer receives from delaying its requests. */
    private static final int MAX_ROOTS_PER_TICK = 200;

    private final PeerConnection connection;
    private final SharedStorageRoots roots;
    private final SharedStorageRoots.Cursor cursor;

    StorageRootRelay(PeerConnection connection, SharedStorageRoots roots) {
        this.connection = connection;
        this.roots = roots;
        cursor = roots.createCursor();
    }

    void sendNewRoots() {
        cursor.exportRoots(
                MAX_ROOTS_PER_TICK,
                podKey -> connection.sendMessage(output -> writeRoot(podKey, output), FetchPriority.BACKGROUND));
    }

    void readRoot(ByteBuf input) {
        roots.addPeerRoot(Frames.readJson(input, String.class));
    }

    private static void writeRoot(String podKey, ByteBuf output) {
        int startIndex = Frames.beginFrame(output, Frames.STORAGE_ROOT);
        Frames.writeJson(output, podKey);
        Frames.endFrame(output, startIndex);
    }
}
