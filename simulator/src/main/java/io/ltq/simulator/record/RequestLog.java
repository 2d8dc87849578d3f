package io.ltq.simulator.record;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The log of every request to one event loop: 24 bytes each, the fields of {@link Entry} in big-endian order. An entry
 * is appended when its status is known, so a file is not sorted by arrival. Confined to that event loop.
 */
public final class RequestLog implements AutoCloseable {
    private static final int ENTRY_BYTES = 24;
    private static final String FILE_PREFIX = "requests-";
    private static final String FILE_SUFFIX = ".bin";

    private final OutputStream output;
    private final ByteBuffer buffer = ByteBuffer.allocate(ENTRY_BYTES * 2048);
    private @Nullable IOException writeFailure;

    /**
     * One request.
     *
     * @param user -1 without a valid credential
     * @param status 0 if the pod did not answer
     */
    public record Entry(long arrivalEpochMicros, long document, int user, int status) {}

    /** Creates a file with a unique name in {@code directory}. */
    public RequestLog(Path directory) throws IOException {
        output = Files.newOutputStream(
                Files.createTempFile(Files.createDirectories(directory), FILE_PREFIX, FILE_SUFFIX));
    }

    /** Reads all log files in {@code directory}, ignoring an incomplete last entry. */
    public static void readEntries(Path directory, Consumer<Entry> consumer) throws IOException {
        int fileCount = 0;
        try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, FILE_PREFIX + "*" + FILE_SUFFIX)) {
            for (Path file : files) {
                readFile(file, consumer);
                fileCount++;
            }
        }
        if (fileCount == 0) {
            throw new NoSuchFileException(directory.toString(), null, "the directory contains no request log");
        }
    }

    /** Never throws, so that a full disk does not stop the responses; {@link #flush} reports the failure. */
    public void appendEntry(long arrivalEpochMicros, long document, int user, int status) {
        buffer.putLong(arrivalEpochMicros).putLong(document).putInt(user).putInt(status);
        if (!buffer.hasRemaining()) {
            writeBuffer();
        }
    }

    /** Writes the buffered entries, and throws if any entry so far could not be written. */
    public void flush() throws IOException {
        writeBuffer();
        if (writeFailure != null) {
            throw new IOException("the request log is incomplete: " + writeFailure.getMessage(), writeFailure);
        }
    }

    @Override
    public void close() throws IOException {
        try (output) {
            flush();
        }
    }

    private void writeBuffer() {
        try {
            if (writeFailure == null) {
                output.write(buffer.array(), 0, buffer.position());
            }
        } catch (IOException e) {
            writeFailure = e;
        }
        buffer.clear();
    }

    private static void readFile(Path file, Consumer<Entry> consumer) throws IOException {
        ByteBuffer entry = ByteBuffer.allocate(ENTRY_BYTES);
        try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
            while (input.readNBytes(entry.clear().array(), 0, ENTRY_BYTES) == ENTRY_BYTES) {
                consumer.accept(new Entry(entry.getLong(), entry.getLong(), entry.getInt(), entry.getInt()));
            }
        }
    }
}
