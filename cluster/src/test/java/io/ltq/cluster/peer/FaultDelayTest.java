package io.ltq.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FaultDelayTest {
    @Test
    void countsOverlappingDelaysOnce() {
        FaultDelay delay = new FaultDelay();
        delay.recordDelay(10, 110);
        delay.recordDelay(10, 115);
        delay.recordDelay(10, 150);
        assertThat(delay.getTotalNanos()).isEqualTo(25);

        delay.recordDelay(55, 160);
        assertThat(delay.getTotalNanos()).isEqualTo(60);
    }
}
