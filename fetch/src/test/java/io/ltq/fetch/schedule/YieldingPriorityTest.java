package io.ltq.fetch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.schedule.SimulatedPods.Arrival;
import io.ltq.fetch.schedule.SimulatedPods.Demand;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The priorities that are never promoted: those of batch queries and of prefetches. */
class YieldingPriorityTest {
    private final SimulatedPods pods = new SimulatedPods(1, Duration.ZERO);

    @Test
    void sendsBatchRequestsAfterAllReachedLinksAndPrefetchesLast() {
        requestDocuments(FetchPriority.NORMAL, "first", 10);
        requestDocuments(FetchPriority.PREFETCH, "prefetch", 10);
        requestDocuments(FetchPriority.BATCH, "batch", 10);
        requestDocuments(FetchPriority.BACKGROUND, "background", 60);

        pods.runFor(20_000);

        assertThat(pods.arrivals).hasSize(90);
        assertThat(pods.arrivals.subList(70, 80))
                .allMatch(arrival -> arrival.path().contains("batch"));
        assertThat(pods.arrivals.subList(80, 90))
                .allMatch(arrival -> arrival.path().contains("prefetch"));
    }

    @Test
    void skipsNoReachedLinkBecausePrefetchesTimeOut() {
        pods.responder =
                arrival -> SimulatedPods.Reply.of(200, arrival.path().contains("prefetch") ? SimulatedPods.NEVER : 100);
        requestDocuments(FetchPriority.PREFETCH, "prefetch", 60);
        pods.runFor(3500);
        List<Demand> reached = requestDocuments(FetchPriority.NORMAL, "reached", 1);

        pods.runFor(1000);

        assertThat(reached).allMatch(Demand::isRead);
    }

    @Test
    void shedsNoBatchRequestAtSaturatedPod() {
        List<Demand> batch = requestDocuments(FetchPriority.BATCH, "batch", 100);
        for (int user = 0; user < 300; user++) {
            requestDocuments(FetchPriority.NORMAL, "user" + user, 2);
            pods.runFor(50);
        }

        pods.runFor(30_000);

        assertThat(pods.counters.getCount(FetchCounter.SKIPPED_RATE_LIMIT)).isPositive();
        assertThat(batch).allMatch(Demand::isRead);
    }

    @Test
    void leavesHalfOfThePermitsToReachedLinksWhilePrefetching() {
        List<Demand> prefetches = requestDocuments(FetchPriority.PREFETCH, "prefetch", 40);
        pods.runFor(2500);
        List<Demand> reached = requestDocuments(FetchPriority.NORMAL, "reached", 5);

        pods.runFor(15_000);

        assertThat(pods.getPeakArrivalCount("/pod/prefetch")).isEqualTo(5);
        assertThat(prefetches).allMatch(Demand::isRead);
        assertThat(reached).allMatch(demand -> demand.getWaitMs() < 150);
    }

    @ParameterizedTest
    @EnumSource(names = {"NORMAL", "BACKGROUND"})
    void raisesQueuedPrefetchWhoseLinkIsReached(FetchPriority priority) {
        List<Demand> prefetches = requestDocuments(FetchPriority.PREFETCH, "prefetch", 40);
        pods.runFor(200);
        pods.priority = priority;

        Demand reached = pods.fetchDocument("prefetch", "/pod/prefetch39");

        assertThat(reached.getWaitMs()).isLessThan(150);
        assertThat(prefetches.get(39).isRead()).isTrue();
        pods.runFor(15_000);
        assertThat(pods.arrivals).map(Arrival::path).containsOnlyOnce("/pod/prefetch39");
    }

    private List<Demand> requestDocuments(FetchPriority priority, String user, int count) {
        pods.priority = priority;
        return pods.requestDocuments(user, "/pod/" + user, count);
    }
}
