package io.ltq.server.idempotency;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.ltq.api.Json;
import io.ltq.engine.spi.TimeSource;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A registrar's bindings on disk, so that they outlast a restart of every node. A segment is a file of JSON lines that
 * is deleted when the last of them has expired. Confined to one thread at a time; methods block.
 */
final class BindingJournal implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(BindingJournal.class);
    private static final long SEGMENT_NANOS = TimeUnit.MINUTES.toNanos(1);
    private static final String SUFFIX = ".jsonl";

    private static final class Segment {
        final Path file;
        final long openedAtNanos;
        long lifetimeNanos;

        Segment(Path file, long openedAtNanos) {
            this.file = file;
            this.openedAtNanos = openedAtNanos;
        }

        void addBinding(KeyBinding binding, long nowNanos) {
            lifetimeNanos = Math.max(
                    lifetimeNanos, nowNanos - openedAtNanos + TimeUnit.MILLISECONDS.toNanos(binding.lifetimeMillis()));
        }
    }

    private final Path directory;
    private final TimeSource time;
    private final List<Segment> segments = new ArrayList<>();
    private long nextSegmentNumber;

    /** The channel of the last segment, while that takes bindings. */
    private @Nullable FileChannel channel;

    /** Passes the stored bindings to {@code consumer}, oldest first. Their lifetimes start again. */
    BindingJournal(Path directory, TimeSource time, Consumer<KeyBinding> consumer) throws IOException {
        this.directory = Files.createDirectories(directory);
        this.time = time;
        syncFile(directory.resolve(".."));
        try (Stream<Path> files = Files.list(directory)) {
            for (Path file : files.filter(BindingJournal::isSegment)
                    .sorted(Comparator.comparingLong(BindingJournal::getSegmentNumber))
                    .toList()) {
                readSegment(file, consumer);
            }
        }
    }

    /** Returns once {@code bindings} are durable. */
    void appendBindings(List<KeyBinding> bindings) throws IOException {
        FileChannel output = channel == null ? openSegment() : channel;
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        for (KeyBinding binding : bindings) {
            segments.get(segments.size() - 1).addBinding(binding, time.getNanos());
            // A line break comes first, so that a torn write spoils no later line.
            lines.write('\n');
            lines.writeBytes(Json.encodeValue(binding));
        }
        lines.writeTo(Channels.newOutputStream(output));
        output.force(false);
    }

    /** Closes the last segment if it was due at {@code nowNanos}, and deletes those that had expired then. */
    void maintainSegments(long nowNanos) {
        try {
            if (channel != null && nowNanos - segments.get(segments.size() - 1).openedAtNanos >= SEGMENT_NANOS) {
                close();
            }
            for (Iterator<Segment> iterator = segments.iterator(); iterator.hasNext(); ) {
                Segment segment = iterator.next();
                if (nowNanos - segment.openedAtNanos >= segment.lifetimeNanos) {
                    if (!iterator.hasNext()) {
                        close();
                    }
                    iterator.remove();
                    Files.deleteIfExists(segment.file);
                }
            }
        } catch (IOException e) {
            LOG.warn("Cannot close or delete a segment in {}: {}", directory, e.toString());
        }
    }

    @Override
    public void close() throws IOException {
        FileChannel closed = channel;
        channel = null;
        if (closed != null) {
            closed.close();
        }
    }

    /** Makes the content of {@code file} durable, or the entries of a directory. */
    static void syncFile(Path file) throws IOException {
        try (FileChannel opened = FileChannel.open(file)) {
            opened.force(true);
        }
    }

    private static long getSegmentNumber(Path file) {
        return Long.parseLong(file.getFileName().toString().split("-", 2)[0]);
    }

    /** Version 0.2.0 wrote the number with the digits of the default locale. */
    private static boolean isSegment(Path file) {
        return file.getFileName().toString().matches("\\p{Nd}{12}-\\d+\\.jsonl");
    }

    private FileChannel openSegment() throws IOException {
        // Only the owner may read a temporary file. The id of an anonymous query gives access to it.
        Path file = Files.createTempFile(directory, String.format(Locale.ROOT, "%012d-", nextSegmentNumber++), SUFFIX);
        segments.add(new Segment(file, time.getNanos()));
        syncFile(directory);
        channel = FileChannel.open(file, StandardOpenOption.APPEND);
        return channel;
    }

    private void readSegment(Path file, Consumer<KeyBinding> consumer) throws IOException {
        Segment segment = new Segment(file, time.getNanos());
        segments.add(segment);
        nextSegmentNumber = getSegmentNumber(file) + 1;
        try (Stream<String> lines = Files.lines(file, ISO_8859_1)) {
            lines.flatMap(line -> Stream.ofNullable(parseLine(line))).forEach(binding -> {
                segment.addBinding(binding, segment.openedAtNanos);
                consumer.accept(binding);
            });
        }
    }

    private static @Nullable KeyBinding parseLine(String line) {
        try {
            return Json.MAPPER.readValue(line, KeyBinding.class);
        } catch (JsonProcessingException tornWrite) {
            return null;
        }
    }
}
