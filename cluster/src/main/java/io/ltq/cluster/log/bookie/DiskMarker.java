package io.ltq.cluster.log.bookie;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * The file that names a disk, its sequence number and its node.
 *
 * <pre>
 * marker = diskId:i64 sequence:i64 nodeId:utf8 crc32c:i32
 * </pre>
 *
 * @param hasChecksum false if the file is damaged or was written by a version before 0.3.0, which stored no checksum
 */
record DiskMarker(long diskId, long sequence, String nodeId, boolean hasChecksum) {
    private static final int HEADER_BYTES = 2 * Long.BYTES;

    static Path getFile(BookieConfig config) {
        return config.directory().resolve("disk-identity");
    }

    static Optional<DiskMarker> readMarker(BookieConfig config) throws IOException {
        Path file = getFile(config);
        if (Files.notExists(file) || Files.size(file) <= HEADER_BYTES) {
            return Optional.empty();
        }
        byte[] bytes = Files.readAllBytes(file);
        ByteBuffer buffer = ByteBuffer.wrap(bytes);
        int checksumOffset = bytes.length - Integer.BYTES;
        boolean hasChecksum = checksumOffset > HEADER_BYTES && buffer.getInt(checksumOffset) == computeChecksum(bytes);
        String nodeId =
                new String(bytes, HEADER_BYTES, (hasChecksum ? checksumOffset : bytes.length) - HEADER_BYTES, UTF_8);
        return Optional.of(new DiskMarker(buffer.getLong(), buffer.getLong(), nodeId, hasChecksum));
    }

    /** Overwrites the file within one sector, which is atomic and needs no free space. */
    static void writeMarker(BookieConfig config, long diskId, long sequence) throws IOException {
        byte[] nodeId = config.nodeId().getBytes(UTF_8);
        byte[] bytes = new byte[HEADER_BYTES + nodeId.length + Integer.BYTES];
        ByteBuffer.wrap(bytes).putLong(diskId).putLong(sequence).put(nodeId).putInt(computeChecksum(bytes));
        Files.write(getFile(config), bytes, StandardOpenOption.CREATE, StandardOpenOption.DSYNC);
    }

    private static int computeChecksum(byte[] bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, bytes.length - Integer.BYTES);
        return (int) checksum.getValue();
    }
}
