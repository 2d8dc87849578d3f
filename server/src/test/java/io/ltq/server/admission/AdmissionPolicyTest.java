package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.ltq.api.QueryRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionPolicyTest {
    private final AdmissionPolicy policy = new AdmissionPolicy(2, 1, 1);

    @Test
    void acceptsAThousandSmallQueriesASecondWhileAColdJvmSaturatesTwoCores() {
        Queue<Ticket> running = new ArrayDeque<>();
        for (int millis = 0; millis < 30_000; millis++) {
            Ticket ticket = tryAdmitQuery("anonymous");
            assertThat(ticket).as("ticket at %d ms", millis).isNotNull();
            running.add(ticket);
            if (running.size() > 250) {
                policy.recordUsage(running.element(), new QueryUsage(3, 0, 0, 0));
                policy.releaseTicket(running.remove(), false);
            }
            if (millis % 100 == 99) {
                recordSample(millis < 5_000 ? 1 : 0.6, 0.01, 0.1);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"0.5,0,9", "0,0.95,1"})
    void refusesOnLagOrMemoryUnlessNoQueryRuns(double lagSeconds, double memoryUtilization, int sampleCount) {
        IntStream.range(0, sampleCount).forEach(index -> recordSample(1, lagSeconds, memoryUtilization));
        Ticket ticket = tryAdmitQuery("alice");
        assertThat(ticket).isNotNull();
        assertThat(tryAdmitQuery("bob")).isNull();
        policy.releaseTicket(ticket, false);
        assertThat(tryAdmitQuery("bob")).isNotNull();
    }

    @Test
    void keepsWindowWhileMemoryCausesRefusals() {
        float initialSize = policy.createReport().windowSize();
        IntStream.range(0, 10_000).forEach(index -> recordSample(0.1, 0, 0.6));
        assertThat(policy.createReport().windowSize()).isCloseTo(initialSize, withinPercentage(5));
    }

    @Test
    void boundsWindowThatPeerReports() {
        float initialSize = policy.createReport().windowSize();
        LoadReport report = new LoadReport(0, 0, 0, 0, Float.MAX_VALUE, 1, LoadReport.Load.NONE, LoadReport.Load.NONE);
        IntStream.range(0, 1_000)
                .forEach(index -> policy.recordSample(new LoadSample(0.1, 0.1, 0, 0, 0, 0, false, 0), List.of(report)));
        assertThat(policy.createReport().windowSize()).isLessThan(100 * initialSize);
    }

    @Test
    void reportsValidLoadAfterEmptyInterval() {
        policy.recordSample(new LoadSample(0, Double.NaN, 0, 0, 0, 0, false, 0), List.of());
        recordSample(0.1, 0, 0);
        assertThat(LoadReport.decodeBytes(policy.createReport().encodeBytes())).isNotNull();
    }

    @Test
    void refusesOnlyUserWithMuchRunningWhileBodiesWaitForBuffers() {
        Ticket measured = policy.admitQuery(createSubmission("alice"));
        policy.recordUsage(measured, new QueryUsage(420, 0, 0, 0));
        policy.releaseTicket(measured, false);
        IntStream.range(0, 5).forEach(index -> policy.admitQuery(createSubmission("alice")));
        assertThat(hasRoom(createSubmission("alice"))).isTrue();

        policy.recordSample(new LoadSample(0.1, 0.5, 0, 0, 0, 0, true, 0), List.of());

        assertThat(policy.findRefusal(createSubmission("alice"))).isEqualTo(Refusal.NO_SPARE_CAPACITY);
        assertThat(hasRoom(createSubmission("bob"))).isTrue();
        recordSample(0.5, 0, 0);
        assertThat(hasRoom(createSubmission("alice"))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"600,1,false", "3,25,true"})
    void defersABurstOfANewShallowTemplateUntilItsSizeShows(
            int pendingCount, int sampleCount, boolean expectedAllAdmitted) {
        List<Ticket> tickets = IntStream.range(0, 4)
                .mapToObj(index -> tryAdmitQuery("first-" + index))
                .toList();
        assertThat(policy.isAwaitingEstimate(createSubmission("later"))).isTrue();
        IntStream.range(0, sampleCount).forEach(index -> recordSample(0.1, 0, 0));
        policy.recordUsage(tickets.get(0), new QueryUsage(1, pendingCount, 0, 0));
        assertThat(policy.isAwaitingEstimate(createSubmission("later"))).isFalse();
        assertThat(IntStream.range(0, 200).allMatch(index -> tryAdmitQuery("later-" + index) != null))
                .isEqualTo(expectedAllAdmitted);
    }

    @Test
    void admitsFewComputationsOfUnknownCost() {
        policy.recordUsage(policy.admitQuery(createSubmission("first")), new QueryUsage(1, 0, 0, 0.02));

        assertThat(countAdmittedQueries(index -> createSubmission("later-" + index)))
                .isOne();
    }

    @Test
    void boundsRunningComputationsWhoseCostIsUnderestimated() {
        Ticket measured = policy.admitQuery(createSubmission("measured"));
        policy.recordUsage(measured, new QueryUsage(1, 0, 0, 0.1));
        policy.releaseTicket(measured, false);
        List<Ticket> running = new ArrayList<>(List.of(policy.admitQuery(createSubmission("first"))));
        for (int step = 0; step < 50; step++) {
            double shareSeconds = 0.1 / running.size();
            running.forEach(ticket -> policy.recordUsage(
                    ticket, new QueryUsage(1, 0, 0, ticket.usage.computationSeconds() + shareSeconds)));
            recordSample(0.5, 0, 0);
            for (Ticket ticket; (ticket = tryAdmitQuery("user-" + running.size())) != null; ) {
                running.add(ticket);
            }
        }

        assertThat(running).hasSizeLessThan(10);
    }

    @Test
    void awaitsEstimateWithTwoUnobservedQueriesPerLoop() {
        tryAdmitQuery("alice");
        assertThat(policy.isAwaitingEstimate(createSubmission("later"))).isFalse();
        tryAdmitQuery("bob");
        assertThat(policy.isAwaitingEstimate(createSubmission("later"))).isTrue();
    }

    @Test
    void admitsOneQueryPerCoreEveryTwoSecondsWhileNoPodResponds() {
        List<Ticket> running = new ArrayList<>();

        runBurst(running, 90, new QueryUsage(0, 1, 0, 0));

        assertThat(running).as("the queries of two cores in 9 s").hasSize(10);
    }

    @Test
    void observesNewTemplateFromItsFirstDocument() {
        List<Ticket> running = new ArrayList<>();
        runBurst(running, 25, new QueryUsage(0, 1, 0, 0));

        runBurst(running, 19, new QueryUsage(1, 1, 0, 0));
        assertThat(running).hasSize(6);

        runBurst(running, 4, new QueryUsage(1, 1, 0, 0));
        assertThat(running).hasSizeGreaterThan(20);
    }

    @Test
    void admitsComputationOfUnknownCostBesideQueriesThatWaitForPods() {
        for (String user : List.of("alice", "bob")) {
            policy.recordUsage(tryAdmitQuery(user), new QueryUsage(1, 1, 0, 0.02));
        }
        recordSample(0.1, 0, 0);
        assertThat(hasRoom(createSubmission("carol"))).isFalse();

        IntStream.range(0, 25).forEach(index -> recordSample(0.1, 0, 0));

        assertThat(hasRoom(createSubmission("carol"))).isTrue();
    }

    @Test
    void chargesWholeExpectedComputationUntilQueryEnds() {
        runQuery("alice", new QueryUsage(8, 0, 0, 5));
        runQuery("bob", new QueryUsage(8, 0, 0, 5));
        policy.admitQuery(new Submission("reader", 1, 50_000, 100_000));
        Ticket ticket = tryAdmitQuery("carol");

        IntStream.range(0, 30).forEach(index -> recordSample(0.1, 0, 0));
        assertThat(policy.findRefusal(createSubmission("dave"))).isEqualTo(Refusal.COMPUTATION);

        policy.releaseTicket(ticket, true);
        IntStream.range(0, 5).forEach(index -> recordSample(0.1, 0, 0));
        assertThat(hasRoom(createSubmission("dave"))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"0,", "1, COMPUTATION"})
    void refusesComputationWhileComputingQueriesWaitForParsers(double waitingCount, Refusal expectedRefusal) {
        runQuery("first", new QueryUsage(8, 0, 0, 0.02));
        for (String user : List.of("alice", "bob")) {
            policy.recordUsage(tryAdmitQuery(user), new QueryUsage(8, 0, 0, 0.01));
        }

        policy.recordSample(new LoadSample(0.1, 0.5, 0, 0, 0, 0, false, waitingCount), List.of());

        assertThat(policy.findRefusal(createSubmission("carol"))).isEqualTo(expectedRefusal);
    }

    @ParameterizedTest
    @CsvSource({"3,", "4, COMPUTATION"})
    void refusesNewTemplateButNotKnownOneWhileManyQueriesCompute(int computingCount, Refusal expectedRefusal) {
        runQuery("first", new QueryUsage(8, 0, 0, 0));
        for (int index = 1; index <= computingCount; index++) {
            policy.recordUsage(
                    tryAdmitQuery(new Submission("user-" + index, index, 50_000, 10_000)),
                    new QueryUsage(1, 0, 0, 0.025));
        }

        recordSample(0.5, 0, 0);

        assertThat(policy.findRefusal(new Submission("later", 100, 50_000, 10_000)))
                .isEqualTo(expectedRefusal);
        assertThat(hasRoom(createSubmission("later"))).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"bob,carol,COMPUTATION", "alice,alice,COMPUTATION", "alice,carol,"})
    void refusesCheapTemplateWhileItsQueriesCompute(String secondUser, String laterUser, Refusal expectedRefusal) {
        runQuery("first", new QueryUsage(1, 0, 0, 0));
        for (String user : List.of("alice", secondUser)) {
            policy.recordUsage(tryAdmitQuery(user), new QueryUsage(1, 0, 0, 0.04));
        }

        recordSample(0.5, 0, 0);

        assertThat(policy.findRefusal(createSubmission(laterUser))).isEqualTo(expectedRefusal);
    }

    @Test
    void limitsABurstOfANewTemplateWhoseFirstQueryStillComputes() {
        Ticket ticket = policy.admitQuery(createSubmission("first"));
        IntStream.range(0, 25).forEach(index -> recordSample(0.5, 0, 0));
        policy.recordUsage(ticket, new QueryUsage(8, 0, 0, 1));

        long admittedCount = countAdmittedQueries(index -> createSubmission("later-" + index));

        assertThat(admittedCount).isZero();
        policy.releaseTicket(ticket, false);
        assertThat(countAdmittedQueries(index -> createSubmission("later-" + index)))
                .isBetween(1L, 10L);
    }

    @ParameterizedTest
    @CsvSource({"1, 1000, 1000", "250, 2, 5"})
    void limitsABurstOfSmallQueriesByTheirCpuTime(int cpuMillis, long minAdmittedCount, long maxAdmittedCount) {
        Ticket ticket = policy.admitQuery(createSubmission("first"));
        policy.recordUsage(ticket, new QueryUsage(8, 0, 0, cpuMillis / 1e3));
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
            hubQueries.forEach(ticket -> policy.recordUsage(ticket, new QueryUsage(0, pendingCount, 0, 0)));

            assertThat(tryAdmitQuery(new Submission("later", 1, 50_000, 10_000)))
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
                policy.recordUsage(ticket, new QueryUsage(100, 1, 0, 0));
                stalled.add(ticket);
            }
            recordSample(0.1, 0, 0);
        }

        assertThat(stalled).hasSizeBetween(100, 150);
        assertThat(policy.hasRoomForTakeover()).isEqualTo(!isKnownTemplate);
        stalled.stream().skip(1).forEach(ticket -> policy.releaseTicket(ticket, false));
        recordSample(0.1, 0, 0);
        assertThat(tryAdmitQuery("later")).isNotNull();
    }

    @Test
    void boundsSimultaneousTakeoversAndPrefersThemToNewQueries() {
        runHomepage();
        List<Ticket> resumed = new ArrayList<>();

        while (policy.hasRoomForTakeover() && resumed.size() < 100) {
            resumed.add(policy.admitQuery(createSubmission("user-" + resumed.size())));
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
            recordSample(utilization, delaySeconds, 0);
            policy.recordUsage(ticket, new QueryUsage(1, 3, 0, 0));
        }

        assertThat(policy.isAwaitingEstimate(createSubmission("later"))).isTrue();
    }

    @Test
    void limitsABurstAsSoonAsAStarvedQueryIsComputeBound() {
        Ticket ticket = tryAdmitQuery("first");
        for (int step = 0; step < 50; step++) {
            recordSample(1, 0.05, 0);
            policy.recordUsage(ticket, new QueryUsage(1, 3, 0, 0));
        }

        policy.recordUsage(ticket, new QueryUsage(4, 0, 0, 0.005));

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
            Optional.ofNullable(tryAdmitQuery(submission)).ifPresent(tickets::add);
        }
        tickets.forEach(ticket -> policy.recordUsage(ticket, new QueryUsage(0, 9_000, 0, 0)));

        assertThat(tickets).hasSizeBetween(2, 4);
        assertThat(tickets)
                .noneMatch(ticket -> ticket.isThrottled(9_000))
                .allMatch(ticket -> ticket.isThrottled(Ticket.MAX_ORDINARY_WORK + 1));
        assertThat(tryAdmitQuery("ordinary")).isNotNull();
    }

    @ParameterizedTest
    @CsvSource({"0, false", "200000, true"})
    void throttlesATemplateFromItsFanOutOnceItProvesVeryLarge(int skippedCount, boolean expectedThrottled) {
        Ticket last = tryAdmitQuery("last");
        runQuery("alice", new QueryUsage(9_000, 0, skippedCount, 0));
        runQuery("bob", new QueryUsage(9_000, 0, skippedCount, 0));

        policy.recordUsage(last, new QueryUsage(100, 900, 0, 0));

        assertThat(last.isThrottled(100)).isFalse();
        assertThat(last.isThrottled(1_000)).isEqualTo(expectedThrottled);
        assertThat(last.isThrottled(30_000)).isTrue();
    }

    @Test
    void lendsUnusedRateOfPeersToVeryLargeQueriesOnlyWithoutForegroundWork() {
        LoadSample sample = new LoadSample(0.1, 0.1, 0, 0, 0, 0, false, 0);
        AdmissionPolicy peer = new AdmissionPolicy(2, 1, 1);
        policy.recordSample(sample, List.of(peer.createReport()));
        assertThat(policy.getSpareRate()).isGreaterThan(1.99 * policy.getWindowRate());

        peer.admitQuery(createSubmission("alice"));
        policy.recordSample(sample, List.of(peer.createReport()));

        assertThat(policy.getSpareRate()).isEqualTo(policy.getWindowRate());
    }

    @Test
    void slowsVeryLargeQueriesToATenthOfTheRateWhileOtherWorkWaits() {
        assertThat(policy.getSpareRate()).isEqualTo(policy.getWindowRate());

        recordSample(0.5, 2 * WorkWindow.TARGET_DELAY_SECONDS, 0);

        assertThat(policy.getSpareRate()).isEqualTo(0.1 * policy.getWindowRate());
    }

    @ParameterizedTest
    @CsvSource({"5, NODE_OVERLOADED", "20,"})
    void ignoresOverdueQueriesThatWaitForOneProvider(int poolDelayedQueryCount, Refusal expectedRefusal) {
        runQuery("first", QueryUsage.NONE);
        IntStream.range(0, 20).forEach(index -> tryAdmitQuery("user-" + index));

        policy.recordSample(new LoadSample(20, 0.1, 0, 0, 0, poolDelayedQueryCount, false, 0), List.of());

        assertThat(policy.findGeneralRefusal(false)).isEqualTo(expectedRefusal);
    }

    @ParameterizedTest
    @CsvSource({"17, 1000,", "20, 1000, NODE_OVERLOADED", "20, 20, NODE_OVERLOADED"})
    void excusesTheDelayOfOneFailoverHoweverOftenAPeerIsLost(
            int seconds, int lossIntervalSteps, Refusal expectedRefusal) {
        runQuery("first", QueryUsage.NONE);
        IntStream.range(0, 20).forEach(index -> tryAdmitQuery("user-" + index));
        LoadSample sample = new LoadSample(0.1, 0.1, 0, 0, 0, 0, false, 0);

        for (int step = 0; step < 10 * seconds; step++) {
            policy.recordSample(sample, step % lossIntervalSteps == 0 ? List.of(policy.createReport()) : List.of());
        }

        assertThat(policy.findGeneralRefusal(false)).isEqualTo(expectedRefusal);
        assertThat(policy.hasRoomForTakeover()).isEqualTo(expectedRefusal == null);
    }

    @Test
    void shrinksTheWindowAboveTheTargetUtilization() {
        AdmissionPolicy limited = new AdmissionPolicy(2, 1, 0.25);
        double initialRate = limited.getWindowRate();

        IntStream.range(0, 100)
                .forEach(index -> limited.recordSample(new LoadSample(0.1, 0.5, 0, 0, 0, 0, false, 0), List.of()));

        assertThat(limited.getWindowRate()).isLessThan(initialRate / 2);
    }

    @Test
    void admitsComputationAtTheRateOfTheQueryLoopAndStillAcceptsOtherQueries() {
        policy.admitQuery(new Submission("reader", 1, 50_000, 100_000));
        int admittedCount = 0;

        for (int step = 0; step < 200; step++) {
            for (; hasRoom(createSubmission("user-" + admittedCount)); admittedCount++) {
                runQuery("user-" + admittedCount, new QueryUsage(8, 0, 0, 0.1));
            }
            assertThat(hasRoom(new Submission("other", 2, 50_000, 10_000))).isTrue();
            recordSample(0.45, 0.002, 0);
        }

        assertThat(admittedCount).as("queries of 0.1 s in 20 s").isBetween(175, 190);
    }

    @ParameterizedTest
    @CsvSource({"250, false", "50, false", "5, true"})
    void refusesComputationWhileRunningQueriesExceedTheirEstimates(int cpuMillis, boolean expectedRoom) {
        runQuery("first", new QueryUsage(8, 0, 0, 0.02));

        for (String user : List.of("alice", "bob")) {
            policy.recordUsage(tryAdmitQuery(user), new QueryUsage(8, 0, 0, cpuMillis / 1e3));
        }
        recordSample(0.5, 0.002, 0);

        assertThat(hasRoom(createSubmission("carol"))).isEqualTo(expectedRoom);
    }

    @Test
    void raisesAnEstimateOnlyForTheUserWithExpensiveQueries() {
        QueryTemplate template = new QueryTemplate(1, 1);
        QueryUsage ordinary = new QueryUsage(300, 0, 0, 0);
        QueryUsage expensive = new QueryUsage(50_000, 0, 200_000, 5);
        template.recordStoppedQuery("greedy", expensive, false);
        assertThat(template.predictCost("alice")).isEqualTo(QueryTemplate.LARGE_COST);
        template.recordStoppedQuery("alice", ordinary, false);

        IntStream.range(0, 100).forEach(index -> template.recordStoppedQuery("greedy", expensive, false));

        assertThat(template.predictCost("bob")).isEqualTo(new QueryTemplate.Cost(ordinary.getDoneWork(), 0));
        assertThat(template.predictCost("greedy")).isEqualTo(new QueryTemplate.Cost(expensive.getDoneWork(), 5));
    }

    @Test
    void doesNotLowerAnEstimateForATruncatedQuery() {
        QueryTemplate template = new QueryTemplate(1, 1);
        template.recordStoppedQuery("alice", new QueryUsage(9_000, 0, 0, 0), false);
        template.recordStoppedQuery("bob", new QueryUsage(100, 0, 0, 0), true);

        assertThat(template.predictCost("carol").work()).isEqualTo(9_000 + QueryUsage.OVERHEAD_WORK);
    }

    @Test
    void keepsATemplateUnknownWhileItOnlyLooksForAPeer() {
        Submission submission = createSubmission("alice");

        policy.selectPeer(submission, List.of(policy.createReport()), report -> report, new SplittableRandom(1));

        assertThat(policy.containsTemplate(submission)).isFalse();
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
                .filter(index -> tryAdmitQuery(submissions.apply(index)) != null)
                .count();
    }

    /** Offers 10 queries in each of {@code sampleCount} intervals, and reports {@code usage} for all that run. */
    private void runBurst(List<Ticket> running, int sampleCount, QueryUsage usage) {
        for (int step = 0; step < sampleCount; step++) {
            for (int index = 0; index < 10; index++) {
                Submission submission = createSubmission("user-" + running.size());
                if (!policy.isAwaitingEstimate(submission) && hasRoom(submission)) {
                    running.add(policy.admitQuery(submission));
                }
            }
            running.forEach(ticket -> policy.recordUsage(ticket, usage));
            recordSample(0.1, 0, 0);
        }
    }

    private void runHomepage() {
        runQuery("first", new QueryUsage(9_000, 0, 0, 0));
    }

    private void runQuery(String user, QueryUsage usage) {
        Ticket ticket = tryAdmitQuery(user);
        policy.recordUsage(ticket, usage);
        policy.releaseTicket(ticket, false);
    }

    private Ticket tryAdmitQuery(String user) {
        return tryAdmitQuery(createSubmission(user));
    }

    private Ticket tryAdmitQuery(Submission submission) {
        return hasRoom(submission) ? policy.admitQuery(submission) : null;
    }

    private boolean hasRoom(Submission submission) {
        return policy.findRefusal(submission) == null;
    }

    private void recordSample(double utilization, double delaySeconds, double memoryUtilization) {
        policy.recordSample(
                new LoadSample(0.1, utilization, delaySeconds, delaySeconds, memoryUtilization, 0, false, 0),
                List.of());
    }

    private static Submission createSubmission(String user) {
        return new Submission(user, 0, QueryRequest.DEFAULT_MAX_DOCUMENTS, 10_000);
    }

    private static int computeHash(String query) {
        return QueryTemplate.computeHash(QueryRequest.newBuilder(query).build());
    }
}
