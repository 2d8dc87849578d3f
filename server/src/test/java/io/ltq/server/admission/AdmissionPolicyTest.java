package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.QueryRequest;
import io.ltq.server.admission.SimulatedCluster.Client;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionPolicyTest {
    private final AdmissionPolicy policy = new AdmissionPolicy(2, 0.9);

    @ParameterizedTest
    @ValueSource(ints = {25, 50, 100})
    void refusesAtMostOneInAThousandAtThreeQuartersOfCapacity(int microsPerDocument) {
        Client client = new Client(null, 0.75);
        new SimulatedCluster(6, microsPerDocument).runClients(600, client);
        assertThat(client.getBusyShare()).isLessThanOrEqualTo(0.001);
    }

    @ParameterizedTest
    @CsvSource({"25,2", "50,2", "50,10", "200,10"})
    void acceptsTheTargetShareOfCapacityUnderOverload(int microsPerDocument, int load) {
        SimulatedCluster cluster = new SimulatedCluster(3, microsPerDocument);
        Client client = new Client(null, load);
        cluster.runClients(300, client);
        assertThat(client.getAcceptedLoad()).isBetween(0.75, 0.85);
    }

    @Test
    void clearsTheQueueThatTheOnsetOfOverloadLeaves() {
        SimulatedCluster cluster = new SimulatedCluster(6, 50);
        cluster.runClients(30, new Client(null, 10));
        assertThat(cluster.getMedianDelaySeconds()).isLessThan(0.75);
    }

    @Test
    void limitsASimultaneousBurstToAFewSecondsOfWork() {
        SimulatedCluster cluster = new SimulatedCluster(1, 50);
        cluster.runClients(60);
        Client client = new Client(null, 0);
        IntStream.range(0, 500).forEach(index -> cluster.submitQuery(client));
        assertThat(client.acceptedCount * SimulatedCluster.MEAN_DOCUMENT_COUNT / 80_000.0)
                .isBetween(1.5, 3.0);
    }

    @Test
    void givesAGreedyUserOnlyTheRemainingCapacity() {
        Client greedy = new Client("greedy", 10);
        Client others = new Client(null, 0.4);
        new SimulatedCluster(3, 50).runClients(300, greedy, others);
        assertThat(others.getBusyShare()).isLessThan(0.01);
        assertThat(greedy.getAcceptedLoad()).isBetween(0.4, 0.6);
    }

    @Test
    void acceptsAThousandSmallQueriesASecondWhileAColdJvmSaturatesTwoCores() {
        Queue<AdmissionPolicy.Ticket> running = new ArrayDeque<>();
        for (int millis = 0; millis < 30_000; millis++) {
            AdmissionPolicy.Ticket ticket = tryAdmitQuery("anonymous");
            assertThat(ticket).as("ticket at %d ms", millis).isNotNull();
            running.add(ticket);
            if (running.size() > 250) {
                policy.recordProgress(running.element(), 3, 0);
                policy.releaseTicket(running.remove(), false);
            }
            if (millis % 100 == 99) {
                policy.recordSample(new LoadSample(0.1, millis < 5_000 ? 1 : 0.6, 0.01, 0.1));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"0.5,0", "0,0.95"})
    void refusesOnLagOrMemoryUnlessNoQueryRuns(double lagSeconds, double memoryUtilization) {
        policy.recordSample(new LoadSample(0.1, 1, lagSeconds, memoryUtilization));
        AdmissionPolicy.Ticket ticket = tryAdmitQuery("alice");
        assertThat(ticket).isNotNull();
        assertThat(tryAdmitQuery("bob")).isNull();
        policy.releaseTicket(ticket, false);
        assertThat(tryAdmitQuery("bob")).isNotNull();
    }

    @ParameterizedTest
    @CsvSource({"600,1,false", "3,25,true"})
    void defersABurstOfANewTemplateUntilItsSizeShows(int pendingCount, int sampleCount, boolean expectedAllAdmitted) {
        List<AdmissionPolicy.Ticket> tickets = IntStream.range(0, 4)
                .mapToObj(index -> tryAdmitQuery("first-" + index))
                .toList();
        assertThat(policy.isAwaitingEstimate(0)).isTrue();
        IntStream.range(0, sampleCount).forEach(index -> policy.recordSample(new LoadSample(0.1, 0.1, 0, 0)));
        policy.recordProgress(tickets.get(0), 1, pendingCount);
        assertThat(policy.isAwaitingEstimate(0)).isFalse();
        assertThat(IntStream.range(0, 200).allMatch(index -> tryAdmitQuery("later-" + index) != null))
                .isEqualTo(expectedAllAdmitted);
    }

    @ParameterizedTest
    @CsvSource({"1, 1000, 1000", "250, 10, 25"})
    void limitsABurstOfSmallQueriesByTheirCpuTime(long cpuMillis, long minAdmittedCount, long maxAdmittedCount) {
        AdmissionPolicy.Ticket ticket = policy.admitQuery("first", 0, QueryRequest.DEFAULT_MAX_DOCUMENTS);
        policy.recordProgress(ticket, 8, 0);
        policy.recordCpuTime(ticket, cpuMillis * 1_000_000);
        policy.releaseTicket(ticket, false);

        long admittedCount = IntStream.range(0, 1000)
                .filter(index -> policy.tryAdmitQuery("later-" + index, 0, 8) != null)
                .count();

        assertThat(admittedCount).isBetween(minAdmittedCount, maxAdmittedCount);
    }

    @Test
    void doesNotLowerAnEstimateForATruncatedQuery() {
        QueryTemplate template = new QueryTemplate();
        template.recordStoppedQuery(9_000, 0, false);
        template.recordStoppedQuery(100, 0, true);
        assertThat(template.getExpectedDocumentCount()).isEqualTo(9_000);
    }

    @Test
    void ignoresConstantsButNotStructureInATemplate() {
        int hash = computeHash("SELECT * { <https://a.example/> :p ?x FILTER(?x < 12 || ?x = 'Oslo') }");
        assertThat(computeHash("SELECT * { <https://b.example/me> :p ?x FILTER(?x < 7 || ?x = 'Rome') }"))
                .isEqualTo(hash);
        assertThat(computeHash("SELECT * { <https://a.example/> :p ?x FILTER(?x < 12 || ?x = 'Oslo') ?x :q ?y }"))
                .isNotEqualTo(hash);
    }

    private AdmissionPolicy.Ticket tryAdmitQuery(String user) {
        return policy.tryAdmitQuery(user, 0, QueryRequest.DEFAULT_MAX_DOCUMENTS);
    }

    private static int computeHash(String query) {
        return QueryTemplate.computeHash(QueryRequest.newBuilder(query).build());
    }
}
