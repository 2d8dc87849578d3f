package io.ltq.bench.record;

import io.ltq.api.Json;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.zip.GZIPOutputStream;

/**
 * Appends query records to a new file of gzipped JSON lines. Each line is a gzip member of its own, so callers compress
 * in parallel and the file is readable whenever the process ends. Thread-safe.
 */
public final class RecordWriter implements Closeable {
    static final String QUERIES_SUFFIX = ".queries.ndjson.gz";
    static final String GENERATOR_SUFFIX = ".generator.json";

    private final Path generatorFile;
    private final OutputStream file;
    private long queryCount;

    public RecordWriter(Path directory, int generatorIndex) throws IOException {
        Files.createDirectories(directory);
        this.generatorFile = directory.resolve(generatorIndex + GENERATOR_SUFFIX);
        this.file = Files.newOutputStream(
                directory.resolve(generatorIndex + QUERIES_SUFFIX), StandardOpenOption.CREATE_NEW);
    }

    public void writeQueryRecord(QueryRecord record) {
        try {
            ByteArrayOutputStream member = new ByteArrayOutputStream();
            try (OutputStream gzip = new GZIPOutputStream(member)) {
                gzip.write(Json.MAPPER.writeValueAsBytes(record));
                gzip.write('\n');
            }
            synchronized (file) {
                member.writeTo(file);
                queryCount++;
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    public long getQueryCount() {
        synchronized (file) {
            return queryCount;
        }
    }

    /** Marks this generator's part of the run as finished. */
    public void writeGeneratorRecord(GeneratorRecord record) throws IOException {
        Json.MAPPER.writeValue(generatorFile.toFile(), record);
    }

    @Override
    public void close() throws IOException {
        file.close();
    }
}
