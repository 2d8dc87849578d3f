package io.ltq.cluster.log.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class AssignedLedgersTest {
    @Test
    void nodesWithEqualHashCodesAgreeOnMaintainer() {
        assertThat("Aa").hasSameHashCodeAs("BB");
        assertThat(AssignedLedgers.isMaintainer("Aa", 1, List.of("Aa", "BB")))
                .isNotEqualTo(AssignedLedgers.isMaintainer("BB", 1, List.of("BB", "Aa")));
    }
}
