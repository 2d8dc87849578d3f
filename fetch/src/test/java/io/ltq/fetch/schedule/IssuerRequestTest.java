package io.ltq.fetch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.schedule.SimulatedPods.Demand;
import io.ltq.fetch.schedule.SimulatedPods.Reply;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An issuer shares its pod's limit with the documents that queries request. */
class IssuerRequestTest {
    private static final String UNLISTED = "#issuer";
    private static final String LISTED = "#listed-issuer";

    private final SimulatedPods pods = new SimulatedPods(1, Duration.ZERO);

    @BeforeEach
    void configurePod() {
        pods.priority = FetchPriority.URGENT;
        pods.maxAgeSeconds = 0;
        pods.responder = arrival -> {
            String[] segments = arrival.path().split("/", -1);
            return switch (segments[2]) {
                case "silent" -> Reply.of(200, SimulatedPods.NEVER);
                case "slow" -> Reply.of(200, 2500);
                case "refused" -> Reply.of(Integer.parseInt(segments[3]), 10, "retry-after", "600");
                default -> Reply.of(200, 100);
            };
        };
    }

    @AfterEach
    void verifyPodLimit() {
        assertThat(pods.getPeakArrivalCount("/")).isLessThanOrEqualTo(10);
    }

    @ParameterizedTest
    @CsvSource({"429,#issuer", "503,#issuer", "429,#listed-issuer", "503,#listed-issuer"})
    void ignoresPauseThatADocumentStarted(int status, String fragment) {
        pods.fetchDocument("anonymous", "/pod/refused/" + status);

        assertIssuerReadWithin(fragment, 200);
        assertThat(pods.fetchDocument("anonymous", "/pod/doc").isRead()).isFalse();
    }

    @Test
    void pausesOnlyUnlistedIssuersAndOnlyBrieflyAfterAnIssuersRefusal() {
        pods.requestDocuments("anonymous", List.of("/pod/refused/429" + UNLISTED));
        pods.runFor(100);

        assertIssuerReadWithin(LISTED, 200);
        Demand unlisted = pods.fetchDocument("anonymous", "/pod/keys" + UNLISTED);
        assertThat(unlisted.isRead()).isTrue();
        assertThat(unlisted.endMs).isBetween(5000L, 5300L);
    }

    @Test
    void startsNoPauseForAListedIssuersRefusal() {
        assertThat(pods.fetchDocument("anonymous", "/pod/refused/429" + LISTED).isRead())
                .isFalse();

        assertThat(pods.fetchDocument("anonymous", "/pod/doc").isRead()).isTrue();
        assertThat(pods.arrivals).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"'',#issuer,2700", "'',#listed-issuer,2700", "#issuer,#listed-issuer,5400"})
    void preemptsSilentRequestsThatHoldAllPermits(String silentFragment, String fragment, long maxWaitMs) {
        pods.fetchTimeoutMs = 600_000;
        pods.requestDocuments("anonymous-bob", listPaths("/pod/silent/", 20, silentFragment));
        pods.runFor(100);

        assertIssuerReadWithin(fragment, maxWaitMs);
        assertIssuerReadWithin(fragment, maxWaitMs);
    }

    @Test
    void repeatsPreemptedRequest() {
        List<Demand> documents = pods.requestDocuments("bob", "/pod/slow/", 10);
        pods.runFor(100);

        assertIssuerReadWithin(LISTED, 2700);
        pods.runFor(5000);

        assertThat(documents).allMatch(Demand::isRead);
        assertThat(pods.arrivals).hasSize(12);
    }

    @ParameterizedTest
    @ValueSource(strings = {UNLISTED, LISTED})
    void isNotSkippedAfterDocumentsHaveTimedOut(String fragment) {
        pods.requestDocuments("bob", "/pod/silent/", 10);
        pods.runFor(3100);
        pods.priority = FetchPriority.NEAR_SEED;

        assertIssuerReadWithin(fragment, 1700);
    }

    @ParameterizedTest
    @ValueSource(strings = {UNLISTED, LISTED})
    void precedesUrgentDocumentsOfManyUsers(String fragment) {
        for (int user = 0; user < 14; user++) {
            pods.requestDocuments("user" + user, "/pod/" + user + "-", 5);
        }
        pods.runFor(700);

        assertIssuerReadWithin(fragment, 1300);
    }

    @ParameterizedTest
    @ValueSource(strings = {UNLISTED, LISTED})
    void leavesHalfOfThePermitsToDocuments(String fragment) {
        pods.requestDocuments("anonymous", listPaths("/pod/keys", 100, fragment));
        List<Demand> documents = pods.requestDocuments("bob", "/pod/doc", 15);
        pods.runFor(3600);

        assertThat(documents).allMatch(Demand::isRead);
    }

    private void assertIssuerReadWithin(String fragment, long maxWaitMs) {
        Demand demand = pods.fetchDocument("anonymous", "/pod/keys" + fragment);
        assertThat(demand.isRead()).isTrue();
        assertThat(demand.getWaitMs()).isLessThanOrEqualTo(maxWaitMs);
    }

    private static List<String> listPaths(String prefix, int count, String fragment) {
        return IntStream.range(0, count)
                .mapToObj(index -> prefix + index + fragment)
                .toList();
    }
}
