package io.ltq.cluster.log.bookie;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.ltq.api.Json;
import io.ltq.cluster.log.metadata.LedgerCatalog;
import io.ltq.cluster.log.metadata.MetadataStore;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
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
 * below ZooKeeper's. {@link RestartGuard} covers the copies that pass this test. The marker also leads by at most 1, so a
 * larger lead reveals that the coordinators have lost writes. One thread at a time changes an instance.
 */
final class DiskIdentity {
    private static final Logger LOG = LoggerFactory.getLogger(DiskIdentity.class);
    private static final String ROOT = "/disks";
    private static final Disk NO_DISK = new Disk(0, -1, 0);

    /** The record in ZooKeeper; {@code generation} counts the node's earlier disks. */
    record Disk(long id, int generation, long sequence) {
        String formatId() {
            return "disk-" + HexFormat.of().toHexDigits(id);
        }

        BookieId toBookieId() {
            return BookieId.parse(formatId());
        }
    }

    private final BookieConfig config;
    private final MetadataStore store;
    private final String nodePath;

    /** The last record that ZooKeeper has confirmed. */
    private volatile Disk disk;

    private int nodeVersion;

    /** Keeps the storage if the marker proves it current, and otherwise deletes it. */
    DiskIdentity(BookieConfig config, MetadataStore store) throws IOException {
        this.config = config;
        this.store = store;
        nodePath = getNodePath(config);
        store.createNode(nodePath, Json.encodeValue(NO_DISK), CreateMode.PERSISTENT);
        MetadataStore.Node node = store.readNode(nodePath).orElseThrow();
        Disk recorded = Json.decodeValue(node.data(), Disk.class);
        nodeVersion = node.version();
        if (isAheadOfCoordinators(recorded)) {
            // Only a write proves that the record did not come from a deposed leader.
            storeDisk(recorded);
            deleteLedgers(recorded);
        }
        disk = isCurrent(config, store, recorded) ? recorded : replaceDisk(recorded);
        storeDisk(disk);
    }

    private void storeDisk(Disk state) throws IOException {
        if (!store.updateNode(nodePath, Json.encodeValue(state), nodeVersion)) {
            throw new IOException("Another process is starting with the node id " + config.nodeId());
        }
        nodeVersion++;
    }

    static Map<BookieId, String> listCurrentDisks(MetadataStore store) {
        Map<BookieId, String> nodeIds = new HashMap<>();
        store.readNodes(store.listChildren(ROOT), name -> ROOT + "/" + name)
                .forEach((name, node) -> nodeIds.put(
                        Json.decodeValue(node.data(), Disk.class).toBookieId(), URLDecoder.decode(name, UTF_8)));
        return nodeIds;
    }

    /** Returns the port that the bookie would use, and changes nothing. Fails if the directory is another node's. */
    static int predictPort(BookieConfig config, MetadataStore store) throws IOException {
        Disk recorded = readDisk(store, getNodePath(config));
        return computePort(config, recorded.generation() + (isCurrent(config, store, recorded) ? 0 : 1));
    }

    /** Deletes the storage of a stopped bookie, and returns true, if it exists and no ledger has a copy in it. */
    static boolean deleteUnusedStorage(BookieConfig config, MetadataStore store) throws IOException {
        BookieId bookie = readDisk(store, getNodePath(config)).toBookieId();
        if (Files.notExists(config.getStorageDirectory())
                || !new LedgerCatalog(store).listLedgerIds(bookie).isEmpty()) {
            return false;
        }
        deleteStorage(config);
        return true;
    }

    String getDiskId() {
        return disk.formatId();
    }

    int getPort() {
        return computePort(config, disk.generation());
    }

    /** Returns a port that the preceding disks did not use, so that no connection meant for them reaches this one. */
    private static int computePort(BookieConfig config, int generation) {
        return config.firstPort() + generation % BookieConfig.PORT_COUNT;
    }

