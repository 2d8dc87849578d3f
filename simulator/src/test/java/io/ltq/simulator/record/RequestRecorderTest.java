package io.ltq.simulator.record;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.simulator.content.PodContent;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RequestRecorderTest {
    private static final long DOCUMENT = PodContent.createKey(3, 0);
    private static final InetSocketAddress SENDER = InetSocketAddress.createUnresolved("node.test", 40_000);

    private final StallDetector stalls = new StallDetector(5_000, 0);
    private final RequestRecorder recorder = new RequestRecorder(List.of(3), stalls);

    @Test
    void arrivalAfterExactlyOneSecondIsNoViolation() {
        recordBurst(10, 0);
        recordBurst(10, 1_000_000);
        assertThat(recorder.createReport().violationCount()).isZero();
        assertThat(recorder.createReport().watchedPods())
                .containsEntry(3, new SimulatorReport.WatchedPod(20, 10, Map.of(9, 20L)));
    }

    @Test
    void reportsAViolationAcrossAResetWithItsArrivalsAndTheStall() {
        recordBurst(10, 0);
        recorder.resetCounters();
        stalls.recordTick(905_000);
        recordBurst(1, 999_999);

        assertThat(recorder.createReport().violations()).singleElement().satisfies(violation -> {
            assertThat(violation.pod()).isEqualTo(3);
            assertThat(violation.arrivalEpochMicros())
                    .hasSize(11)
                    .startsWith(0L)
                    .endsWith(999_999L);
            assertThat(violation.senders()).hasSize(11).containsOnly(SENDER.toString());
            assertThat(violation.recentStallMillis()).isEqualTo(900);
        });
    }

    @Test
    void windowEqualsOneQueuePerPodWhileTheRateGrows() {
        ArrivalHistory history = new ArrivalHistory();
        Map<Integer, Deque<Long>> arrivalsByPod = new HashMap<>();
        SplittableRandom random = new SplittableRandom(1);
        long nowMicros = 0;
        for (int maxGapMicros = 30_000; maxGapMicros > 0; maxGapMicros--) {
            nowMicros += random.nextInt(maxGapMicros) / 10;
            int pod = random.nextInt(200);
            Deque<Long> arrivals = arrivalsByPod.computeIfAbsent(pod, key -> new ArrayDeque<>());
            arrivals.add(nowMicros);
            while (nowMicros - arrivals.getFirst() >= 1_000_000) {
                arrivals.removeFirst();
            }
            assertThat(history.addArrival(PodContent.createKey(pod, 0), 9, SENDER, nowMicros))
                    .isEqualTo(arrivals.size());
            assertThat(history.listArrivals(pod, nowMicros - 999_999).stream()
                            .map(ArrivalHistory.Entry::arrivalMicros)
                            .toList())
                    .isEqualTo(List.copyOf(arrivals));
        }
    }

    @Test
    void retainsTwentySecondsOfArrivalsByTheWallClock() {
        for (int millis = 0; millis < 60_000; millis++) {
            recorder.recordArrival(PodContent.createKey(millis % 1_000, 7), 9, SENDER, true, millis * 1_000L);
        }

        assertThat(recorder.listArrivals(new Arrival.Selection(List.of(5), 0), 100))
                .hasSizeBetween(20, 37)
                .endsWith(new Arrival(59_105, PodContent.createKey(5, 7), 9, "node.test"));
        assertThat(recorder.listArrivals(new Arrival.Selection(List.of(5, 2_000), 58_105), 100))
                .extracting(Arrival::epochMillis)
                .containsExactly(58_105L, 59_105L);
    }

    @Test
    void keepsTheLongestStallAmongManyShorterOnes() {
        stalls.recordTick(905_000);
        for (int index = 1; index <= 1_000; index++) {
            stalls.recordTick(905_000 + index * 150_000L);
        }

        assertThat(stalls.listLongStalls()).hasSize(200).contains(new Stall(5, 900));
    }

    private void recordBurst(int requestCount, long nowMicros) {
        for (int index = 0; index < requestCount; index++) {
            recorder.recordArrival(DOCUMENT + index, 9, SENDER, true, nowMicros);
        }
    }
}
