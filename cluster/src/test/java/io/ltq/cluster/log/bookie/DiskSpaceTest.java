package io.ltq.cluster.log.bookie;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskSpaceTest {
    private static final long MIB = 1 << 20;

    @ParameterizedTest
    @CsvSource({
        "20000, 1000000, SUFFICIENT",
        "1000, 1000000, LOW",
        "100, 1000000, EXHAUSTED",
        "400, 500, SUFFICIENT",
        "0, 500, EXHAUSTED"
    })
    void classifiesByFreeBytes(long usableMib, long totalMib, DiskSpace expected) {
        assertThat(DiskSpace.classifySpace(usableMib * MIB, totalMib * MIB)).isEqualTo(expected);
    }
}
