package io.ltq.fetch.schedule;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchResult;
import io.ltq.fetch.PodLoad;
import io.ltq.fetch.schedule.SimulatedPods.Demand;
import io.ltq.fetch.schedule.SimulatedPods.Reply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SharingTest {
    private final SimulatedPods pods = new SimulatedPods(1, Duration.ZERO);

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "200|max-age=60|Accept|''|true",
                "200|max-age=60|Accept, Authorization|user=\"read\",public=\"append read\"|true",
                "200|max-age=60|Accept, Authorization|user=\"read\",public=\"append\"|false",
                "200|public, max-age=60|authorization|''|false",
                "200|Private, max-age=60|Accept|public=\"read\"|false",
                "200|no-store, max-age=60|Accept|''|false",
                "200|max-age=60|*|''|false",
                "404|max-age=60|Accept|''|false",
                "401|max-age=60|Accept|''|false"
            })
    void letsAnonymousResponseStandInOnlyByTheRule(
            int status, String cacheControl, String vary, String wacAllow, boolean expectedShared) {
        pods.responder = arrival -> Reply.of(
                arrival.authorization().equals("none") ? status : 200,
                10,
                "cache-control",
                cacheControl,
                "vary",
                vary,
                "wac-allow",
                wacAllow);
        pods.fetchDocument("anonymous", "/pod/doc");

        assertThat(pods.fetchDocument("alice", "/pod/doc").getBody())
                .isEqualTo(expectedShared ? "none" : "Bearer alice");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "max-age=60|Accept|true",
                "public|Accept|true",
                "max-age=60|Accept, Authorization|false",
                "public, max-age=60|DPoP|false",
                "no-cache|''|false",
                "public, no-cache, max-age=60|''|false",
                "max-age=0|''|false",
                "''|''|false"
            })
    void sharesOnlyWhatHttpAllowsAtUndeclaredOrigin(String cacheControl, String vary, boolean expectedShared) {
        pods.revokeUniformOrigin();
        pods.responder = arrival ->
                Reply.of(200, 10, "cache-control", cacheControl, "vary", vary, "wac-allow", "public=\"read\"");
        Demand anonymous = pods.fetchDocument("anonymous", "/pod/doc");
        pods.queryAgeSeconds = 1;

        assertThat(pods.fetchDocument("alice", "/pod/doc").getBody())
                .isEqualTo(expectedShared ? "none" : "Bearer alice");
        assertThat(((FetchResult.Fetched) anonymous.result).sharedLifetimeNanos() > 0)
                .isEqualTo(expectedShared && cacheControl.contains("max-age"));
    }

    @Test
    void stopsSharingStoredResponseWhenOriginIsNoLongerUniform() {
        pods.responder = arrival -> Reply.of(
                200, 10, "cache-control", "max-age=60", "vary", "Authorization", "wac-allow", "public=\"read\"");
        pods.fetchDocument("anonymous", "/pod/doc");
        assertThat(pods.fetchDocument("alice", "/pod/doc").getBody()).isEqualTo("none");

        pods.revokeUniformOrigin();

        assertThat(pods.fetchDocument("alice", "/pod/doc").getBody()).isEqualTo("Bearer alice");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void readsEditDespiteUnchangedEntityTagWithinMaxAge(int maxAgeSeconds) {
        pods.maxAgeSeconds = maxAgeSeconds;
        pods.responder = arrival ->
                new Reply(arrival.isConditional() ? 304 : 200, 10, Long.toString(arrival.timeMs()), "etag", "\"same\"");

        while (pods.nowMs < 20_000) {
            Demand demand = pods.fetchDocument("alice", "/pod/doc");
            assertThat(demand.startMs - Long.parseLong(demand.getBody())).isLessThanOrEqualTo(maxAgeSeconds * 1000L);
            pods.runFor(700);
        }

        assertThat(pods.arrivals.stream().anyMatch(SimulatedPods.Arrival::isConditional))
                .isEqualTo(maxAgeSeconds > 0);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "/pod/posts/|link|''|false",
                "/pod/posts/?page=2|link|''|false",
                "/pod/posts|link|<http://www.w3.org/ns/ldp#BasicContainer>; rel=type|false",
                "/pod/doc|link|<http://www.w3.org/ns/ldp#Resource>; rel=type|true",
                "/pod/doc|last-modified|Thu, 01 Jan 1970 00:01:00 GMT|false",
                "/pod/doc|last-modified|Thu, 01 Jan 1970 00:00:59 GMT|false",
                "/pod/doc|last-modified|Thu, 01 Jan 1970 00:00:58 GMT|true"
            })
    void revalidatesNeitherContainerNorDocumentReadRightAfterItsEdit(
            String path, String fieldName, String fieldValue, boolean expectedConditional) {
        pods.responder = arrival ->
                Reply.of(200, 10, "etag", "\"same\"", "date", "Thu, 01 Jan 1970 00:01:00 GMT", fieldName, fieldValue);
        pods.fetchDocument("alice", path);
        pods.fetchDocument("alice", path);

        assertThat(pods.arrivals)
                .extracting(SimulatedPods.Arrival::isConditional)
                .containsExactly(false, expectedConditional);
    }

    @Test
    void doesNotServeRevalidatedBodyToConcurrentQueryWithMaxAgeZero() {
        pods.responder = arrival ->
                new Reply(arrival.isConditional() ? 304 : 200, 10, Long.toString(arrival.timeMs()), "etag", "\"same\"");
        pods.fetchDocument("anonymous", "/pod/doc");
        Demand revalidated =
                pods.requestDocuments("anonymous", List.of("/pod/doc")).get(0);
        pods.maxAgeSeconds = 0;

        assertThat(pods.fetchDocument("anonymous", "/pod/doc").getBody()).isNotEqualTo("0");
        assertThat(revalidated.getBody()).isEqualTo("0");
    }

    /** Executors cache a document by these two fields. */
    @Test
    void includesAgeFieldInTimesOfSharedDocument() {
        pods.responder = arrival -> Reply.of(200, 10, "cache-control", "max-age=3600", "age", "3000");
        long sentAtNanos = pods.getNanos();

        FetchResult.Fetched document = (FetchResult.Fetched) pods.fetchDocument("anonymous", "/pod/doc").result;

        assertThat(document.sentAtNanos()).isEqualTo(sentAtNanos - SECONDS.toNanos(3000));
        assertThat(document.sharedLifetimeNanos()).isEqualTo(SECONDS.toNanos(3600));
    }

    @Test
    void neverSharesCredentialedResponse() {
        pods.responder = arrival -> Reply.of(
                arrival.authorization().equals("none") ? 401 : 200,
                10,
                "cache-control",
                "public, max-age=60",
                "wac-allow",
                "public=\"read\"");
        List<Demand> concurrent = Stream.of("a", "b", "c", "d")
                .map(user -> pods.requestDocuments(user, "/pod/", 1).get(0))
                .toList();
        pods.runFor(1000);

        assertThat(concurrent)
                .extracting(Demand::getBody)
                .containsExactly("Bearer a", "Bearer b", "Bearer c", "Bearer d");
        assertThat(concurrent).allMatch(demand -> ((FetchResult.Fetched) demand.result).sharedLifetimeNanos() == 0);
        assertThat(pods.fetchDocument("anonymous", "/pod/0").result).isEqualTo(new FetchResult.Denied(401));
        assertThat(pods.fetchDocument("a", "/pod/0").getWaitMs()).isZero();
    }

    @ParameterizedTest
    @CsvSource({
        "max-age=5,0,60,4000,1",
        "max-age=5,0,60,4950,2",
        "max-age=5,2,60,4000,2",
        "max-age=60,0,3,4000,2",
        "max-age=3600,3000,60,1,2",
        "max-age=3600,'3000, 10',60,1,2",
        "max-age=3600,50,60,4000,1",
        "'max-age=60,s-maxage=1',0,60,4000,2",
        "'no-cache,max-age=60',0,60,1,2",
        "'',0,60,1,2",
        "'private,s-maxage=60',0,60,1,2",
        "'private,max-age=60,s-maxage=0',0,60,1,1",
        "'x=\"a\\\",max-age=60,b\"',0,60,1,2",
        "'x=\"a,no-store,b\",max-age=60',0,60,1,1",
        "max-age=3600,0,3600,299000,1",
        "max-age=3600,0,3600,301000,2",
        "max-age=x,0,60,1,2"
    })
    void reusesOnlyFreshResponses(
            String cacheControl, String age, int maxAgeSeconds, int pauseMs, int expectedRequestCount) {
        pods.responder = arrival -> Reply.of(200, 100, "cache-control", cacheControl, "age", age);
        pods.maxAgeSeconds = maxAgeSeconds;
        pods.fetchDocument("anonymous1", "/pod/doc");
        pods.runFor(pauseMs);
        pods.fetchDocument("anonymous2", "/pod/doc");

        assertThat(pods.arrivals).hasSize(expectedRequestCount);
    }

    @ParameterizedTest
    @CsvSource({
        "'Wed, 31 Dec 1969 23:59:00 GMT',2",
        "'Wed, 31 Dec 1969 23:59:30 GMT',1",
        "'Thu, 01 Jan 1970 01:00:00 GMT',1",
        "never,1"
    })
    void derivesAgeFromDate(String date, int expectedRequestCount) {
        pods.responder = arrival -> Reply.of(200, 100, "cache-control", "max-age=60", "date", date);
        pods.fetchDocument("anonymous1", "/pod/doc");
        pods.fetchDocument("anonymous2", "/pod/doc");

        assertThat(pods.arrivals).hasSize(expectedRequestCount);
    }

    @Test
    void fetchesPopularDocumentOncePerLifetimeOnBusyNode() {
        pods.responder = arrival -> Reply.of(200, 10, "cache-control", "max-age=3", "wac-allow", "public=\"read\"");
        while (pods.nowMs < 12_000) {
            pods.requestDocuments(
                    "other",
                    IntStream.range(0, 400)
                            .mapToObj(pod -> "/" + pods.nowMs + "-" + pod + "/doc")
                            .toList());
            pods.requestDocuments("user" + pods.nowMs, "/popular/", 1);
            pods.runFor(100);
        }

        assertThat(pods.arrivals)
                .filteredOn(arrival -> arrival.path().startsWith("/popular/") && arrival.timeMs() > 1000)
                .hasSize(3);
    }

    @Test
    void storesFirstResponseOfBackloggedPodOnBusyNode() {
        pods.responder = arrival -> Reply.of(200, 10, "cache-control", "max-age=60", "wac-allow", "public=\"read\"");
        pods.requestDocuments(
                "other",
                IntStream.range(0, 4000).mapToObj(pod -> "/" + pod + "/doc").toList());
        pods.requestDocuments("anonymous1", "/popular/", 20);
        pods.runFor(100);

        assertThat(pods.fetchDocument("anonymous2", "/popular/0").isRead()).isTrue();
        assertThat(pods.arrivals)
                .filteredOn(arrival -> arrival.path().equals("/popular/0"))
                .hasSize(1);
    }

    @Test
    void neverShedsShortQueueBehindSlowResponses() {
        pods.responder = arrival -> Reply.of(200, 2900);
        List<Demand> demands = IntStream.range(0, 10)
                .mapToObj(user -> pods.requestDocuments("user" + user, "/pod/" + user, 4))
                .flatMap(List::stream)
                .toList();
        pods.runFor(20_000);

        assertThat(demands).allMatch(Demand::isRead);
    }

    @Test
    void sharesAContextWithoutLifetimeAmongAllUsers() {
        pods.revokeUniformOrigin();
        pods.responder = arrival -> Reply.of(200, 50);
        List<Demand> demands = new ArrayList<>();

        for (int userIndex = 0; userIndex < 120; userIndex++) {
            demands.addAll(pods.requestDocuments("user" + userIndex, List.of("/pod/terms#context")));
            pods.runFor(33);
        }
        pods.runFor(2000);

        assertThat(demands)
                .allSatisfy(demand -> assertThat(demand.result)
                        .isInstanceOfSatisfying(
                                FetchResult.Fetched.class,
                                context -> assertThat(context.isAnonymousCopy()).isFalse()));
    }

    @Test
    void distinguishesWithheldRejectedAndDenied() {
        pods.responder = arrival -> Reply.of(Integer.parseInt(arrival.path().substring("/pod/".length())), 10);
        assertThat(pods.fetchDocument("alice", "/pod/401").getReason()).isEqualTo(Reason.CREDENTIAL_REJECTED);
        assertThat(pods.fetchDocument("alice", "/pod/403").result).isEqualTo(new FetchResult.Denied(403));

        pods.locator = SimulatedPods.createLocator(List.of(SimulatedPods.ORIGIN + "/*/"), List.of());

        assertThat(pods.fetchDocument("alice", "/pod/403").getReason()).isEqualTo(Reason.CREDENTIAL_WITHHELD);
        assertThat(pods.fetchDocument("alice", "/pod/404").getReason()).isEqualTo(Reason.CREDENTIAL_WITHHELD);
        assertThat(pods.fetchDocument("alice", "/pod/410").result).isEqualTo(new FetchResult.Absent(410));
        assertThat(pods.fetchDocument("anonymous", "/pod/404").result).isEqualTo(new FetchResult.Absent(404));
        assertThat(pods.fetchDocument("alice", "/pod/200").getBody()).isEqualTo("none");
    }

    @ParameterizedTest
    @CsvSource({"1,1,0,600", "1,4,0,1200", "8,4,0,1200", "1,4,2000,1200"})
    void servesUncacheablePublicCelebrityToEveryUser(int gapMs, int documentCount, int coldMs, long expectedMaxWaitMs) {
        pods.responder = arrival -> Reply.of(200, 20 + pods.random.nextInt(380));
        List<Demand> demands = new ArrayList<>();
        while (pods.nowMs < 12_000) {
            pods.permitCount = pods.nowMs < coldMs ? 0 : 10;
            demands.addAll(pods.requestDocuments("user" + pods.nowMs, "/celebrity/", documentCount));
            pods.runFor(gapMs);
        }
        assertThat(pods.scheduler.getHottestPods())
                .extracting(PodLoad::demandPerSecond)
                .containsExactly(1000 / gapMs * documentCount);
        pods.runFor(3000);

        assertThat(pods.getPeakArrivalCount("/")).isLessThanOrEqualTo(10);
        assertThat(demands.stream()
                        .filter(demand -> !demand.isRead()
                                || ((FetchResult.Fetched) demand.result).fetchedAtMillis() < demand.startMs)
                        .count())
                .isZero();
        assertThat(getMaxWaitMs(demands, 0)).isLessThan(coldMs + 2500);
        assertThat(getMaxWaitMs(demands, 5000)).isLessThan(expectedMaxWaitMs);
    }

    @Test
    void shedsSustainedExcessAtPrivateCelebrityEarlyAndFairly() {
        pods.responder = arrival -> arrival.path().endsWith("profile")
                ? Reply.of(200, 200)
                : Reply.of(arrival.authorization().equals("none") ? 401 : 200, 20 + pods.random.nextInt(380));
        List<Demand> posts = new ArrayList<>();
        List<Demand> profiles = new ArrayList<>();
        while (pods.nowMs < 30_000) {
            profiles.addAll(pods.requestDocuments("user" + pods.nowMs, List.of("/celebrity/profile")));
            posts.addAll(pods.requestDocuments("user" + pods.nowMs, "/celebrity/", 3));
            pods.runFor(8);
        }
        assertThat(pods.arrivals.size()).isGreaterThan(7 * 30);
        pods.runFor(10_000);

        assertThat(pods.getPeakArrivalCount("/")).isLessThanOrEqualTo(10);
        assertThat(profiles.stream().filter(demand -> !demand.isRead()).count()).isZero();
        List<Demand> skipped = posts.stream().filter(demand -> !demand.isRead()).toList();
        assertThat(skipped.stream().map(Demand::getReason).distinct()).containsExactly(Reason.POD_RATE_LIMIT);
        assertThat(skipped.stream().mapToLong(Demand::getWaitMs).average().orElseThrow())
                .isLessThan(300);
        assertThat(posts.stream()
                        .filter(demand -> demand.isRead() && demand.startMs > 1000)
                        .map(demand -> demand.user))
                .hasSizeGreaterThan(100)
                .doesNotHaveDuplicates();
    }

    @Test
    void letsPassingCollisionWait() {
        pods.responder = arrival -> Reply.of(arrival.authorization().equals("none") ? 401 : 200, 200);
        List<Demand> demands = new ArrayList<>();
        for (int user = 0; user < 15; user++) {
            demands.addAll(pods.requestDocuments("user" + user, "/pod/", 4));
        }
        pods.runFor(10_000);

        assertThat(demands).allMatch(Demand::isRead);
    }

    private static long getMaxWaitMs(List<Demand> demands, long minStartMs) {
        return demands.stream()
                .filter(demand -> demand.startMs >= minStartMs)
                .mapToLong(Demand::getWaitMs)
                .max()
                .orElseThrow();
    }
}
