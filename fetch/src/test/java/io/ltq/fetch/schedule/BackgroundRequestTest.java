package io.ltq.fetch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.schedule.SimulatedPods.Demand;
import io.ltq.fetch.schedule.SimulatedPods.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackgroundRequestTest {
    private static final int RESPONSE_MS = 100;

    private final SimulatedPods pods = new SimulatedPods(1, Duration.ZERO);

    @Test
    void givesAllPermitsToQueryThatRunsAlone() {
        pods.requestDocuments("alice", "/own/", 11);
        List<Demand> background = requestInBackground("alice", "/pod/", 10);
        pods.runFor(RESPONSE_MS + 1);

        assertThat(background).allMatch(Demand::isRead);
    }

    @Test
    void pacesBackgroundRequestsAfterQueriesCollide() {
        causeCollision();
        List<Demand> background = requestInBackground("alice", "/pod/like", 10);
        pods.runFor(200);
        List<Demand> foreground = pods.requestDocuments("bob", "/pod/post", 5);
        pods.runFor(3000);

        assertThat(foreground).allMatch(demand -> demand.getWaitMs() == RESPONSE_MS);
        assertThat(background).allMatch(Demand::isRead);
    }

    @ParameterizedTest
    @CsvSource({"BACKGROUND, 3, 10", "BULK, 3, 2", "BULK, 6, 10"})
    void withholdsPermitsFromBulkRequestsForHalfTheTimeout(
            FetchPriority priority, int queryAgeSeconds, int expectedReadCount) {
        causeCollision();
        pods.priority = priority;
        pods.queryAgeSeconds = queryAgeSeconds;

        List<Demand> demands = pods.requestDocuments("alice", "/pod/like", 10);
        pods.runFor(200);

        assertThat(demands).filteredOn(Demand::isRead).hasSize(expectedReadCount);
    }

    @Test
    void reservesAllPermitsForLinksOfUrgentRequest() {
        causeCollision();
        pods.priority = FetchPriority.URGENT;
        pods.requestDocuments("bob", "/pod/profile", 1);
        requestInBackground("alice", "/pod/like", 4);
        pods.runFor(RESPONSE_MS);
        List<Demand> lists = pods.requestDocuments("bob", "/pod/list", 9);
        pods.runFor(RESPONSE_MS + 1);

        assertThat(lists).allMatch(Demand::isRead);
    }

    @Test
    void promotesRequestThatForegroundWaiterJoins() {
        causeCollision();
        requestInBackground("anonymous1", "/pod/", 6);
        pods.runFor(200);

        assertThat(pods.fetchDocument("anonymous2", "/pod/5").getWaitMs()).isLessThan(RESPONSE_MS + 10);
        pods.runFor(3000);
        assertThat(pods.arrivals)
                .filteredOn(arrival -> arrival.path().equals("/pod/5"))
                .hasSize(1);
    }

    @Test
    void servesBackgroundRequestsAtSaturatedPod() {
        pods.requestDocuments("bob", "/pod/post", 80);
        List<Demand> background = requestInBackground("alice", "/pod/like", 4);
        pods.runFor(4000);

        assertThat(background).allMatch(Demand::isRead);
    }

    @Test
    void servesReroutedRequestsOfOlderQueryBeforeBacklogOfYoungerOnes() {
        pods.queryAgeSeconds = 3;
        for (int user = 0; user < 8; user++) {
            requestInBackground("user" + user, "/pod/" + user + "-", 4);
        }
        pods.runFor(900);

        pods.queryAgeSeconds = 6;
        List<Demand> rerouted = requestInBackground("alice", "/pod/like", 8);
        pods.runFor(500);

        assertThat(rerouted).allMatch(Demand::isRead);
    }

    @Test
    void servesLargerVisitOfOlderQueryWhileShortVisitsUseAllPermits() {
        pods.queryAgeSeconds = 3;
        List<Demand> visit = requestInBackground("alice", "/pod/like", 28);
        for (int user = 0; user < 16; user++) {
            pods.runFor(400);
            requestInBackground("user" + user, "/pod/" + user + "-", 4);
        }

        assertThat(visit).allMatch(Demand::isRead);
    }

    @Test
    void doesNotSkipPodThatRecoveredWhileItsPermitsWereHeld() {
        causeCollision();
        pods.responder =
                arrival -> Reply.of(200, arrival.path().contains("stalled") ? SimulatedPods.NEVER : RESPONSE_MS);
        requestInBackground("alice", "/pod/stalled", 5);
        pods.runFor(2000);
        List<Demand> later = requestInBackground("bob", "/pod/like", 4);
        pods.runFor(4000);

        assertThat(later).allMatch(Demand::isRead);
    }

    @Test
    void keepsLimitAndServesEveryRequestUnderMixedPriorities() {
        pods.maxNetworkDelayMs = 200;
        pods.responder = arrival -> Reply.of(200, pods.random.nextInt(20, 400), "wac-allow", "public=\"read\"");
        List<Demand> demands = new ArrayList<>();
        while (pods.nowMs < 300_000) {
            pods.priority = FetchPriority.values()[pods.random.nextInt(FetchPriority.values().length)];
            demands.addAll(pods.requestDocuments(
                    "user" + pods.nowMs, "/pod/" + pods.random.nextInt(3), pods.random.nextInt(1, 7)));
            pods.runFor(pods.random.nextInt(1200));
        }
        pods.runFor(10_000);

        assertThat(demands).allMatch(Demand::isRead);
        assertThat(pods.getPeakArrivalCount("/pod/")).isLessThanOrEqualTo(10);
    }

    private void causeCollision() {
        pods.requestDocuments("carol", "/busy/", 10);
        pods.fetchDocument("dave", "/busy/document");
    }

    private List<Demand> requestInBackground(String user, String prefix, int count) {
        pods.priority = FetchPriority.BACKGROUND;
        List<Demand> demands = pods.requestDocuments(user, prefix, count);
        pods.priority = FetchPriority.NORMAL;
        return demands;
    }
}
