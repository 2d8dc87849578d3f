package io.ltq.server.admission;

/**
 * Relates the cluster's work in flight to the rate at which it finishes. By Little's law, their quotient is the time in
 * flight. A queue anywhere, also at a pod's server, lengthens that time without raising the rate. Not thread-safe.
 */
final class Throughput {
    /** A lasting change of the pods' latency or of the queries becomes the usual time in flight within about this time. */
    private static final double LONG_TERM_SECONDS = 30;

    /** A load that rises as fast as the window can grow lengthens the measured time in flight by half as much. */
    private static final double MAX_FLIGHT_TO_USUAL = 1.3;

    /** A burst of arrivals also raises the work before the rate, but for a shorter time than this. */
    private static final double EXCESS_SECONDS = 4;

    /** Lags as much as {@link LoadReport#finishedWorkRate}. */
    private final MovingAverage work = new MovingAverage(AdmissionPolicy.FLIGHT_SECONDS, 0);

    private final MovingAverage longTermWork = new MovingAverage(LONG_TERM_SECONDS, 0);
    private final MovingAverage longTermRate = new MovingAverage(LONG_TERM_SECONDS, 0);
    private final MovingAverage excessWork = new MovingAverage(EXCESS_SECONDS, 0);
    private double rate;

    void recordLoad(double intervalSeconds, LoadReport cluster) {
        rate = cluster.finishedWorkRate();
        work.addSample(cluster.background().work(), intervalSeconds);
        longTermWork.addSample(work.getMean(), intervalSeconds);
        longTermRate.addSample(rate, intervalSeconds);
        excessWork.addSample(work.getMean() - MAX_FLIGHT_TO_USUAL * computeUsualWork(), intervalSeconds);
    }

    /** Returns false while work accumulates without raising the rate. */
    boolean isProportionalToWork() {
        return excessWork.getMean() <= 0;
    }

    /** Returns the size of a {@link WorkWindow} that would admit the present rate once the queues are as short as usual. */
    double computeSustainingSize() {
        return Math.min(work.getMean(), computeUsualWork()) + rate * AdmissionPolicy.REFILL_SECONDS;
    }

    private double computeUsualWork() {
        return longTermRate.getMean() > 0 ? rate * longTermWork.getMean() / longTermRate.getMean() : 0;
    }
}
