package io.ltq.fetch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Reason;
import io.ltq.fetch.schedule.SimulatedPods.Demand;
import io.ltq.fetch.schedule.SimulatedPods.Reply;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PauseTest {
    private final SimulatedPods pods = new SimulatedPods(1, Duration.ZERO);

    @Test
    void pausesOnlyTheCredentialThatGot429() {
        limitUsers(30, "alice");
        List<Demand> limited = pods.requestDocuments("alice", "/pod/", 25);
        pods.runFor(100);

        assertThat(pods.fetchDocument("bob", "/pod/0").getBody()).isEqualTo("Bearer bob");
        assertThat(pods.fetchDocument("anonymous", "/pod/1").isRead()).isTrue();
        assertThat(pods.fetchDocument("alice", "/pod/other").getReason()).isEqualTo(Reason.POD_RATE_LIMIT);
        assertThat(limited).allMatch(demand -> demand.getReason() == Reason.POD_RATE_LIMIT);
        assertThat(pods.arrivals).hasSize(12);
    }

    @Test
    void servesPausedCredentialAfterItsPause() {
        limitUsers(3, "alice");
        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 15);
        pods.runFor(5000);

        assertThat(demands).allMatch(Demand::isRead);
        assertThat(pods.arrivals).noneMatch(arrival -> arrival.timeMs() > 0 && arrival.timeMs() < 3000);
    }

    @Test
    void pausesWholePodOnceTwoUsersGot429() {
        limitUsers(3, "alice", "bob");
        pods.requestDocuments("alice", "/pod/a", 1);
        pods.requestDocuments("bob", "/pod/b", 1);
        pods.runFor(100);

        assertThat(pods.fetchDocument("carol", "/pod/c").endMs).isBetween(3000L, 3050L);
    }

    @Test
    void dropsPodAfterItsPauses() {
        limitUsers(3, "alice");
        pods.fetchDocument("alice", "/pod/doc");
        pods.runFor(5000);

        assertThat(pods.scheduler.getPodKeys().contains(SimulatedPods.ORIGIN + "/pod"))
                .isFalse();
    }

    @Test
    void obeysLongRetryAfterOf503() {
        pods.responder = arrival -> Reply.of(arrival.timeMs() == 0 ? 503 : 200, 10, "retry-after", "30");
        pods.fetchDocument("alice", "/pod/doc");
        pods.runFor(10_000);

        assertThat(pods.fetchDocument("bob", "/pod/doc").getReason()).isEqualTo(Reason.POD_UNAVAILABLE);
        assertThat(pods.fetchDocument("bob", "/other/doc").isRead()).isTrue();
        pods.runFor(20_000);
        assertThat(pods.fetchDocument("bob", "/pod/doc").isRead()).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"429,true", "503,true", "429,false", "503,false"})
    void nextOwnerKeepsPause(int status, boolean hasPodPattern) {
        SimulatedPods nextOwner = new SimulatedPods(2, Duration.ZERO);
        if (!hasPodPattern) {
            pods.locator = SimulatedPods.createLocator(List.of(), List.of(SimulatedPods.ORIGIN));
            nextOwner.locator = pods.locator;
        }
        String link = StorageDiscoveryTest.createDescriptionLink("/pod/.well-known/solid");
        pods.responder = arrival -> Reply.of(status, 10, "retry-after", "30", "link", link);
        pods.fetchDocument("alice", "/pod/doc");

        pods.sharedPauses.exportPauses(-1, nextOwner.sharedPauses::addPeerPause);

        assertThat(nextOwner.fetchDocument("alice", "/pod/doc").isRead()).isFalse();
        assertThat(nextOwner.arrivals).isEmpty();
        assertThat(nextOwner.fetchDocument("bob", "/pod/doc").isRead()).isEqualTo(status == 429);
        assertThat(nextOwner.fetchDocument("alice", "/other/doc").isRead()).isTrue();
        nextOwner.runFor(30_000);
        assertThat(nextOwner.fetchDocument("alice", "/pod/doc").isRead()).isTrue();
        nextOwner.sharedPauses.removeEndedPauses();
        assertThat(nextOwner.sharedPauses.isEmpty()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {429, 503})
    void pausesOtherDirectoriesOfUndiscoveredOriginOnlyBriefly(int status) {
        SimulatedPods nextOwner = new SimulatedPods(2, Duration.ZERO);
        pods.locator = SimulatedPods.createLocator(List.of(), List.of(SimulatedPods.ORIGIN));
        nextOwner.locator = pods.locator;
        pods.responder = arrival ->
                arrival.path().startsWith("/a/") ? Reply.of(status, 10, "retry-after", "300") : Reply.of(200, 10);
        pods.fetchDocument("anonymous", "/a/doc");
        pods.sharedPauses.exportPauses(-1, nextOwner.sharedPauses::addPeerPause);

        for (SimulatedPods owner : List.of(pods, nextOwner)) {
            Demand other = owner.fetchDocument("bob", "/b/doc");
            assertThat(other.isRead()).isTrue();
            assertThat(other.endMs).isBetween(4900L, 5200L);
            assertThat(owner.fetchDocument("bob", "/a/posts/1").getReason())
                    .isEqualTo(status == 429 ? Reason.POD_RATE_LIMIT : Reason.POD_UNAVAILABLE);
            assertThat(owner.arrivals).noneMatch(arrival -> arrival.path().equals("/a/posts/1"));
        }
        nextOwner.runFor(300_000);
        assertThat(nextOwner.fetchDocument("bob", "/a/doc").isRead()).isTrue();
    }

    @Test
    void lengthensPauseOfUndiscoveredOriginWithEachDirectoryThatRefuses() {
        pods.locator = SimulatedPods.createLocator(List.of(), List.of(SimulatedPods.ORIGIN));
        pods.responder = arrival -> Reply.of(503, 10, "retry-after", "300");

        for (int second = 0; second < 290; second++) {
            pods.requestDocuments("anonymous", List.of("/page" + second));
            pods.runFor(1000);
        }

        assertThat(pods.arrivals).hasSizeLessThan(40);
    }

    @Test
    void endsPauseWhileTheProcessIsStalled() {
        pods.responder = arrival -> Reply.of(arrival.timeMs() == 0 ? 503 : 200, 10, "retry-after", "30");
        pods.fetchDocument("alice", "/pod/doc");

        pods.nowMs += 15_000;
        assertThat(pods.fetchDocument("bob", "/pod/doc").getReason()).isEqualTo(Reason.POD_UNAVAILABLE);
        pods.nowMs += 10_000;

        Demand demand = pods.fetchDocument("bob", "/pod/doc");
        assertThat(demand.isRead()).isTrue();
        assertThat(demand.endMs).isBetween(30_000L, 30_100L);
    }

    /** The refusal itself has no Link field, as that of a proxy. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pausesWholeOriginWhoseRootIsAStorage(boolean namesDescription) {
        pods.locator = SimulatedPods.createLocator(List.of(), List.of(SimulatedPods.ORIGIN));
        String link = namesDescription
                ? StorageDiscoveryTest.createDescriptionLink("/.well-known/solid")
                : "<http://www.w3.org/ns/pim/space#Storage>; rel=\"type\"";
        pods.responder = arrival -> Reply.of(200, 10, "link", link);
        pods.fetchDocument("anonymous", namesDescription ? "/profile/card" : "/");
        pods.runFor(10_000);
        pods.responder = arrival -> Reply.of(429, 10, "retry-after", "60");
        pods.fetchDocument("anonymous", "/posts/1");
        pods.runFor(30_000);

        assertThat(pods.fetchDocument("bob", "/likes/1").getReason()).isEqualTo(Reason.POD_RATE_LIMIT);
        assertThat(pods.arrivals).hasSize(2);
    }

    private void limitUsers(int seconds, String... users) {
        pods.responder = arrival ->
                arrival.timeMs() < seconds * 1000L && Stream.of(users).anyMatch(arrival.authorization()::endsWith)
                        ? Reply.of(429, 10, "retry-after", Integer.toString(seconds))
                        : Reply.of(200, 10);
    }
}
