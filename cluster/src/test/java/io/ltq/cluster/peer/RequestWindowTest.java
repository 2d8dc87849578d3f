package io.ltq.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestWindowTest {
    @ParameterizedTest
    @CsvSource(textBlock = """
            # backlogCount, openCount, heapMib, expectedOccupancy
            100000,  120000, 10240, 100000
                 0,  120000, 10240,  12000
                 0, 1000000, 10240, 100000
                 0,  262144,  1024, 100000
                 0,  100000,   128, 100000
            """)
    void occupancyIsTheLargerOfBacklogAndMemoryShare(
            long backlogCount, long openCount, long heapMib, long expectedOccupancy) {
        assertThat(RequestWindow.computeOccupancy(backlogCount, openCount, heapMib << 20))
                .isEqualTo(expectedOccupancy);
    }
}
