package io.ltq.cluster.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.commons.io.FileUtils;

/**
 * Simulates a power loss under child processes: each file keeps only what was synced. Directory operations are not
 * reverted. Needs Linux and gcc, which compiles {@code record_syncs.c}.
 */
public final class VolatileDisk {
    private static final Path COMPILER = Path.of("/usr/bin/gcc");

    private final Path library;
    private final Path syncedDirectory;

    public VolatileDisk(Path workDirectory) throws IOException, InterruptedException {
        assumeTrue(
                System.getProperty("os.name").equals("Linux") && Files.exists(COMPILER),
                "this test needs Linux and gcc");
        library = workDirectory.resolve("record_syncs.so");
        syncedDirectory = Files.createDirectories(workDirectory.resolve("synced"));
        Path source = workDirectory.resolve("record_syncs.c");
        FileUtils.copyURLToFile(VolatileDisk.class.getResource("/record_syncs.c"), source.toFile());
        Process compiler = new ProcessBuilder(
                        COMPILER.toString(), "-shared", "-fPIC", "-o", library.toString(), source.toString())
                .start();
        assertThat(compiler.waitFor())
                .as(() -> compiler.errorReader().lines().collect(Collectors.joining("\n")))
                .isZero();
    }

    /** Returns the environment variables of a process that writes to this disk. */
    public Map<String, String> getEnvironment() {
        return Map.of("LD_PRELOAD", library.toString(), "SYNCED_DIRECTORY", syncedDirectory.toString());
    }

    /** Requires that all files in {@code directory} were created by processes of this disk, which have exited. */
    public void dropUnsyncedWrites(Path directory) throws IOException {
        for (File file : FileUtils.listFiles(directory.toFile(), null, true)) {
            Path synced = syncedDirectory.resolve(
                    Files.getAttribute(file.toPath(), "unix:ino").toString());
            Files.write(file.toPath(), Files.exists(synced) ? Files.readAllBytes(synced) : new byte[0]);
        }
    }
}
