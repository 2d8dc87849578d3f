package io.ltq.fetch.schedule;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.DurationHistogram;
import io.ltq.fetch.PodLoad;
import io.ltq.fetch.http.Exchange;
import io.ltq.fetch.schedule.SimulatedPods.Demand;
import io.ltq.fetch.schedule.SimulatedPods.Reply;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class PodLimitTest {
    private final SimulatedPods pods = new SimulatedPods(1, Duration.ZERO);

    @Test
    void recordsWaitsForPermitsApartFromResponseTimes() {
        pods.requestDocuments("alice", "/pod/", 15);
        pods.runFor(3_000);

        double[] bounds = DurationHistogram.listUpperBounds();
        long[] waitCounts = DurationHistogram.sumCounts(List.of(pods.counters.permitWaits));
        long[] responseCounts = DurationHistogram.sumCounts(List.of(pods.counters.responseTimes));
        assertThat(waitCounts[0]).isEqualTo(10);
        assertThat(waitCounts[Arrays.binarySearch(bounds, 2.048)]).isEqualTo(5);
        assertThat(responseCounts[Arrays.binarySearch(bounds, 0.128)]).isEqualTo(15);
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 24);
    }

    /** The seed also selects hedging and whether pods are named by a pattern or discovered. */
    @ParameterizedTest(name = "seed {0}")
    @MethodSource("listSeeds")
    void holdsLimitAndIsolationUnderRandomDelaysAndFaults(long seed) {
        SimulatedPods faulty = new SimulatedPods(seed, Duration.ofMillis(seed % 2 * 450));
        Random random = faulty.random;
        faulty.maxNetworkDelayMs = 450;
        if (seed % 3 == 0) {
            faulty.locator = SimulatedPods.createLocator(List.of(), List.of(SimulatedPods.ORIGIN));
        }
        faulty.responder = arrival -> switch (random.nextInt(30)) {
            case 0 -> Reply.of(200, SimulatedPods.NEVER);
            case 1 -> Reply.of(429, 5, "retry-after", "0");
            case 2 -> Reply.of(403, 0);
            default ->
                Reply.of(
                        200,
                        random.nextInt(3) * random.nextInt(200),
                        "cache-control",
                        List.of("no-cache", "private, max-age=1", "public, max-age=1")
                                .get(random.nextInt(3)),
                        "link",
                        StorageDiscoveryTest.createDescriptionLink(".well-known/solid"));
        };
        List<Demand> demands = new ArrayList<>();
        for (int step = 0; step < 300; step++) {
            faulty.permitCount = random.nextInt(4) == 0 ? random.nextInt(11) : 10;
            faulty.fetchTimeoutMs = random.nextInt(5) == 0 ? 1 + random.nextInt(500) : 3000;
            faulty.nowMs += random.nextInt(100) == 0 ? random.nextInt(5000) : 0;
            String user = (random.nextInt(4) == 0 ? "anonymous" : "user") + random.nextInt(10);
            demands.addAll(faulty.requestDocuments(
                    user, "/pod" + random.nextInt(3) + "/" + random.nextInt(3), 1 + random.nextInt(6)));
            faulty.runFor(1 + random.nextInt(200));
        }
        faulty.permitCount = 10;
        faulty.runFor(40_000);

        for (int pod = 0; pod < 3; pod++) {
            assertThat(faulty.getPeakArrivalCount("/pod" + pod)).isBetween(8, 10);
            assertThat(faulty.scheduler.getPodKeys().contains(SimulatedPods.ORIGIN + "/pod" + pod))
                    .isFalse();
        }
        assertThat(demands)
                .allMatch(demand -> demand.result != null)
                .filteredOn(Demand::isRead)
                .isNotEmpty()
                .allMatch(demand -> Set.of("none", "Bearer " + demand.user).contains(demand.getBody()));
    }

    @Test
    void skipsQueueOfRefusingPodOnlyBriefly() {
        pods.refusesConnectionsUntilMs = 100;
        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 50);
        pods.runFor(2000);
        List<Demand> laterDemands = pods.requestDocuments("bob", "/pod/", 20);
        pods.runFor(2000);

        assertThat(demands.subList(0, 20)).allMatch(demand -> demand.getReason() == Reason.UNREACHABLE);
        assertThat(demands.subList(20, 50)).allMatch(demand -> demand.getReason() == Reason.POD_UNAVAILABLE);
        assertThat(laterDemands).allMatch(Demand::isRead);
    }

    @Test
    void readsWorkingPodThatResetsRequestsForSomeDocuments() {
        pods.responder = arrival -> Reply.of(arrival.path().contains("forbidden") ? SimulatedPods.RESET : 200, 10);
        pods.requestDocuments("alice", "/pod/forbidden", 10);
        List<Demand> demands = pods.requestDocuments("bob", "/pod/", 30);
        pods.runFor(8000);

        assertThat(demands).allMatch(Demand::isRead);
    }

    @Test
    void readsWorkingPodAtWhichAFewDocumentsHaveTimedOut() {
        pods.responder = arrival -> Reply.of(200, arrival.path().contains("hanging") ? SimulatedPods.NEVER : 10);
        pods.requestDocuments("alice", "/pod/hanging", 3);
        pods.runFor(3100);
        List<Demand> demands = pods.requestDocuments("bob", "/pod/", 30);
        pods.runFor(8000);

        assertThat(demands).allMatch(Demand::isRead);
    }

    @Test
    void reportsBacklogThatGrewUnderLowDemand() {
        pods.permitCount = 0;
        for (int second = 0; second < 4; second++) {
            pods.requestDocuments("alice", "/pod/" + second, 5);
            pods.runFor(1100);
        }

        assertThat(pods.scheduler.getHottestPods()).containsExactly(new PodLoad(SimulatedPods.ORIGIN + "/pod/", 5, 20));
    }

    @Test
    void sendsTenRequestsAtOnceAndNeverShedsOneUser() {
        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 200);
        pods.runFor(5000);
        assertThat(pods.scheduler.getHottestPods())
                .containsExactly(new PodLoad(SimulatedPods.ORIGIN + "/pod/", 0, 160));
        pods.runFor(18_000);

        assertThat(demands).allMatch(Demand::isRead);
        assertThat(demands.subList(0, 10)).extracting(Demand::getWaitMs).containsOnly(100L);
        assertThat(pods.getPeakArrivalCount("/")).isEqualTo(10);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 100})
    void appliesTheRequestRateOfTheOrigin(int requestRate) {
        pods.requestRate = requestRate;
        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 3 * requestRate);

        pods.runFor(2400);

        assertThat(demands).allMatch(Demand::isRead);
        assertThat(pods.getPeakArrivalCount("/")).isEqualTo(requestRate);
    }

    @Test
    void usesOnlyGrantedPermits() {
        pods.permitCount = 2;
        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 10);
        pods.runFor(6000);

        assertThat(demands).allMatch(Demand::isRead);
        assertThat(pods.getPeakArrivalCount("/")).isEqualTo(2);
    }

    @Test
    void letsOneRequestPerPodBetweenCheckAndWrite() {
        pods.interceptedExchanges = new ArrayList<>();
        pods.requestDocuments("alice", "/pod/", 2);
        pods.runFor(1);
        Exchange first = pods.interceptedExchanges.get(0);
        Exchange second = pods.interceptedExchanges.get(1);

        assertThat(first.beginWrite(null)).isEqualTo(Exchange.WriteDecision.WRITE);
        assertThat(second.beginWrite(null)).isEqualTo(Exchange.WriteDecision.DEFER);
        first.endWrite();
        assertThat(second.beginWrite(null)).isEqualTo(Exchange.WriteDecision.WRITE);
    }

    @Test
    void countsWaitForAuthorityAsFaultDelay() {
        pods.permitCount = 0;
        List<Demand> demands = new ArrayList<>();
        for (int user = 0; user < 8; user++) {
            demands.addAll(pods.requestDocuments("user" + user, "/pod/" + user + "-", 7));
        }
        pods.runFor(20_000);
        assertThat(pods.arrivals).isEmpty();
        assertThat(demands.get(0).requester.getFaultDelayNanos(pods.getNanos())).isEqualTo(SECONDS.toNanos(20));

        pods.permitCount = 10;
        pods.runFor(8000);

        assertThat(demands).allMatch(Demand::isRead);
        assertThat(NANOSECONDS.toMillis(demands.get(0).requester.getFaultDelayNanos(pods.getNanos())))
                .isBetween(20_000L, 20_050L);
    }

    @Test
    void countsWaitForHalfThePermitsAsFaultDelay() {
        pods.permitCount = 5;
        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 45);
        pods.runFor(12_000);

        assertThat(demands).allMatch(Demand::isRead);
        assertThat(NANOSECONDS.toMillis(demands.get(44).requester.getFaultDelayNanos(pods.getNanos())))
                .isBetween(8000L, 10_000L);
    }

    @Test
    void returnsOnlyUnsentRequestsOfMovedShard() {
        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 15);
        pods.runFor(10);
        pods.permitCount = 0;
        pods.ownedElsewhere = true;
        pods.runFor(2000);

        assertThat(demands.subList(0, 10)).allMatch(demand -> demand.isRead() && !demand.returned);
        assertThat(demands.subList(10, 15)).allMatch(demand -> demand.result == null && demand.returned);
    }

    /** One long gap is a pause of the process; many short ones without a tick are a backlog of tasks. */
    @ParameterizedTest
    @ValueSource(ints = {8000, 10})
    void doesNotCountOwnStallAgainstFetchTimeout(int gapMs) {
        Demand demand = pods.requestDocuments("alice", "/pod/", 1).get(0);
        pods.runFor(10);
        while (pods.nowMs < 8000) {
            pods.nowMs += gapMs;
            pods.clock.updateTime();
        }
        pods.runFor(10);

        assertThat(demand.isRead()).isTrue();
    }

    @Test
    void timesOutEachWaiterOfSharedRequestSeparately() {
        pods.responder = arrival -> Reply.of(200, 4000);
        pods.fetchTimeoutMs = 200;
        Demand shortTimeout = pods.requestDocuments("anonymous1", "/pod/", 1).get(0);
        pods.fetchTimeoutMs = 5000;

        assertThat(pods.fetchDocument("anonymous2", "/pod/0").isRead()).isTrue();
        assertThat(shortTimeout.getReason()).isEqualTo(Reason.TIMEOUT);
        assertThat(shortTimeout.getWaitMs()).isBetween(200L, 210L);
        assertThat(pods.arrivals).hasSize(1);
    }

    @Test
    void skipsQueueOfStalledPodAndTriesItAgainSoon() {
        pods.responder = arrival -> Reply.of(200, arrival.timeMs() < 1000 ? SimulatedPods.NEVER : 50);
        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 40);
        pods.runFor(3020);

        assertThat(demands.subList(0, 10)).extracting(Demand::getReason).containsOnly(Reason.TIMEOUT);
        assertThat(demands.subList(10, 40)).extracting(Demand::getReason).containsOnly(Reason.POD_UNAVAILABLE);
        pods.runFor(1500);
        assertThat(pods.fetchDocument("alice", "/pod/0").isRead()).isTrue();
    }

    @Test
    void skipsQueueOfBusyStalledPodAtDirectOrigin() {
        pods.isDirect = true;
        pods.responder = arrival -> Reply.of(200, SimulatedPods.NEVER);
        List<Demand> demands = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            demands.addAll(pods.requestDocuments("user" + index, "/pod/document" + index + "-", 1));
            pods.runFor(30);
        }
        pods.runFor(4200);

        assertThat(demands).allMatch(demand -> demand.result != null);
        assertThat(demands.subList(50, 100)).extracting(Demand::getReason).containsOnly(Reason.POD_UNAVAILABLE);
    }

    @Test
    void readsUrgentDocumentOfPodThatRecoveredBeforeTheQueryWasAccepted() {
        pods.priority = FetchPriority.URGENT;
        pods.responder = arrival -> Reply.of(200, arrival.timeMs() < 1000 ? SimulatedPods.NEVER : 50);
        pods.requestDocuments("alice", "/pod/", 10);
        pods.runFor(2000);

        assertThat(pods.fetchDocument("bob", "/pod/profile").isRead()).isTrue();
    }

    @Test
    void skipsUrgentDocumentOnceARequestThatFollowedItsQueryHasFailed() {
        pods.priority = FetchPriority.URGENT;
        pods.responder = arrival -> Reply.of(200, SimulatedPods.NEVER);
        pods.requestDocuments("alice", "/pod/", 9);
        pods.runFor(500);
        List<Demand> demands = pods.requestDocuments("bob", "/pod/other", 5);
        pods.runFor(2900);
        assertThat(demands).allMatch(demand -> demand.result == null);
        pods.runFor(120);

        assertThat(demands.get(0).getReason()).isEqualTo(Reason.TIMEOUT);
        assertThat(demands.subList(1, 5)).extracting(Demand::getReason).containsOnly(Reason.POD_UNAVAILABLE);
    }

    @Test
    void doesNotSkipPodOnEvidenceFromBeforeOwnStall() {
        pods.responder = arrival -> Reply.of(200, arrival.timeMs() < 1000 ? SimulatedPods.NEVER : 50);
        pods.requestDocuments("alice", "/pod/", 10);
        pods.runFor(2000);
        pods.nowMs += 10_000;

        assertThat(pods.fetchDocument("bob", "/pod/doc").isRead()).isTrue();
    }

    @Test
    void doesNotLetShortTimeoutsMakePodUnavailableToOthers() {
        pods.fetchTimeoutMs = 1;
        pods.requestDocuments("mallory", "/pod/m", 10);
        pods.fetchTimeoutMs = 3000;

        assertThat(pods.fetchDocument("alice", "/pod/doc").isRead()).isTrue();
    }

    @Test
    void servesOtherUserDuringLongRead() {
        pods.requestDocuments("crawler", "/pod/", 300);
        pods.runFor(500);

        assertThat(pods.fetchDocument("alice", "/pod/profile").getWaitMs()).isBetween(100L, 800L);
    }

    @ParameterizedTest
    @CsvSource({"429,3", "503,3", "429,'Thu, 01 Jan 1970 00:00:03 GMT'"})
    void obeysRetryAfter(int status, String retryAfter) {
        pods.responder = arrival -> Reply.of(arrival.timeMs() == 0 ? status : 200, 0, "retry-after", retryAfter);
        Demand refused = pods.requestDocuments(status == 429 ? "anonymous" : "alice", "/pod/", 1)
                .get(0);
        pods.runFor(100);

        assertThat(pods.fetchDocument("bob", "/pod/other").endMs).isBetween(3000L, 3010L);
        assertThat(refused.isRead()).isTrue();
    }

    @Test
    void skipsAtOnceIfPauseOutlastsDeadline() {
        pods.responder = arrival -> Reply.of(429, 10, "retry-after", "120");
        Demand demand = pods.fetchDocument("alice", "/pod/doc");

        assertThat(demand.getReason()).isEqualTo(Reason.POD_RATE_LIMIT);
        assertThat(demand.getWaitMs()).isLessThan(20);
    }

    /** A session refers to its credential and, through its listener, to its whole query. */
    @Test
    void pausedPodRetainsNoSession() {
        pods.responder = arrival -> Reply.of(429, 10, "retry-after", "600");
        WeakReference<Requester> session = new WeakReference<>(pods.fetchDocument("alice", "/pod/doc").requester);
        pods.runFor(5000);

        await().until(() -> {
            System.gc();
            return session.refersTo(null);
        });
        assertThat(pods.scheduler.getPodKeys().contains(SimulatedPods.ORIGIN + "/pod"))
                .isTrue();
    }

    @Test
    void waitsForPauseWithinExtendedDeadline() {
        pods.responder = arrival -> Reply.of(arrival.timeMs() == 0 ? 429 : 200, 10, "retry-after", "15");
        Demand demand = pods.requestDocuments("alice", "/pod/", 1).get(0);

        demand.requester.setDeadlineNanos(
                pods.getNanos() + Duration.ofSeconds(30).toNanos());
        pods.runFor(16_000);

        assertThat(demand.isRead()).isTrue();
    }

    @Test
    void hedgesSlowRequestOnce() {
        SimulatedPods hedging = new SimulatedPods(1, Duration.ofMillis(450));
        hedging.responder = arrival -> Reply.of(200, arrival.timeMs() == 0 ? 2500 : 600);

        assertThat(hedging.fetchDocument("alice", "/pod/doc").getWaitMs()).isBetween(1050L, 1060L);
        assertThat(hedging.arrivals)
                .extracting(SimulatedPods.Arrival::authorization)
                .containsExactly("Bearer alice", "Bearer alice");
    }
}
