package io.ltq.fetch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.schedule.SimulatedPods.Arrival;
import io.ltq.fetch.schedule.SimulatedPods.Demand;
import io.ltq.fetch.schedule.SimulatedPods.Reply;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CacheRefreshTest {
    private static final String PROFILE = "/pod/profile";
    private static final int LIFETIME_MS = 10_000;

    private final SimulatedPods pods = new SimulatedPods(1, Duration.ZERO);
    private boolean isPublic = true;

    @BeforeEach
    void serveTimeOfArrivalAsPublicBody() {
        pods.responder = arrival -> isPublic
                ? new Reply(
                        200,
                        100,
                        Long.toString(arrival.timeMs()),
                        "cache-control",
                        "max-age=10",
                        "wac-allow",
                        "public=\"read\"")
                : Reply.of(arrival.authorization().equals("none") ? 401 : 200, 100, "cache-control", "max-age=10");
    }

    @Test
    void servesPublicDocumentNearSeedFromCacheLongAfterItsLastUse() {
        fetchProfile("alice");
        runOtherLoad(45);

        Demand demand = fetchProfile("bob");

        assertThat(demand.getWaitMs()).isZero();
        assertThat(pods.nowMs - Long.parseLong(demand.getBody())).isLessThan(LIFETIME_MS);
        assertThat(listProfileArrivals().stream().skip(1))
                .hasSize(5)
                .allMatch(arrival -> arrival.authorization().equals("none"));
    }

    @Test
    void stopsMinutesAfterLastUse() {
        fetchProfile("alice");
        runOtherLoad(300);

        assertThat(listProfileArrivals())
                .last()
                .matches(arrival -> arrival.timeMs() > 200_000 && arrival.timeMs() < 250_000);
    }

    @Test
    void sendsNothingWhileIdle() {
        fetchProfile("alice");
        runOtherLoad(2);
        pods.runFor(60_000);

        assertThat(pods.arrivals).allMatch(arrival -> arrival.timeMs() < 3000);
    }

    @Test
    void neverRefreshesPrivateDocument() {
        isPublic = false;
        fetchProfile("alice");
        runOtherLoad(30);

        assertThat(listProfileArrivals()).hasSize(1);
    }

    @Test
    void forgetsDocumentThatBecamePrivate() {
        fetchProfile("alice");
        runOtherLoad(5);
        isPublic = false;
        runOtherLoad(30);

        assertThat(listProfileArrivals()).hasSize(3);
        assertThat(fetchProfile("bob").getBody()).isEqualTo("Bearer bob");
    }

    /** The pod may now belong to another event loop, whose limiter would not count a request from this one. */
    @Test
    void routesRefreshAgainAfterPodPatternsChange() {
        fetchProfile("alice");
        runOtherLoad(5);
        List<Arrival> earlierArrivals = listProfileArrivals();

        pods.locator =
                SimulatedPods.createLocator(List.of(SimulatedPods.ORIGIN + "/*/*/"), List.of(SimulatedPods.ORIGIN));
        runOtherLoad(10);

        assertThat(listProfileArrivals()).isEqualTo(earlierArrivals);
        assertThat(pods.relocatedPaths).containsExactly(PROFILE);
    }

    @Test
    void boundsRefreshesByShareOfDemand() {
        runLoad(60, FetchPriority.NEAR_SEED);

        assertThat(pods.counters.getCount(FetchCounter.REFRESHES)).isBetween(1L, pods.arrivals.size() / 40L);
    }

    private Demand fetchProfile(String user) {
        runOtherLoad(1);
        pods.priority = FetchPriority.NEAR_SEED;
        return pods.fetchDocument(user, PROFILE);
    }

    private void runOtherLoad(int seconds) {
        runLoad(seconds, FetchPriority.NORMAL);
    }

    private void runLoad(int seconds, FetchPriority priority) {
        pods.priority = priority;
        for (int second = 0; second < seconds; second++) {
            pods.requestDocuments(
                    "carol",
                    IntStream.range(0, 100)
                            .mapToObj(pod -> "/other" + pod + "/" + pods.nowMs)
                            .toList());
            pods.runFor(1000);
        }
    }

    private List<Arrival> listProfileArrivals() {
        return pods.arrivals.stream()
                .filter(arrival -> arrival.path().equals(PROFILE))
                .toList();
    }
}
