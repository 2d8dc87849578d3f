package io.ltq.fetch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Reason;
import io.ltq.fetch.schedule.SimulatedPods.Demand;
import io.ltq.fetch.schedule.SimulatedPods.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StorageDiscoveryTest {
    private static final String STORAGE_TYPE = "<http://www.w3.org/ns/pim/space#Storage>";

    private final SimulatedPods pods = new SimulatedPods(1, Duration.ZERO);

    @AfterEach
    void disableInference() {
        System.clearProperty(PodContainers.INFERENCE_PROPERTY);
    }

    static String createDescriptionLink(String target) {
        return "<x.acl>; rel=\"acl\", <" + target + ">; rel=\"http://www.w3.org/ns/solid/terms#storageDescription\"";
    }

    @Test
    void findsRootsByWellKnownDescriptionWithoutProbes() {
        pods.responder = arrival ->
                Reply.of(200, 50, "link", createDescriptionLink(arrival.path().substring(0, 8) + ".well-known/solid"));

        assertPodsHaveSeparateLimits();
        assertThat(pods.arrivals).hasSize(120);
    }

    @Test
    void findsRootsInDescriptionDocuments() {
        pods.responder = arrival -> arrival.path().startsWith("/about")
                ? new Reply(200, 50, "<" + arrival.path().substring("/about".length()) + "> a " + STORAGE_TYPE + " .")
                : Reply.of(
                        200,
                        50,
                        "link",
                        createDescriptionLink("/about" + arrival.path().substring(0, 8)));

        assertPodsHaveSeparateLimits();
    }

    @Test
    void findsRootsByProbingAncestors() {
        pods.responder =
                arrival -> Reply.of(200, 50, "link", arrival.path().length() == 8 ? STORAGE_TYPE + "; rel=type" : "");

        assertPodsHaveSeparateLimits();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/.well-known/solid",
                "/unrelated/.well-known/solid",
                "https://other.test/pods/0/.well-known/solid",
                "/not-a-description"
            })
    void keepsOneLimitWithoutValidRoot(String description) {
        pods.responder = arrival -> Reply.of(200, 50, "link", createDescriptionLink(description));

        readThreePods();

        assertThat(pods.getPeakArrivalCount("/")).isEqualTo(10);
    }

    @ParameterizedTest
    @CsvSource({"/pod/%d/,; anchor=\"/pod/\"", "/pod/%d,''"})
    void takesNoMemberForStorageRoot(String pathFormat, String parameters) {
        pods.locator = SimulatedPods.createLocator(List.of(), List.of(SimulatedPods.ORIGIN));
        pods.responder = arrival -> Reply.of(200, 50, "link", STORAGE_TYPE + "; rel=type" + parameters);
        for (int round = 0; round < 2; round++) {
            pods.requestDocuments(
                    "alice",
                    IntStream.range(0, 30).mapToObj(pathFormat::formatted).toList());
            pods.runFor(5000);
        }

        assertThat(pods.getPeakArrivalCount("/")).isEqualTo(10);
    }

    @Test
    void takesNoPodOfRemovedPatternForStorageRoot() {
        pods.requestDocuments("alice", List.of("/a/doc", "/b/doc"));
        pods.runFor(200);
        pods.arrivals.clear();
        pods.locator = SimulatedPods.createLocator(List.of(), List.of(SimulatedPods.ORIGIN));

        pods.requestDocuments("alice", "/a/", 20);
        pods.requestDocuments("alice", "/b/", 20);
        pods.runFor(5000);

        assertThat(pods.getPeakArrivalCount("/")).isEqualTo(10);
    }

    @Test
    void pausesOnlyTheStorageThatNamesItselfInItsRefusal() {
        pods.locator = SimulatedPods.createLocator(List.of(), List.of(SimulatedPods.ORIGIN));
        pods.responder = arrival -> arrival.path().startsWith("/a/")
                ? Reply.of(429, 10, "retry-after", "300", "link", createDescriptionLink("/a/.well-known/solid"))
                : Reply.of(200, 10);

        assertThat(pods.fetchDocument("anonymous", "/a/doc").isRead()).isFalse();
        assertThat(pods.fetchDocument("anonymous", "/b/doc").isRead()).isTrue();
        assertThat(pods.arrivals).hasSize(2);
    }

    @Test
    void readsUndiscoveredNeighborsOfAPodThatHangs() {
        pods.locator = SimulatedPods.createLocator(List.of(), List.of(SimulatedPods.ORIGIN));
        pods.responder = arrival -> Reply.of(200, arrival.path().startsWith("/hung/") ? SimulatedPods.NEVER : 10);
        List<Demand> hung = pods.requestDocuments("bob", "/hung/", 30);
        pods.runFor(200);
        List<Demand> neighbors = pods.requestDocuments("alice", "/neighbor", 8);
        pods.runFor(10_000);

        assertThat(neighbors).allMatch(Demand::isRead);
        assertThat(hung).extracting(Demand::getReason).containsOnly(Reason.TIMEOUT, Reason.POD_UNAVAILABLE);
    }

    @Test
    void skipsAllOfAnUndiscoveredOriginOnceSeveralDirectoriesHang() {
        pods.locator = SimulatedPods.createLocator(List.of(), List.of(SimulatedPods.ORIGIN));
        pods.responder = arrival -> Reply.of(200, SimulatedPods.NEVER);
        List<Demand> demands = pods.requestDocuments("bob", "/page", 30);
        pods.runFor(4000);

        assertThat(demands).extracting(Demand::getReason).containsOnly(Reason.TIMEOUT, Reason.POD_UNAVAILABLE);
    }

    @Test
    void nextOwnerKeepsRoots() {
        SimulatedPods nextOwner = new SimulatedPods(2, Duration.ZERO);
        pods.locator = SimulatedPods.createLocator(List.of(), List.of(SimulatedPods.ORIGIN));
        nextOwner.locator = pods.locator;
        pods.responder = arrival ->
                Reply.of(200, 50, "link", createDescriptionLink(arrival.path().replace("card", ".well-known/solid")));
        List<String> paths =
                IntStream.range(0, 50).mapToObj("/user%d/card"::formatted).toList();
        pods.requestDocuments("alice", paths);
        pods.runFor(10_000);

        pods.sharedRoots.createCursor().exportRoots(paths.size(), nextOwner.sharedRoots::addPeerRoot);
        List<Demand> demands = nextOwner.requestDocuments("alice", paths);
        nextOwner.runFor(500);

        assertThat(demands).allMatch(Demand::isRead);
    }

    @Test
    void keepsLimitOfPodWhoseRootArrivesFromPeerDuringItsRequests() {
        pods.locator = SimulatedPods.createLocator(List.of(), List.of(SimulatedPods.ORIGIN));
        List<Demand> earlier = pods.requestDocuments("alice", "/a/earlier", 15);
        pods.runFor(200);

        pods.sharedRoots.addPeerRoot(SimulatedPods.ORIGIN + "/a");
        List<Demand> later = pods.requestDocuments("alice", "/a/later", 15);
        pods.requestDocuments("alice", "/b/", 30);
        pods.runFor(8000);

        assertThat(earlier).allMatch(Demand::isRead);
        assertThat(later).allMatch(Demand::isRead);
        assertThat(pods.getPeakArrivalCount("/")).isGreaterThan(10);
        assertThat(pods.getPeakArrivalCount("/a/")).isEqualTo(10);
    }

    /** Discovery alone finds 10 roots a second. The first pod is busy before and after the inference. */
    @ParameterizedTest
    @ValueSource(strings = {"/", "/pods/"})
    void infersPatternFromRootsInOneContainer(String container) {
        System.setProperty(PodContainers.INFERENCE_PROPERTY, "true");
        pods.locator = SimulatedPods.createLocator(List.of(), List.of(SimulatedPods.ORIGIN));
        pods.responder = arrival -> arrival.path().equals(container)
                ? Reply.of(404, 50)
                : Reply.of(
                        200,
                        50,
                        "link",
                        createDescriptionLink(arrival.path().replaceFirst("doc.*", ".well-known/solid")));
        List<Demand> demands = new ArrayList<>(pods.requestDocuments(
                "alice",
                IntStream.range(0, 1000)
                        .mapToObj((container + "user%d/doc")::formatted)
                        .toList()));
        demands.addAll(pods.requestDocuments("bob", container + "busy/doc", 30));
        pods.runFor(2500);
        demands.addAll(pods.requestDocuments("bob", container + "later/doc", 30));
        pods.runFor(5000);

        assertThat(demands).allMatch(Demand::isRead);
        assertThat(pods.getPeakArrivalCount(container + "busy/")).isEqualTo(10);
        assertThat(pods.getPeakArrivalCount(container + "later/")).isEqualTo(10);
    }

    /** The directories named "own" belong to the storage around the users' storages. */
    @ParameterizedTest
    @ValueSource(strings = {"/", "/pods/"})
    void infersNothingInsideStorage(String container) {
        System.setProperty(PodContainers.INFERENCE_PROPERTY, "true");
        pods.locator = SimulatedPods.createLocator(List.of(), List.of(SimulatedPods.ORIGIN));
        pods.responder = arrival -> Reply.of(
                200,
                50,
                "link",
                createDescriptionLink(
                        (arrival.path().contains("user") ? arrival.path().replace("doc", "") : container)
                                + ".well-known/solid"));
        pods.requestDocuments(
                "alice",
                IntStream.range(0, 40)
                        .mapToObj((container + "user%d/doc")::formatted)
                        .toList());
        pods.runFor(8000);

        pods.requestDocuments(
                "alice",
                IntStream.range(0, 40)
                        .mapToObj((container + "own%d/doc")::formatted)
                        .toList());
        pods.runFor(8000);

        assertThat(pods.arrivals).anyMatch(arrival -> arrival.path().equals(container));
        assertThat(pods.getPeakArrivalCount(container + "own")).isEqualTo(10);
    }

    /** After a 404 the first requests to the directories of the enclosing storage exceed its limit, so they are not counted. */
    @ParameterizedTest
    @CsvSource({"/,401", "/pods/,403", "/,404", "/pods/,404"})
    void keepsLimitOfEnclosingStorageWhoseRootIsPrivate(String container, int status) {
        System.setProperty(PodContainers.INFERENCE_PROPERTY, "true");
        pods.locator = SimulatedPods.createLocator(List.of(), List.of(SimulatedPods.ORIGIN));
        pods.responder = arrival -> arrival.path().equals(container)
                ? Reply.of(status, 50)
                : Reply.of(
                        200,
                        50,
                        "link",
                        createDescriptionLink(
                                (arrival.path().contains("user")
                                                ? arrival.path().replace("doc", "")
                                                : container) + ".well-known/solid"));
        pods.requestDocuments(
                "alice",
                IntStream.range(0, 40)
                        .mapToObj((container + "user%d/doc")::formatted)
                        .toList());
        pods.runFor(8000);
        if (status == 404) {
            pods.requestDocuments(
                    "alice",
                    IntStream.range(0, 20)
                            .mapToObj((container + "own%d/first")::formatted)
                            .toList());
            pods.runFor(1200);
            pods.arrivals.clear();
        }

        List<Demand> demands = pods.requestDocuments(
                "alice",
                IntStream.range(0, 40)
                        .mapToObj((container + "own%d/doc")::formatted)
                        .toList());
        pods.runFor(8000);

        assertThat(demands).allMatch(Demand::isRead);
        assertThat(pods.getPeakArrivalCount(container + "own")).isEqualTo(10);
    }

    private void assertPodsHaveSeparateLimits() {
        readThreePods();
        assertThat(pods.getPeakArrivalCount("/")).isGreaterThan(20);
        for (int pod = 0; pod < 3; pod++) {
            assertThat(pods.getPeakArrivalCount("/pods/" + pod)).isEqualTo(10);
        }
    }

    private void readThreePods() {
        pods.locator = SimulatedPods.createLocator(List.of(), List.of(SimulatedPods.ORIGIN));
        List<Demand> demands = pods.requestDocuments(
                "alice",
                IntStream.range(0, 120)
                        .mapToObj(index -> "/pods/" + index % 3 + "/posts/" + index)
                        .toList());
        pods.runFor(15_000);
        assertThat(demands).allMatch(Demand::isRead);
    }
}
