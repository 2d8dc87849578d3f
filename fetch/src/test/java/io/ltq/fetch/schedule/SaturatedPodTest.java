package io.ltq.fetch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.schedule.SimulatedPods.Demand;
import io.ltq.fetch.schedule.SimulatedPods.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who is served when a pod's readers need more than its permits, and how soon the others learn it. */
class SaturatedPodTest {
    private final SimulatedPods pods = new SimulatedPods(1, Duration.ZERO, 7);

    @BeforeEach
    void servePrivateDocuments() {
        pods.responder =
                arrival -> Reply.of(arrival.authorization().equals("none") ? 401 : 200, pods.random.nextInt(20, 400));
    }

    @ParameterizedTest
    @CsvSource({"NORMAL,200,true", "URGENT,200,true", "URGENT,200,false", "URGENT,3000,false"})
    void servesFollowListsBeforeLongReads(FetchPriority readerPriority, int delayMs, boolean readSameDocuments) {
        pods.priority = readerPriority;
        for (int user = 0; user < 6; user++) {
            pods.requestDocuments("user" + user, "/pod/" + (readSameDocuments ? "" : user + "-"), 40);
        }
        pods.runFor(delayMs);

        pods.priority = FetchPriority.URGENT;
        Demand profile = pods.fetchDocument("owner", "/pod/profile");
        List<Demand> lists = pods.requestDocuments("owner", "/pod/list", 9);
        pods.runFor(readSameDocuments ? 3500 : 2000);

        assertThat(profile.isRead()).isTrue();
        assertThat(lists).allMatch(Demand::isRead);
    }

    @Test
    void servesDocumentsNearSeedBeforeOtherShortVisits() {
        for (int user = 0; user < 30; user++) {
            pods.requestDocuments("user" + user, "/pod/" + user + "-", 4);
        }
        pods.runFor(1500);

        pods.priority = FetchPriority.NEAR_SEED;
        List<Demand> lists = pods.requestDocuments("owner", "/pod/list", 9);
        pods.runFor(2000);

        assertThat(lists).allMatch(Demand::isRead);
    }

    /** Each reader abandons its 20 seeds after 3 s and requests them again. */
    @ParameterizedTest
    @CsvSource({"3,NORMAL,12", "3,BACKGROUND,7", "4,NORMAL,12", "4,BACKGROUND,7"})
    void servesShortVisitBesideUsersWhoRepeatLongReads(int readerCount, FetchPriority priority, int documentCount) {
        List<Demand> visit = List.of();
        pods.maxAgeSeconds = 0;
        for (int round = 0; round < 7; round++) {
            pods.priority = FetchPriority.NEAR_SEED;
            pods.queryAgeSeconds = 7;
            List<Demand> reads = new ArrayList<>();
            for (int user = 0; user < readerCount; user++) {
                reads.addAll(pods.requestDocuments("user" + user, "/pod/" + user + "-", 20));
            }
            if (round == 4) {
                pods.priority = priority;
                pods.queryAgeSeconds = 1;
                visit = pods.requestDocuments("visitor", "/pod/", documentCount);
            }
            pods.runFor(3000);
            reads.forEach(read -> read.requester.closeSession());
        }

        assertThat(visit).hasSize(documentCount).allMatch(Demand::isRead);
    }

    /** After a failover the pod has no lanes, and the readers' extended deadlines keep all their requests queued. */
    @ParameterizedTest
    @CsvSource({"BACKGROUND,1", "BACKGROUND,7", "NORMAL,1", "NORMAL,12"})
    void servesShortVisitBehindSimultaneousLongReadsNearSeed(FetchPriority priority, int documentCount) {
        pods.priority = FetchPriority.NEAR_SEED;
        for (int user = 0; user < 4; user++) {
            pods.requestDocuments("user" + user, "/pod/" + user + "-", 20);
        }
        pods.runFor(500);

        pods.priority = priority;
        pods.queryAgeSeconds = 3;
        List<Demand> visit = pods.requestDocuments("visitor", "/pod/", documentCount);
        pods.runFor(7000);

        assertThat(visit).extracting(Demand::getReason).containsOnlyNulls();
        assertThat(visit).allMatch(Demand::isRead);
    }

    @Test
    void servesLongReadNearSeedBesideManyShortVisits() {
        for (int user = 0; user < 14; user++) {
            pods.requestDocuments("user" + user, "/pod/" + user + "-", 5);
        }
        pods.runFor(500);

        pods.priority = FetchPriority.NEAR_SEED;
        List<Demand> lists = pods.requestDocuments("owner", "/pod/list", 11);
        pods.runFor(4000);

        assertThat(lists).allMatch(Demand::isRead);
    }

