package io.ltq.system.harness;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.system.fixture.ClusterProcess;
import io.ltq.system.fixture.Commands;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A resource whose use by a node is measured from outside its process. */
public enum NodeResource {
    LIVE_HEAP_BYTES,
    /** Needs {@link #JVM_OPTION}. Unlike the buffer pool metrics, it includes what Netty allocates by itself. */
    DIRECT_MEMORY_BYTES,
    DESCRIPTORS,
    /** The data directory without the bookie's journal. */
    DATA_BYTES,
    JOURNAL_BYTES;

    public static final String JVM_OPTION = "-XX:NativeMemoryTracking=summary";

    public long measureUsage(ClusterProcess node) throws IOException {
        return switch (this) {
            // The histogram counts only reachable objects: G1 collects first, and concurrent collectors trace the heap.
            case LIVE_HEAP_BYTES -> readDiagnostic(node, "GC.class_histogram", "Total +\\d+ +(\\d+)");
            case DIRECT_MEMORY_BYTES -> readDiagnostic(node, "VM.native_memory scale=1", "Other \\(reserved=(\\d+)");
            case DESCRIPTORS ->
                listFiles(new File("/proc/" + node.getPid() + "/fd")).count();
            case DATA_BYTES -> sumFileSizes(node.getDataDirectory().toFile(), /* isJournal= */ false);
            case JOURNAL_BYTES -> sumFileSizes(node.getDataDirectory().toFile(), /* isJournal= */ true);
        };
    }

    /** Returns the first group of {@code regex} in the output of the jcmd {@code command}. */
    private static long readDiagnostic(ClusterProcess node, String command, String regex) throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        String output = Commands.runCommand(jcmd, Long.toString(node.getPid()), command);
        Matcher matcher = Pattern.compile(regex).matcher(output);
        assertThat(matcher.find()).as("%s occurs in %s", regex, output).isTrue();
        return Long.parseLong(matcher.group(1));
    }

    private static long sumFileSizes(File file, boolean isJournal) {
        return (file.getName().endsWith(".txn") == isJournal ? file.length() : 0)
                + listFiles(file)
                        .mapToLong(child -> sumFileSizes(child, isJournal))
                        .sum();
    }

    /** Unlike {@code Files.walk}, {@link File} tolerates the deletions of a running node. */
    private static Stream<File> listFiles(File directory) {
        return Stream.ofNullable(directory.listFiles()).flatMap(Stream::of);
    }
}
