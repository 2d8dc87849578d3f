package io.ltq.fetch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.Representation;
import io.ltq.fetch.schedule.SimulatedPods.Demand;
import io.ltq.fetch.schedule.SimulatedPods.Reply;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** An issuer shares its pod's limit with the documents that queries request. */
class IssuerRequestTest {
    private static final Representation UNLISTED = Representation.ISSUER_METADATA;
    private static final Representation LISTED = Representation.LISTED_ISSUER_METADATA;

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
    @CsvSource({"429,ISSUER_METADATA", "503,ISSUER_METADATA", "429,LISTED_ISSUER_METADATA", "503,LISTED_ISSUER_METADATA"
    })
    void ignoresPauseThatADocumentStarted(int status, Representation representation) {
        pods.fetchDocument("anonymous", "/pod/refused/" + status);

        assertIssuerReadWithin(representation, 200);
        assertThat(pods.fetchDocument("anonymous", "/pod/doc").isRead()).isFalse();
    }

    @Test
    void pausesOnlyUnlistedIssuersAndOnlyBrieflyAfterAnIssuersRefusal() {
        runSession(UNLISTED, () -> pods.requestDocuments("anonymous", List.of("/pod/refused/429")));
        pods.runFor(100);

        assertIssuerReadWithin(LISTED, 200);
        Demand unlisted = fetchResponse(UNLISTED, "/pod/keys");
        assertThat(unlisted.isRead()).isTrue();
        assertThat(unlisted.endMs).isBetween(5000L, 5300L);
    }

    @Test
    void startsNoPauseForAListedIssuersRefusal() {
        assertThat(fetchResponse(LISTED, "/pod/refused/429").isRead()).isFalse();

        assertThat(pods.fetchDocument("anonymous", "/pod/doc").isRead()).isTrue();
        assertThat(pods.arrivals).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({
        "RDF,ISSUER_METADATA,2700",
        "RDF,LISTED_ISSUER_METADATA,2700",
        "ISSUER_METADATA,LISTED_ISSUER_METADATA,5400"
    })
    void preemptsSilentRequestsThatHoldAllPermits(
            Representation silentRepresentation, Representation representation, long maxWaitMs) {
        pods.fetchTimeoutMs = 600_000;
        runSession(silentRepresentation, () -> pods.requestDocuments("anonymous-bob", "/pod/silent/", 20));
        pods.runFor(100);

        assertIssuerReadWithin(representation, maxWaitMs);
        assertIssuerReadWithin(representation, maxWaitMs);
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
    @EnumSource(names = {"ISSUER_METADATA", "LISTED_ISSUER_METADATA"})
    void isNotSkippedAfterDocumentsHaveTimedOut(Representation representation) {
        pods.requestDocuments("bob", "/pod/silent/", 10);
        pods.runFor(3100);
        pods.priority = FetchPriority.NEAR_SEED;

        assertIssuerReadWithin(representation, 1700);
    }

    @ParameterizedTest
    @EnumSource(names = {"ISSUER_METADATA", "LISTED_ISSUER_METADATA"})
    void precedesUrgentDocumentsOfManyUsers(Representation representation) {
        for (int user = 0; user < 14; user++) {
            pods.requestDocuments("user" + user, "/pod/" + user + "-", 5);
        }
        pods.runFor(700);

        assertIssuerReadWithin(representation, 1300);
    }

    @ParameterizedTest
    @EnumSource(names = {"ISSUER_METADATA", "LISTED_ISSUER_METADATA"})
    void leavesHalfOfThePermitsToDocuments(Representation representation) {
        runSession(representation, () -> pods.requestDocuments("anonymous", "/pod/keys", 100));
        List<Demand> documents = pods.requestDocuments("bob", "/pod/doc", 15);
        pods.runFor(3600);

        assertThat(documents).allMatch(Demand::isRead);
    }

    private void assertIssuerReadWithin(Representation representation, long maxWaitMs) {
        Demand demand = fetchResponse(representation, "/pod/keys");
        assertThat(demand.isRead()).isTrue();
        assertThat(demand.getWaitMs()).isLessThanOrEqualTo(maxWaitMs);
    }

    private Demand fetchResponse(Representation representation, String path) {
        return runSession(representation, () -> pods.fetchDocument("anonymous", path));
    }

    private <T> T runSession(Representation representation, Supplier<T> session) {
        pods.contextModifier = context -> context.withRepresentation(representation);
        T result = session.get();
        pods.contextModifier = UnaryOperator.identity();
        return result;
    }
}
