package io.ltq.cluster.log.bookie;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.ltq.api.Json;
import io.ltq.cluster.log.metadata.MetadataStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.bookkeeper.net.BookieId;
import org.apache.zookeeper.CreateMode;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a node's disk is current, and gives the bookie a new identity and empty storage if it is not.
 *
 * <p>A bookie that has lost entries or fences must never answer under its old id: recovery would take "no such entry"
 * as the end of the ledger. BookKeeper's cookies detect an empty disk but not an old copy. So the node advances a
 * sequence number, first in a marker file and then in ZooKeeper. Invariant: on a current disk the marker's number is not
 * below ZooKeeper's. {@link RestartGuard} covers the copies that pass this test. One thread at a time calls an instance.
 */
final class DiskIdentity {
    private static final Logger LOG = LoggerFactory.getLogger(DiskIdentity.class);
    private static final String ROOT = "/disks";
    private static final String MARKER_FILE = "disk-identity";
    private static final int MARKER_HEADER_BYTES = 2 * Long.BYTES;

    /** The record in ZooKeeper; {@code generation} counts the node's earlier disks. */
    record Disk(long id, int generation, long sequence) {
        String formatId() {
            return "disk-" + HexFormat.of().toHexDigits(id);
        }
    }

    private final BookieConfig config;
    private final MetadataStore store;
    private final String nodePath;
    private final Path markerFile;
    private Disk disk;
    private int nodeVersion;

    /** Keeps the storage if the marker proves it current, and otherwise deletes it. */
    DiskIdentity(BookieConfig config, MetadataStore store) throws IOException {
        this.config = config;
        this.store = store;
        nodePath = MetadataStore.getChildPath(ROOT, config.nodeId());
        markerFile = config.directory().resolve(MARKER_FILE);
        store.createNode(nodePath, Json.encodeValue(new Disk(0, -1, 0)), CreateMode.PERSISTENT);
        MetadataStore.Node node = store.readNode(nodePath).orElseThrow();
        Disk recorded = Json.decodeValue(node.data(), Disk.class);
        disk = isCurrent(recorded) ? recorded : replaceDisk(recorded);
        if (!store.updateNode(nodePath, Json.encodeValue(disk), node.version())) {
            throw new IOException("Another process is starting with the node id " + config.nodeId());
        }
        nodeVersion = node.version() + 1;
    }

    static Set<BookieId> listCurrentDisks(MetadataStore store) {
        return store.listChildren(ROOT).stream()
                .flatMap(name -> store.readNode(ROOT + "/" + name).stream())
                .map(node ->
                        BookieId.parse(Json.decodeValue(node.data(), Disk.class).formatId()))
                .collect(Collectors.toSet());
    }

    String getDiskId() {
        return disk.formatId();
    }

    /** Returns a port that the preceding disks did not use, so that no connection meant for them reaches this one. */
    int getPort() {
        return config.firstPort() + disk.generation() % BookieConfig.PORT_COUNT;
    }

    /** Makes all earlier copies of the disk outdated; returns false if another disk has taken over the node id. */
    boolean advanceSequence() throws IOException {
        Disk next = new Disk(disk.id(), disk.generation(), disk.sequence() + 1);
        if (!isCurrent(disk)) {
            throw new IOException(markerFile + " was deleted or replaced while the bookie was running");
        }
        writeMarker(next);
        disk = next;
        while (!store.updateNode(nodePath, Json.encodeValue(disk), nodeVersion)) {
            // An earlier update may have been applied although it reported a failure.
            Optional<MetadataStore.Node> node = store.readNode(nodePath);
            if (node.isEmpty()) {
                throw new IOException("ZooKeeper no longer has a record of " + getDiskId());
            }
            if (Json.decodeValue(node.get().data(), Disk.class).id() != disk.id()) {
                return false;
            }
            nodeVersion = node.get().version();
        }
        nodeVersion++;
        return true;
    }

    private boolean isCurrent(Disk expected) throws IOException {
        if (Files.notExists(markerFile) || Files.size(markerFile) <= MARKER_HEADER_BYTES) {
            return false;
        }
        ByteBuffer marker = ByteBuffer.wrap(Files.readAllBytes(markerFile));
        long diskId = marker.getLong();
        long sequence = marker.getLong();
        String nodeId = UTF_8.decode(marker).toString();
        if (!nodeId.equals(config.nodeId())) {
            throw new IOException("The directory " + config.directory() + " belongs to node '" + nodeId + "', not to '"
                    + config.nodeId() + "'; use that node id or an empty directory");
        }
        return diskId == expected.id()
                && sequence >= expected.sequence()
                && EmbeddedBookie.listDataDirectories(config).stream().allMatch(Files::isDirectory);
    }

    private Disk replaceDisk(Disk recorded) throws IOException {
        if (recorded.generation() >= 0) {
            LOG.warn(
                    "{} is empty or outdated; the bookie starts empty and its copies are restored from other nodes",
                    config.directory());
        }
        Path storage = config.getStorageDirectory();
        if (Files.exists(storage)) {
            MoreFiles.deleteRecursively(storage, RecursiveDeleteOption.ALLOW_INSECURE);
        }
        for (Path directory : EmbeddedBookie.listDataDirectories(config)) {
            Files.createDirectories(directory);
        }
        // Entries contain private documents and rows.
        Files.setPosixFilePermissions(storage, PosixFilePermissions.fromString("rwx------"));
        Disk replacement = new Disk(new SecureRandom().nextLong(), recorded.generation() + 1, 0);
        writeMarker(replacement);
        try (FileChannel directory = FileChannel.open(config.directory())) {
            directory.force(true);
        }
        return replacement;
    }

    /** Overwrites the marker within one sector, which is atomic and needs no free space. */
    private void writeMarker(Disk state) throws IOException {
        byte[] nodeId = config.nodeId().getBytes(UTF_8);
        byte[] marker = ByteBuffer.allocate(MARKER_HEADER_BYTES + nodeId.length)
                .putLong(state.id())
                .putLong(state.sequence())
                .put(nodeId)
                .array();
        Files.write(markerFile, marker, StandardOpenOption.CREATE, StandardOpenOption.DSYNC);
    }
}
