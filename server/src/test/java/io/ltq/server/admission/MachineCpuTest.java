package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineCpuTest {
    @Test
    void countsInterruptAndStealTimeAsBusy(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("stat");
        MachineCpu cpu = new MachineCpu(file);
        assertThat(cpu.sampleUtilization()).isZero();
        Files.writeString(file, "cpu  0 0 0 1000 0 0 0 0 0 0\n");
        assertThat(cpu.sampleUtilization()).isZero();
        Files.writeString(file, "cpu  40 0 10 1020 5 0 15 10 7 0\n");
        assertThat(cpu.sampleUtilization()).isEqualTo(0.75);
    }
}
