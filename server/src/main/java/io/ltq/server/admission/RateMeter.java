package io.ltq.server.admission;

/** Measures the recent work per second. Not thread-safe. */
final class RateMeter {
    private final MovingAverage rate;
    private double intervalWork;

    RateMeter(double averagingSeconds) {
        rate = new MovingAverage(averagingSeconds, 0);
    }

    void addWork(double work) {
        intervalWork += work;
    }

    void finishInterval(double intervalSeconds) {
        rate.addSample(intervalWork / intervalSeconds, intervalSeconds);
        intervalWork = 0;
    }

    double getRate() {
        return rate.getMean();
    }
}
