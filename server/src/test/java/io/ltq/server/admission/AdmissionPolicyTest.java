package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionPolicyTest {
    private final AdmissionPolicy policy = new AdmissionPolicy(2, AdmissionTargets.DEFAULT);

    @Test
    void acceptsAThousandSmallQueriesASecondWhileAColdJvmSaturatesTwoCores() {
        Queue<Ticket> running = new ArrayDeque<>();
        for (int millis = 0; millis < 30_000; millis++) {
            Ticket ticket = tryAdmitQuery("anonymous");
            assertThat(ticket).as("ticket at %d ms", millis).isNotNull();
            running.add(ticket);
            if (running.size() > 250) {
                policy.recordUsage(running.element(), new QueryUsage(3, 0, 0, 0, false));
                policy.releaseTicket(running.remove(), false);
            }
            if (millis % 100 == 99) {
                policy.recordSample(new LoadSample(0.1, millis < 5_000 ? 1 : 0.6, 0.01, 0.1), List.of());
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"0.5,0,9", "0,0.95,1"})
    void refusesOnLagOrMemoryUnlessNoQueryRuns(double lagSeconds, double memoryUtilization, int sampleCount) {
        IntStream.range(0, sampleCount)
                .forEach(
                        index -> policy.recordSample(new LoadSample(0.1, 1, lagSeconds, memoryUtilization), List.of()));
        Ticket ticket = tryAdmitQuery("alice");
        assertThat(ticket).isNotNull();
        assertThat(tryAdmitQuery("bob")).isNull();
        policy.releaseTicket(ticket, false);
        assertThat(tryAdmitQuery("bob")).isNotNull();
    }

    @ParameterizedTest
    @CsvSource({"600,1,false", "3,25,true"})
    void defersABurstOfANewShallowTemplateUntilItsSizeShows(
            int pendingCount, int sampleCount, boolean expectedAllAdmitted) {
        List<Ticket> tickets = IntStream.range(0, 4)
                .mapToObj(index -> tryAdmitQuery("first-" + index))
                .toList();
        assertThat(policy.isAwaitingEstimate(createSubmission("later"))).isTrue();
        IntStream.range(0, sampleCount)
                .forEach(index -> policy.recordSample(new LoadSample(0.1, 0.1, 0, 0), List.of()));
        policy.recordUsage(tickets.get(0), new QueryUsage(1, pendingCount, 0, 0, false));
        assertThat(policy.isAwaitingEstimate(createSubmission("later"))).isFalse();
        assertThat(IntStream.range(0, 200).allMatch(index -> tryAdmitQuery("later-" + index) != null))
                .isEqualTo(expectedAllAdmitted);
    }

    @Test
    void limitsABurstOfANewTemplateWhoseFirstQueryStillComputes() {
        Ticket ticket = policy.admitQuery(createSubmission("first"));
        IntStream.range(0, 25).forEach(index -> policy.recordSample(new LoadSample(0.1, 0.5, 0, 0), List.of()));
        policy.recordUsage(ticket, new QueryUsage(8, 0, 0, 1_000_000_000, true));

        long admittedCount = countAdmittedQueries(index -> createSubmission("later-" + index));

        assertThat(admittedCount).isZero();
        policy.releaseTicket(ticket, false);
        assertThat(countAdmittedQueries(index -> createSubmission("later-" + index)))
                .isBetween(1L, 10L);
    }

    @ParameterizedTest
    @CsvSource({"1, 1000, 1000", "250, 2, 5"})
    void limitsABurstOfSmallQueriesByTheirCpuTime(long cpuMillis, long minAdmittedCount, long maxAdmittedCount) {
        Ticket ticket = policy.admitQuery(createSubmission("first"));
        policy.recordUsage(ticket, new QueryUsage(8, 0, 0, cpuMillis * 1_000_000, true));
        policy.releaseTicket(ticket, false);

        long admittedCount = countAdmittedQueries(index -> new Submission("later-" + index, 0, 8, 10_000));

        assertThat(admittedCount).isBetween(minAdmittedCount, maxAdmittedCount);
    }

    @Test
    void acceptsAKnownTemplateAtEveryStageOfABurstOfHubQueries() {
        runHomepage();
        List<Ticket> hubQueries = IntStream.range(0, 50)
                .mapToObj(index -> policy.admitQuery(new Submission("hub-" + index, 1, 50_000, 10_000)))
                .toList();

        for (int pendingCount : new int[] {600, 20_000, 50_000}) {
            hubQueries.forEach(ticket -> policy.recordUsage(ticket, new QueryUsage(0, pendingCount, 0, 0, false)));

            assertThat(policy.tryAdmitQuery(new Submission("later", 1, 50_000, 10_000)))
                    .isNull();
            assertThat(tryAdmitQuery("ordinary-" + pendingCount)).isNotNull();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsAcceptingWhileQueriesDoNotEndAlthoughNoLoadIsMeasured(boolean isKnownTemplate) {
        if (isKnownTemplate) {
            policy.releaseTicket(tryAdmitQuery("first"), false);
        }
        List<Ticket> stalled = new ArrayList<>();
        for (int step = 0; step < 1_200; step++) {
            Ticket ticket = tryAdmitQuery("user-" + step);
            if (ticket != null) {
                policy.recordUsage(ticket, new QueryUsage(100, 1, 0, 0, false));
                stalled.add(ticket);
            }
            policy.recordSample(new LoadSample(0.1, 0.1, 0, 0), List.of());
        }

        assertThat(stalled).hasSizeBetween(100, 150);
        assertThat(policy.hasRoomForTakeover()).isEqualTo(!isKnownTemplate);
        stalled.stream().skip(1).forEach(ticket -> policy.releaseTicket(ticket, false));
        policy.recordSample(new LoadSample(0.1, 0.1, 0, 0), List.of());
        assertThat(tryAdmitQuery("later")).isNotNull();
    }

    @Test
    void boundsSimultaneousTakeoversAndPrefersThemToNewQueries() {
        runHomepage();
        List<Ticket> resumed = new ArrayList<>();

        while (policy.hasRoomForTakeover() && resumed.size() < 100) {
            resumed.add(policy.admitResumedQuery(createSubmission("user-" + resumed.size())));
        }

        assertThat(resumed).hasSizeBetween(15, 20);
        policy.releaseTicket(resumed.get(0), true);
        assertThat(policy.hasRoomForTakeover()).isTrue();
        assertThat(tryAdmitQuery("later")).isNull();
    }

    @ParameterizedTest
    @CsvSource({"1, 0", "0.3, 0.05"})
    void doesNotTakeAStarvedQueryForASmallOne(double utilization, double delaySeconds) {
        Ticket ticket = tryAdmitQuery("first");
        IntStream.range(0, 3).forEach(index -> tryAdmitQuery("user-" + index));

        for (int step = 0; step < 50; step++) {
            policy.recordSample(new LoadSample(0.1, utilization, delaySeconds, 0), List.of());
            policy.recordUsage(ticket, new QueryUsage(1, 3, 0, 0, false));
        }

        assertThat(policy.isAwaitingEstimate(createSubmission("later"))).isTrue();
    }

    @Test
    void limitsABurstAsSoonAsAStarvedQueryIsComputeBound() {
        Ticket ticket = tryAdmitQuery("first");
        for (int step = 0; step < 50; step++) {
            policy.recordSample(new LoadSample(0.1, 1, 0.05, 0), List.of());
            policy.recordUsage(ticket, new QueryUsage(1, 3, 0, 0, false));
        }

        policy.recordUsage(ticket, new QueryUsage(4, 0, 0, 5_000_000, true));

        assertThat(countAdmittedQueries(index -> createSubmission("later-" + index)))
                .isBetween(1L, 5L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1000})
    void refusesABurstOfNewDeepTemplatesWithoutWaitingAndStillAcceptsAKnownOne(int templateCount) {
        runHomepage();
        List<Ticket> tickets = new ArrayList<>();

        for (int index = 0; index < 1000; index++) {
            Submission submission = new Submission("user-" + index, 1 + index % templateCount, 50_000, 10_000);
            policy.addTemplate(submission, new QueryTemplate(1, QueryTemplate.MAX_LINK_DEPTH));
            assertThat(policy.isAwaitingEstimate(submission)).isFalse();
            Optional.ofNullable(policy.tryAdmitQuery(submission)).ifPresent(tickets::add);
        }
        tickets.forEach(ticket -> policy.recordUsage(ticket, new QueryUsage(0, 9_000, 0, 0, false)));

        assertThat(tickets).hasSizeBetween(10, 50);
        assertThat(tickets).filteredOn(ticket -> !ticket.isThrottled(9_000)).hasSizeBetween(1, 2);
        assertThat(tryAdmitQuery("ordinary")).isNotNull();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "200000, true"})
    void throttlesABurstOfANewTemplateUntilItProvesOrdinary(int skippedCount, boolean expectedThrottled) {
        List<Ticket> tickets = IntStream.range(0, 3)
                .mapToObj(index -> tryAdmitQuery("user-" + index))
                .toList();
        Ticket last = tickets.get(2);
        assertThat(last.isThrottled(100)).isFalse();
        assertThat(last.isThrottled(1_000)).isTrue();

        for (Ticket ticket : tickets.subList(0, 2)) {
            policy.recordUsage(ticket, new QueryUsage(9_000, 0, skippedCount, 0, false));
            policy.releaseTicket(ticket, false);
            policy.recordUsage(last, new QueryUsage(100, 900, 0, 0, false));

            assertThat(last.isThrottled(1_000)).isEqualTo(expectedThrottled);
        }
    }

    @Test
    void reservesAFifthOfTheRateLimitFromThrottledQueries() {
        assertThat(policy.getSpareRate()).isEqualTo(0.8 * policy.getRateLimit());
    }

    @Test
    void admitsComputationAtTheRateOfTheQueryLoopAndStillAcceptsOtherQueries() {
        policy.admitQuery(new Submission("reader", 1, 50_000, 100_000));
        int admittedCount = 0;

        for (int step = 0; step < 200; step++) {
            for (; policy.hasRoom(createSubmission("user-" + admittedCount)); admittedCount++) {
                runQuery("user-" + admittedCount, new QueryUsage(8, 0, 0, 100_000_000, true));
            }
            assertThat(policy.hasRoom(new Submission("other", 2, 50_000, 10_000)))
                    .isTrue();
            policy.recordSample(new LoadSample(0.1, 0.45, 0.002, 0), List.of());
        }

        assertThat(admittedCount).as("queries of 0.1 s in 20 s").isBetween(175, 190);
    }

    @ParameterizedTest
    @CsvSource({"50, false", "5, true"})
    void refusesComputationWhileQueriesWaitForTheLoop(long cpuMillis, boolean expectedRoom) {
        runQuery("first", new QueryUsage(8, 0, 0, 20_000_000, true));

        for (String user : List.of("alice", "bob")) {
            policy.recordUsage(tryAdmitQuery(user), new QueryUsage(8, 0, 0, cpuMillis * 1_000_000, true));
        }
        policy.recordSample(new LoadSample(0.1, 0.5, 0.002, 0), List.of());

        assertThat(policy.hasRoom(createSubmission("carol"))).isEqualTo(expectedRoom);
    }

    @Test
    void raisesAnEstimateOnlyForTheUserWithExpensiveQueries() {
        QueryTemplate template = new QueryTemplate(1, 1);
        QueryUsage ordinary = new QueryUsage(300, 0, 0, 0, false);
        QueryUsage expensive = new QueryUsage(50_000, 0, 200_000, 5_000_000_000L, true);
        template.recordStoppedQuery(createSubmission("greedy"), expensive, false);
        assertThat(template.predictCost(createSubmission("alice"))).isEqualTo(QueryTemplate.LARGE_COST);
        template.recordStoppedQuery(createSubmission("alice"), ordinary, false);

        IntStream.range(0, 100)
                .forEach(index -> template.recordStoppedQuery(createSubmission("greedy"), expensive, false));

        assertThat(template.predictCost(createSubmission("bob"))).isEqualTo(ordinary.getCost());
        assertThat(template.predictCost(createSubmission("greedy"))).isEqualTo(expensive.getCost());
    }

    @Test
    void doesNotLowerAnEstimateForATruncatedQuery() {
        QueryTemplate template = new QueryTemplate(1, 1);
        template.recordStoppedQuery(createSubmission("alice"), new QueryUsage(9_000, 0, 0, 0, false), false);
        template.recordStoppedQuery(createSubmission("bob"), new QueryUsage(100, 0, 0, 0, false), true);

        assertThat(template.predictCost(createSubmission("carol")).getWork())
                .isEqualTo(9_000 + QueryCost.OVERHEAD_WORK);
    }

    @Test
    void ignoresConstantsButNotStructureInATemplate() {
        int hash = computeHash("SELECT * { <https://a.example/> :p ?x FILTER(?x < 12 || ?x = 'Oslo') }");
        assertThat(computeHash("SELECT * { <https://b.example/me> :p ?x FILTER(?x < 7 || ?x = 'Rome') }"))
                .isEqualTo(hash);
        assertThat(computeHash("SELECT * { <https://a.example/> :p ?x FILTER(?x < 12 || ?x = 'Oslo') ?x :q ?y }"))
                .isNotEqualTo(hash);
    }

    private long countAdmittedQueries(IntFunction<Submission> submissions) {
        return IntStream.range(0, 1000)
                .filter(index -> policy.tryAdmitQuery(submissions.apply(index)) != null)
                .count();
    }

    private void runHomepage() {
        runQuery("first", new QueryUsage(9_000, 0, 0, 0, false));
    }

    private void runQuery(String user, QueryUsage usage) {
        Ticket ticket = tryAdmitQuery(user);
        policy.recordUsage(ticket, usage);
        policy.releaseTicket(ticket, false);
    }

    private Ticket tryAdmitQuery(String user) {
        return policy.tryAdmitQuery(createSubmission(user));
    }

    private static Submission createSubmission(String user) {
        return new Submission(user, 0, QueryRequest.DEFAULT_MAX_DOCUMENTS, 10_000);
    }

    private static int computeHash(String query) {
        return QueryTemplate.computeHash(QueryRequest.newBuilder(query).build());
    }
}
