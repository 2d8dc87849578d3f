package io.ltq.engine.spi;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class IntervalUnionTest {
    @Test
    void countsOverlappingDelaysOnce() {
        IntervalUnion delay = new IntervalUnion();
        delay.recordDelay(10, 110);
        delay.recordDelay(10, 115);
        delay.recordDelay(10, 150);
        assertThat(delay.getTotalNanos()).isEqualTo(25);

        delay.recordDelay(55, 160);
        assertThat(delay.getTotalNanos()).isEqualTo(60);
    }
}