    /** Makes all earlier copies of the disk outdated; returns false if another disk has taken over the node id. */
    boolean advanceSequence() throws IOException {
        Disk next = new Disk(disk.id(), disk.generation(), disk.sequence() + 1);
        if (!isCurrent(config, store, disk)) {
            throw new IOException(DiskMarker.getFile(config) + " was deleted or replaced while the bookie was running");
        }
        DiskMarker.writeMarker(config, next.id(), next.sequence());
        while (!store.updateNode(nodePath, Json.encodeValue(next), nodeVersion)) {
            // An earlier update may have been applied although it reported a failure.
            Optional<MetadataStore.Node> node = store.readNode(nodePath);
            if (node.isEmpty()) {
                throw new IOException("ZooKeeper no longer has a record of " + getDiskId());
            }
            Disk recorded = Json.decodeValue(node.get().data(), Disk.class);
            if (recorded.id() != disk.id()) {
                return false;
            }
            if (recorded.sequence() < disk.sequence()) {
                throw new IOException("ZooKeeper has an outdated record of " + getDiskId());
            }
            nodeVersion = node.get().version();
        }
        disk = next;
        nodeVersion++;
        return true;
    }

    private static boolean isCurrent(BookieConfig config, MetadataStore store, Disk expected) throws IOException {
        DiskMarker marker = DiskMarker.readMarker(config).orElse(null);
        if (marker == null) {
            return false;
        }
        if (!marker.nodeId().equals(config.nodeId())) {
            if (marker.hasChecksum() || listCurrentDisks(store).containsValue(marker.nodeId())) {
                throw new IOException("The directory " + config.directory() + " belongs to node '" + marker.nodeId()
                        + "', not to '" + config.nodeId() + "'; use that node id or an empty directory");
            }
            return false;
        }
        return marker.diskId() == expected.id()
                && marker.sequence() >= expected.sequence()
                && EmbeddedBookie.listDataDirectories(config).stream().allMatch(Files::isDirectory);
    }

    private boolean isAheadOfCoordinators(Disk recorded) throws IOException {
        return DiskMarker.readMarker(config)
                .filter(marker -> marker.hasChecksum()
                        && marker.diskId() == recorded.id()
                        && marker.sequence() > recorded.sequence() + 1)
                .isPresent();
    }

    /** Any log in these ledgers may have been superseded by a takeover whose claim the coordinators have lost. */
    private void deleteLedgers(Disk recorded) throws IOException {
        LOG.warn("The coordinators have an outdated state; the query logs in {} are deleted", config.directory());
        LedgerCatalog catalog = new LedgerCatalog(store);
        catalog.listLedgerIds(recorded.toBookieId()).forEach(catalog::deleteLedger);
        deleteStorage(config);
    }

    private Disk replaceDisk(Disk recorded) throws IOException {
        if (recorded.generation() >= 0) {
            LOG.warn(
                    "{} is empty or outdated; the bookie starts empty and its copies are restored from other nodes",
                    config.directory());
        }
        deleteStorage(config);
        for (Path directory : EmbeddedBookie.listDataDirectories(config)) {
            Files.createDirectories(directory);
        }
        // Entries contain private documents and rows.
        Files.setPosixFilePermissions(config.getStorageDirectory(), PosixFilePermissions.fromString("rwx------"));
        Disk replacement = new Disk(new SecureRandom().nextLong(), recorded.generation() + 1, 0);
        DiskMarker.writeMarker(config, replacement.id(), replacement.sequence());
        syncDirectory(config);
        return replacement;
    }

    /** Deletes the marker first, so that a partly deleted storage is never current. */
    private static void deleteStorage(BookieConfig config) throws IOException {
        Files.deleteIfExists(DiskMarker.getFile(config));
        syncDirectory(config);
        if (Files.exists(config.getStorageDirectory())) {
            MoreFiles.deleteRecursively(config.getStorageDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private static void syncDirectory(BookieConfig config) throws IOException {
        try (FileChannel directory = FileChannel.open(config.directory())) {
            directory.force(true);
        }
    }

    private static String getNodePath(BookieConfig config) {
        return MetadataStore.getChildPath(ROOT, config.nodeId());
    }

    private static Disk readDisk(MetadataStore store, String path) {
        return store.readNode(path)
                .map(node -> Json.decodeValue(node.data(), Disk.class))
                .orElse(NO_DISK);
    }
}
