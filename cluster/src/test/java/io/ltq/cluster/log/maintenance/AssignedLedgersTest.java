package io.ltq.cluster.log.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class AssignedLedgersTest {
    @Test
    void nodesWithEqualHashCodesAgreeOnMaintainer() {
        assertThat("Aa").hasSameHashCodeAs("BB");
        assertThat(AssignedLedgers.chooseMaintainer(1, List.of("Aa", "BB")))
                .isPresent()
                .isEqualTo(AssignedLedgers.chooseMaintainer(1, List.of("BB", "Aa")));
    }
}
