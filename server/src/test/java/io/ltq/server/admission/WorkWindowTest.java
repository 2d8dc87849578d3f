package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.server.admission.LoadReport.Load;
import org.junit.jupiter.api.Test;

/** A window in a closed loop with a continuous flow of documents, whose queueing delay each test sets. */
class WorkWindowTest {
    private static final double STEP_SECONDS = 0.1;
    private static final double OFFERED_RATE = 50_000;

    private final WorkWindow window = new WorkWindow(4, 1);
    private final MovingAverage finishedRate = new MovingAverage(AdmissionPolicy.FLIGHT_SECONDS, 0);
    private double flightSeconds = AdmissionPolicy.FLIGHT_SECONDS;
    private double maxFinishedRate = Double.POSITIVE_INFINITY;
    private double work;
    private double admittedRate;

    @Test
    void stopsGrowingWhileMoreWorkDoesNotRaiseTheFinishedRate() {
        runLoad(180, 0);
        double initialSize = window.getSize();
        maxFinishedRate = 0.7 * OFFERED_RATE;

        runLoad(60, 0);

        assertThat(window.getSize()).isLessThan(1.5 * initialSize);
    }

    @Test
    void admitsTheOfferedRateAgainAfterThePodsHaveBecomeTwiceAsSlow() {
        runLoad(180, 0);
        flightSeconds *= 2;

        runLoad(45, 0);

        assertThat(admittedRate).isEqualTo(OFFERED_RATE);
    }

    @Test
    void admitsMostOfTheFinishedRateThroughThreeSecondsOfQueues() {
        runLoad(180, 0);

        runLoad(3, 10 * WorkWindow.TARGET_DELAY_SECONDS);

        assertThat(admittedRate).isGreaterThan(0.6 * OFFERED_RATE);
    }

    @Test
    void admitsTheOfferedRateWithinFourSecondsAfterAStallOfAllNodes() {
        runLoad(180, 0);
        maxFinishedRate = 0.2 * OFFERED_RATE;
        runLoad(6, 10 * WorkWindow.TARGET_DELAY_SECONDS);
        maxFinishedRate = Double.POSITIVE_INFINITY;

        runLoad(4, 0);

        assertThat(admittedRate).isEqualTo(OFFERED_RATE);
    }

    @Test
    void fallsToAFifthWithinHalfAMinuteOfStandingQueues() {
        runLoad(180, 0);

        runLoad(30, 4 * WorkWindow.TARGET_DELAY_SECONDS);

        assertThat(admittedRate).isLessThan(0.2 * OFFERED_RATE);
    }

    private void runLoad(int durationSeconds, double delaySeconds) {
        for (int step = 0; step < Math.round(durationSeconds / STEP_SECONDS); step++) {
            double unusedWork = Math.max(0, window.getUsableSize() - work);
            admittedRate = Math.min(OFFERED_RATE, unusedWork / AdmissionPolicy.REFILL_SECONDS);
            double rate = Math.min(maxFinishedRate, work / flightSeconds);
            work += (admittedRate - rate) * STEP_SECONDS;
            finishedRate.addSample(rate, STEP_SECONDS);
            Load load = new Load((float) work, 0);
            window.recordLoad(
                    STEP_SECONDS,
                    new LoadReport(
                            0.7f,
                            (float) delaySeconds,
                            0,
                            (float) finishedRate.getMean(),
                            (float) window.getSize(),
                            0,
                            load,
                            load),
                    0);
        }
    }
}
