package io.ltq.engine.evaluation.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StateRegistryTest {
    @Test
    void doublesSmallArraysAndGrowsLargeOnesByAQuarter() {
        StateRegistry registry = new StateRegistry();

        assertThat(registry.ensureLength(new int[0], 1_000).length).isEqualTo(2_000);
        assertThat(registry.ensureLength(new int[0], 4_000_000).length).isEqualTo(5_000_000);
        assertThat(registry.getRetainedBytes()).isEqualTo(5_002_000L * Integer.BYTES);
    }
}
