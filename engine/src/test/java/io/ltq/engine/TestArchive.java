package io.ltq.engine;

import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;

/** Reads the W3C test suites from the directory that the system property {@code ltq.testData} names. */
public final class TestArchive {
    private TestArchive() {}

    /** Returns each file by its path in w3c/rdf-tests, or skips the calling test. */
    public static Map<String, byte[]> readW3cTests() throws IOException {
        String directory = System.getProperty("ltq.testData", "");
        assumeFalse(
                directory.isBlank(),
                "set -Dltq.testData to a directory with w3c-rdf-tests.tar.gz, an archive of https://github.com/w3c/rdf-tests");
        Map<String, byte[]> files = new TreeMap<>();
        try (TarArchiveInputStream archive = new TarArchiveInputStream(
                new GZIPInputStream(Files.newInputStream(Path.of(directory, "w3c-rdf-tests.tar.gz"))))) {
            for (TarArchiveEntry entry = archive.getNextEntry(); entry != null; entry = archive.getNextEntry()) {
                files.put(entry.getName().replaceFirst("^\\./", ""), archive.readAllBytes());
            }
        }
        return files;
    }
}
