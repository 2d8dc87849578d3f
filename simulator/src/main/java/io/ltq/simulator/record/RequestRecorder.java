package io.ltq.simulator.record;

import io.ltq.simulator.content.PodContent;
import io.ltq.simulator.record.SimulatorReport.Violation;
import io.ltq.simulator.record.SimulatorReport.WatchedPod;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Counts the requests of one event loop and checks each against the pod limit. Confined to that event loop. */
public final class RequestRecorder {
    /** The status of a request that was not answered. */
    public static final int NO_STATUS = 0;

    private static final int POD_REQUEST_LIMIT = 10;
    private static final int MAX_STORED_VIOLATION_COUNT = 10;

    private final ArrivalHistory history = new ArrivalHistory();
    private final StallDetector stalls;
    private final IntSet watchedPods;
    private final Map<Integer, PodCounters> countersByPod = new HashMap<>();
    private final List<Violation> violations = new ArrayList<>();
    private final long[] countsByStatus = new long[600];
    private long requestCount;
    private long http2RequestCount;
    private long violationCount;
    private int maxWindowCount;

    public RequestRecorder(Collection<Integer> watchedPods, StallDetector stalls) {
        this.watchedPods = new IntOpenHashSet(watchedPods);
        this.stalls = stalls;
    }

    public void recordArrival(long document, int user, SocketAddress sender, boolean isHttp2, long arrivalMicros) {
        requestCount++;
        http2RequestCount += isHttp2 ? 1 : 0;
        if (document == PodContent.NO_DOCUMENT) {
            return;
        }
        int pod = PodContent.getPod(document);
        int windowCount = history.addArrival(document, user, sender, arrivalMicros);
        maxWindowCount = Math.max(maxWindowCount, windowCount);
        if (windowCount > POD_REQUEST_LIMIT && ++violationCount <= MAX_STORED_VIOLATION_COUNT) {
            List<ArrivalHistory.Entry> window =
                    history.listArrivals(pod, arrivalMicros - ArrivalHistory.WINDOW_MICROS + 1);
            violations.add(new Violation(
                    pod,
                    window.stream().map(ArrivalHistory.Entry::arrivalMicros).toList(),
                    window.stream().map(entry -> entry.sender().toString()).toList(),
                    stalls.getRecentStallMillis(arrivalMicros)));
        }
        if (watchedPods.contains(pod)) {
            countersByPod.computeIfAbsent(pod, key -> new PodCounters()).addRequest(user, windowCount);
        }
    }

    public void recordStatus(int status) {
        countsByStatus[status]++;
    }

    /** {@code wallClockOffsetMillis} is the wall clock minus the clock of {@link #recordArrival}. */
    public List<Arrival> listArrivals(Arrival.Selection selection, long wallClockOffsetMillis) {
        long startMicros = (selection.startEpochMillis() - wallClockOffsetMillis) * 1_000;
        Map<SocketAddress, String> hostsBySender = new HashMap<>();
        List<Arrival> arrivals = new ArrayList<>();
        for (int pod : selection.pods()) {
            for (ArrivalHistory.Entry entry : history.listArrivals(pod, startMicros)) {
                arrivals.add(new Arrival(
                        entry.arrivalMicros() / 1_000 + wallClockOffsetMillis,
                        entry.document(),
                        entry.user(),
                        hostsBySender.computeIfAbsent(
                                entry.sender(), sender -> ((InetSocketAddress) sender).getHostString())));
            }
        }
        return arrivals;
    }

    public SimulatorReport createReport() {
        Map<String, Long> responsesByStatus = new TreeMap<>();
        for (int status = 0; status < countsByStatus.length; status++) {
            if (countsByStatus[status] > 0) {
                responsesByStatus.put(Integer.toString(status), countsByStatus[status]);
            }
        }
        Map<Integer, WatchedPod> figuresByPod = new TreeMap<>();
        countersByPod.forEach((pod, counters) -> figuresByPod.put(pod, counters.toWatchedPod()));
        return new SimulatorReport(
                requestCount,
                Map.of("http/1.1", requestCount - http2RequestCount, "h2", http2RequestCount),
                responsesByStatus,
                maxWindowCount,
                violationCount,
                List.copyOf(violations),
                figuresByPod,
                List.of());
    }

    /** Keeps the history, so that a violation that spans the reset is still detected. */
    public void resetCounters() {
        countersByPod.clear();
        violations.clear();
        Arrays.fill(countsByStatus, 0);
        requestCount = 0;
        http2RequestCount = 0;
        violationCount = 0;
        maxWindowCount = 0;
    }

    private static final class PodCounters {
        private final Map<Integer, Long> requestsByUser = new HashMap<>();
        private long requestCount;
        private int maxWindowCount;

        void addRequest(int user, int windowCount) {
            requestsByUser.merge(user, 1L, Long::sum);
            requestCount++;
            maxWindowCount = Math.max(maxWindowCount, windowCount);
        }

        WatchedPod toWatchedPod() {
            return new WatchedPod(requestCount, maxWindowCount, Map.copyOf(requestsByUser));
        }
    }
}
