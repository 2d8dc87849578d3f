package io.ltq.cluster.membership.balance;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemberWeightTest {
    private static final MemberLoad MEDIAN = new MemberLoad(0.7, 0.004);

    /** Within the tolerated delay, and with time stolen by the host that the utilization does not show. */
    private static final MemberLoad FORWARDING = new MemberLoad(0.7, 0.02);

    private final MemberWeight weight = new MemberWeight(MemberWeight.FULL_WEIGHT);

    @ParameterizedTest
    @CsvSource({"3, 0.6", "6, 0.5", "60, 0.4"})
    void fallsOnceAndStaysLowWhileMemberForwardsItsQueries(int memberCount, double expectedWeight) {
        recordLoads(10, FORWARDING, memberCount);
        assertThat(weight.getWeight()).isEqualTo(expectedWeight);

        for (int second = 0; second < 400; second++) {
            recordLoads(1, FORWARDING, memberCount);
            assertThat(weight.getWeight()).isEqualTo(expectedWeight);
        }
    }

    @Test
    void staysFullThroughCollectionCycles() {
        for (int cycle = 0; cycle < 20; cycle++) {
            recordLoads(4, new MemberLoad(0.9, 0.04), 60);
            assertThat(weight.getWeight()).isEqualTo(MemberWeight.FULL_WEIGHT);
            recordLoads(26, MEDIAN, 60);
        }
    }

    private void recordLoads(int sampleCount, MemberLoad load, int memberCount) {
        for (int index = 0; index < sampleCount; index++) {
            weight.recordLoad(load, MEDIAN);
            weight.adjustWeight(memberCount);
        }
    }
}
