package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineCpuTest {
    @Test
    void countsInterruptAndStealTimeOfItsOwnCoresAsBusy(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("stat");
        Files.writeString(
                Files.createDirectory(directory.resolve("self")).resolve("status"), "Cpus_allowed_list:\t0,2-3\n");
        MachineCpu cpu = new MachineCpu(directory);
        assertThat(cpu.sampleUtilization()).isZero();
        Files.writeString(file, "cpu0 0 0 0 1000 0 0 0 0 0 0\n");
        assertThat(cpu.sampleUtilization()).isZero();
        Files.writeString(file, """
                cpu  540 0 10 1020 5 0 15 10 7 0
                cpu0 40 0 0 1020 0 0 0 0 7 0
                cpu1 500 0 0 0 0 0 0 0 0 0
                cpu2 0 0 10 0 5 0 0 0 0 0
                cpu3 0 0 0 0 0 0 15 10 0 0
                intr 12
                """);
        assertThat(cpu.sampleUtilization()).isEqualTo(0.75);
    }
}
