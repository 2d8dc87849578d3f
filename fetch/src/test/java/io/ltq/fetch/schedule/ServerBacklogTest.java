package io.ltq.fetch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.http.SendQuota;
import io.ltq.fetch.schedule.SimulatedPods.Arrival;
import io.ltq.fetch.schedule.SimulatedPods.Demand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Background requests to a server that takes fewer than it is offered. See journal/slow-servers.md. */
class ServerBacklogTest {
    private final SimulatedPods pods = new SimulatedPods(1, Duration.ZERO);
    private long allowedCount;
    private long reportedWaitNanos;
    private int podCount;

    ServerBacklogTest() {
        pods.quota = new SendQuota() {
            @Override
            public int getFreeCount() {
                return (int) (allowedCount - pods.exchangeCount);
            }

            @Override
            public void recordBacklog(long waitNanos) {
                reportedWaitNanos = waitNanos;
            }
        };
    }

    @Test
    void backlogLeavesAllPermitsToForegroundRequests() {
        pods.priority = FetchPriority.BACKGROUND;
        List<Demand> background = pods.requestDocuments("alice", "/pod/background", 25);
        pods.runFor(4000);
        assertThat(pods.arrivals).isEmpty();
        assertThat(Duration.ofNanos(reportedWaitNanos)).isGreaterThan(Duration.ofSeconds(3));

        pods.priority = FetchPriority.NORMAL;
        List<Demand> foreground = pods.requestDocuments("bob", "/pod/foreground", 10);
        pods.runFor(110);
        assertThat(foreground).allMatch(Demand::isRead);

        allowedCount = 1000;
        pods.runFor(4000);
        assertThat(background).allMatch(Demand::isRead);
        assertThat(pods.getPeakArrivalCount("/pod/")).isEqualTo(10);
        assertThat(reportedWaitNanos).isZero();
    }

    @Test
    void servesOldestQueryFirstAndThenBatchQueriesAndPrefetches() {
        requestDocument(FetchPriority.PREFETCH, 9, "/a/prefetch");
        requestDocument(FetchPriority.BATCH, 9, "/b/batch");
        requestDocument(FetchPriority.BACKGROUND, 0, "/c/newest");
        requestDocument(FetchPriority.BACKGROUND, 2, "/d/older");
        requestDocument(FetchPriority.BACKGROUND, 5, "/c/oldest");

        runServer(500, 10);

        assertThat(pods.arrivals)
                .extracting(Arrival::path)
                .containsExactly("/c/oldest", "/d/older", "/c/newest", "/b/batch", "/a/prefetch");
    }

    @Test
    void foregroundWaiterTakesSharedRequestOutOfBacklog() {
        pods.priority = FetchPriority.BACKGROUND;
        Demand background =
                pods.requestDocuments("anonymous-1", "/pod/shared", 1).get(0);
        pods.runFor(500);
        pods.priority = FetchPriority.NORMAL;

        assertThat(pods.fetchDocument("anonymous-2", "/pod/shared0").getWaitMs())
                .isLessThan(120);
        assertThat(background.isRead()).isTrue();
        assertThat(pods.arrivals).hasSize(1);
    }

    @Test
    void dropsClosedSessionsAndReturnsMovedPodsWithoutQuota() {
        requestDocument(FetchPriority.BATCH, 0, "/closed/doc").requester.closeSession();
        Demand closedLater = requestDocument(FetchPriority.BATCH, 0, "/closed-later/doc");
        Demand moved = requestDocument(FetchPriority.BACKGROUND, 0, "/moved/doc");
        closedLater.requester.closeSession();
        pods.runFor(3000);
        assertThat(pods.scheduler.getPodKeys()).hasSize(1);

        pods.permitCount = 0;
        pods.ownedElsewhere = true;
        pods.runFor(520);

        assertThat(moved.returned).isTrue();
        assertThat(pods.arrivals).isEmpty();
    }

    @Test
    void skipsNothingUnderSustainedOverload() {
        // The server takes 400 of 500 requests a second, so the last request waits for 7.5 s.
        List<Demand> demands = offerQueries(30, 400);
        runServer(9000, 400);

        assertThat(demands).allMatch(Demand::isRead);
    }

    @Test
    void skipsNothingAfterPauseOrBurst() {
        List<Demand> demands = offerQueries(4, 0);
        demands.addAll(offerQueries(10, 1000));
        runServer(1000, 1000);

        assertThat(demands).allMatch(Demand::isRead);
    }

    private Demand requestDocument(FetchPriority priority, int queryAgeSeconds, String path) {
        pods.priority = priority;
        pods.queryAgeSeconds = queryAgeSeconds;
        Demand demand = pods.requestDocuments("user" + path, List.of(path)).get(0);
        pods.runFor(10);
        return demand;
    }

    /** Offers five queries a second, each by another user and for a document in each of 100 new pods. */
    private List<Demand> offerQueries(int durationSeconds, int serverRate) {
        pods.priority = FetchPriority.BACKGROUND;
        List<Demand> demands = new ArrayList<>();
        for (int index = 0; index < 5 * durationSeconds; index++) {
            demands.addAll(pods.requestDocuments(
                    "user" + index,
                    IntStream.range(0, 100)
                            .mapToObj(document -> "/pod" + podCount++ + "/doc")
                            .toList()));
            runServer(200, serverRate);
        }
        return demands;
    }

    private void runServer(int durationMs, int requestsPerSecond) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 100) {
            allowedCount = pods.exchangeCount + requestsPerSecond / 10;
            pods.runFor(100);
        }
    }
}