    @Test
    void keepsVisitThatFitsItsDeadlineWhileAFewUsersAreShed() {
        pods.priority = FetchPriority.NEAR_SEED;
        pods.queryAgeSeconds = 7;
        for (int user = 0; user < 6; user++) {
            pods.requestDocuments("user" + user, "/pod/" + user + "-", 20);
            pods.runFor(250);
        }

        pods.priority = FetchPriority.BACKGROUND;
        pods.queryAgeSeconds = 1;
        List<Demand> visit = pods.requestDocuments("visitor", "/pod/", 5);
        pods.runFor(9000);

        assertThat(visit).allMatch(Demand::isRead);
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 33, 200})
    void skipsReadersWithinASecondAndLeavesNoPermitUnused(int gapMs) {
        List<Demand> demands = runReaders(gapMs, 40_000);
        int requestCount = pods.arrivals.size();
        pods.runFor(12_000);

        // A permit is held for 1,005 ms and the mean response time of 210 ms.
        assertThat(requestCount / 40.0).isGreaterThan(8.0);
        assertThat(pods.getPeakArrivalCount("/")).isLessThanOrEqualTo(10);
        assertThat(demands).allMatch(demand -> demand.isRead() || demand.getReason() == Reason.POD_RATE_LIMIT);
        assertThat(getMaxWaitOfSkippedMs(demands, 5000)).isLessThanOrEqualTo(1010);
    }

    @Test
    void skipsReadersWithinASecondDuringAFailover() {
        runReaders(33, 5000);
        pods.permitCount = 0;
        List<Demand> demands = runReaders(33, 5000);
        pods.permitCount = 3;
        demands.addAll(runReaders(33, 3000));
        pods.permitCount = 10;
        pods.runFor(15_000);

        assertThat(demands).allMatch(demand -> demand.result != null).anyMatch(Demand::isRead);
        assertThat(getMaxWaitOfSkippedMs(demands, 0)).isLessThanOrEqualTo(1010);
    }

    @ParameterizedTest
    @ValueSource(strings = {"max-age=5", "no-cache", "private, no-store"})
    void servesCelebrityAtUndeclaredOriginWithLabelledCopies(String cacheControl) {
        pods.revokeUniformOrigin();
        pods.responder = arrival ->
                Reply.of(200, pods.random.nextInt(20, 400), "cache-control", cacheControl, "vary", "Authorization");

        List<Demand> demands = runReaders(8, 40_000);
        pods.runFor(12_000);

        assertThat(pods.getPeakArrivalCount("/")).isLessThanOrEqualTo(10);
        assertThat(demands).allMatch(Demand::isRead).anyMatch(demand -> !demand.isAnonymousCopy());
        assertThat(demands)
                .allMatch(
                        demand -> demand.getBody().equals(demand.isAnonymousCopy() ? "none" : "Bearer " + demand.user))
                .allMatch(demand -> ((FetchResult.Fetched) demand.result).sharedLifetimeNanos() == 0);
        assertThat(demands.stream().mapToLong(Demand::getWaitMs).average().orElseThrow())
                .isLessThan(1500);
    }

    /** The first readers fit their deadline, but a query that waits so long has no time for the document's links. */
    @Test
    void leavesNoLongWaitWhenAnExcessOfPublicDocumentsBegins() {
        pods.revokeUniformOrigin();
        pods.responder = arrival -> Reply.of(200, pods.random.nextInt(20, 400), "cache-control", "no-cache");

        List<Demand> demands = new ArrayList<>();
        while (pods.nowMs < 15_000) {
            demands.addAll(pods.requestDocuments("user" + pods.nowMs, "/pod/", 1));
            pods.runFor(20);
        }
        pods.runFor(12_000);

        assertThat(demands).allMatch(Demand::isRead);
        assertThat(demands.stream().mapToLong(Demand::getWaitMs).max().orElseThrow())
                .isLessThan(6000);
    }

    @Test
    void readsNoCopyWhileThePodCanServeTheCredential() {
        pods.revokeUniformOrigin();
        pods.responder = arrival -> Reply.of(200, 200, "cache-control", "max-age=60", "vary", "Authorization");
        pods.fetchDocument("anonymous", "/pod/0");

        List<Demand> demands = runReaders(10, 100);
        pods.runFor(10_000);

        assertThat(demands).allMatch(demand -> demand.getBody().equals("Bearer " + demand.user));
    }

    /** Starts a new user's query for five documents every {@code gapMs}. */
    private List<Demand> runReaders(int gapMs, int durationMs) {
        List<Demand> demands = new ArrayList<>();
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += gapMs) {
            demands.addAll(pods.requestDocuments("user" + pods.nowMs, "/pod/", 5));
            pods.runFor(gapMs);
        }
        return demands;
    }

    private static long getMaxWaitOfSkippedMs(List<Demand> demands, long minStartMs) {
        return demands.stream()
                .filter(demand -> !demand.isRead() && demand.startMs >= minStartMs)
                .mapToLong(Demand::getWaitMs)
                .max()
                .orElseThrow();
    }
}
