package io.ltq.engine.execution;

import io.ltq.engine.spi.TimeSource;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** Where one executor's time on a query went. It reads the clock once per activity. Confined to the query's thread. */
final class QueryTimings {
    /** What a slice spends CPU time on. */
    enum Activity {
        TRAVERSAL("parsing and link extraction"),
        REQUESTS("submitting requests"),
        EVALUATION("evaluation"),
        PREVIEWS("previews"),
        LOGGING("log and manifest");

        private final String label;

        Activity(String label) {
            this.label = label;
        }
    }

    private final TimeSource timeSource;
    private final long startedAtNanos;
    private final long[] cpuNanosByActivity = new long[Activity.values().length];
    private final List<String> milestones = new ArrayList<>();
    private long totalCpuNanos;
    private long nowNanos;

    QueryTimings(TimeSource timeSource) {
        this.timeSource = timeSource;
        startedAtNanos = timeSource.getNanos();
        nowNanos = startedAtNanos;
    }

    /** Reads the clock without charging the time since the last reading. */
    void startSlice() {
        nowNanos = timeSource.getNanos();
    }

    /** Reads the clock and charges the time since the last reading to {@code activity}, apart from a long pause. */
    void finishActivity(Activity activity) {
        long startNanos = nowNanos;
        nowNanos = timeSource.getNanos();
        long elapsedNanos = Math.min(nowNanos - startNanos, ResourceAccount.MAX_SLICE_CHARGE_NANOS);
        totalCpuNanos += elapsedNanos;
        cpuNanosByActivity[activity.ordinal()] += elapsedNanos;
    }

    void recordMilestone(String name) {
        milestones.add(name + " " + formatMillis(nowNanos - startedAtNanos));
    }

    /** Returns the last reading of the clock. */
    long getNowNanos() {
        return nowNanos;
    }

    /** Returns that reading in milliseconds since the start, from 1 on. */
    int getElapsedMillis() {
        return 1 + (int) TimeUnit.NANOSECONDS.toMillis(nowNanos - startedAtNanos);
    }

    /** Returns the time from which {@link #getElapsedMillis} is {@code elapsedMillis}. */
    long convertToNanos(long elapsedMillis) {
        return startedAtNanos + TimeUnit.MILLISECONDS.toNanos(elapsedMillis - 1);
    }

    long getStartedAtNanos() {
        return startedAtNanos;
    }

    long getCpuNanos(Activity activity) {
        return cpuNanosByActivity[activity.ordinal()];
    }

    long getTotalCpuNanos() {
        return totalCpuNanos;
    }

    String describeTimings() {
        String cpuTimes = Arrays.stream(Activity.values())
                .map(activity -> activity.label + " " + formatMillis(getCpuNanos(activity)))
                .collect(Collectors.joining(", "));
        return "Elapsed: " + String.join(", ", milestones) + "\nCPU: " + cpuTimes + "\n";
    }

    static String formatMillis(long nanos) {
        return BigDecimal.valueOf(nanos, 6).setScale(1, RoundingMode.HALF_UP) + " ms";
    }
}
