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
    private double meanWeight = MemberWeight.FULL_WEIGHT;

    @ParameterizedTest
    @CsvSource({"3, 0.6", "6, 0.5", "60, 0.4"})
    void fallsOnceAndStaysLowWhileMemberForwardsItsQueries(int memberCount, double expectedWeight) {
        recordLoads(30, FORWARDING, memberCount);
        assertThat(weight.getWeight()).isEqualTo(expectedWeight);

        for (int second = 0; second < 400; second++) {
            recordLoads(1, FORWARDING, memberCount);
            assertThat(weight.getWeight()).isEqualTo(expectedWeight);
        }
    }

    @ParameterizedTest
    @CsvSource({"0.5, 1, 6", "0.11, 1, 12", "0.06, 1, 24", "0.5, 0.99, 15", "0.06, 0.99, 24"})
    void fallsSoonerForLongerDelayAndAsTheFirst(double delaySeconds, double meanWeight, int sampleCount) {
        this.meanWeight = meanWeight;
        MemberLoad load = new MemberLoad(0.9, delaySeconds);

        recordLoads(sampleCount - 1, load, 60);
        assertThat(weight.getWeight()).isEqualTo(MemberWeight.FULL_WEIGHT);
        recordLoads(1, load, 60);
        assertThat(weight.getWeight()).isEqualTo(0.4);
    }

    @ParameterizedTest
    @CsvSource({"0.04, 1, 4", "0.04, 1, 15", "0.15, 1, 5", "0.6, 1, 4", "0.6, 0.99, 9"})
    void staysFullThroughBurstsEveryThirtySeconds(double delaySeconds, double meanWeight, int burstSampleCount) {
        this.meanWeight = meanWeight;
        for (int cycle = 0; cycle < 20; cycle++) {
            recordLoads(burstSampleCount, new MemberLoad(0.9, delaySeconds), 60);
            assertThat(weight.getWeight()).isEqualTo(MemberWeight.FULL_WEIGHT);
            recordLoads(30 - burstSampleCount, MEDIAN, 60);
        }
    }

    @Test
    void fallsIfMemberIsBehindInNineOfTenSamples() {
        for (int cycle = 0; cycle < 5; cycle++) {
            recordLoads(9, FORWARDING, 60);
            recordLoads(1, MEDIAN, 60);
        }

        assertThat(weight.getWeight()).isEqualTo(0.4);
    }

    /** The delay of a node that loses half of its cores alternates between that of the others and a long one. */
    @Test
    void fallsWithinAMinuteIfMemberIsFarBehindInHalfOfTheSamples() {
        meanWeight = 0.9;

        for (int cycle = 0; cycle < 10; cycle++) {
            recordLoads(3, new MemberLoad(0.9, 0.15), 60);
            recordLoads(3, MEDIAN, 60);
        }

        assertThat(weight.getWeight()).isEqualTo(0.4);
    }

    @Test
    void recoversInOneStep() {
        recordLoads(60, MEDIAN, 60);
        recordLoads(30, FORWARDING, 60);

        recordLoads(149, MEDIAN, 60);
        assertThat(weight.getWeight()).isEqualTo(0.4);
        recordLoads(1, MEDIAN, 60);
        assertThat(weight.getWeight()).isEqualTo(MemberWeight.FULL_WEIGHT);
    }

    private void recordLoads(int sampleCount, MemberLoad load, int memberCount) {
        for (int index = 0; index < sampleCount; index++) {
            weight.recordRoom(load, MEDIAN);
            weight.recordDelay(load, MEDIAN, meanWeight);
            if (weight.isDurablyBehind()) {
                weight.decreaseWeight(memberCount);
            }
            weight.increaseIfKeepingUp();
        }
    }
}
