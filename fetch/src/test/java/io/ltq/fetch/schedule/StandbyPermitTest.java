package io.ltq.fetch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.api.Reason;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.fetch.schedule.SimulatedPods.Demand;
import io.ltq.fetch.schedule.SimulatedPods.Reply;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An owner has at most seven requests to a pod in transit, and its successor starts with the other three permits. */
class StandbyPermitTest {
    private final SimulatedPods pods = new SimulatedPods(1, Duration.ZERO, 7);

    @Test
    void sendsTheRestOfABurstAsResponsesArrive() {
        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 50);

        pods.runFor(99);
        assertThat(pods.arrivals).hasSize(7);
        pods.runFor(10);
        assertThat(pods.arrivals).hasSize(10);
        pods.runFor(4600);
        assertThat(demands).allMatch(Demand::isRead);
        assertThat(pods.getPeakArrivalCount("/")).isEqualTo(10);
    }

    @Test
    void appliesLowerTransitLimitToPodInUseAndCountsTheWaitAsFaultDelay() {
        pods.requestDocuments("alice", "/pod/first", 1);
        pods.runFor(10);
        pods.maxInTransitCount = 3;
        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 9);
        pods.runFor(89);
        assertThat(pods.arrivals).hasSize(3);

        pods.runFor(400);
        assertThat(demands).allMatch(Demand::isRead);
        assertThat(demands.get(0).requester.getFaultDelayNanos(pods.getNanos())).isPositive();
    }

    @Test
    void countsNoWaitForThePodLimitAsFaultDelayDuringAHandover() {
        pods.isDirect = true;
        pods.maxInTransitCount = 3;
        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 30);
        pods.runFor(3000);

        assertThat(demands).allMatch(Demand::isRead);
        assertThat(Duration.ofNanos(demands.get(0).requester.getFaultDelayNanos(pods.getNanos())))
                .isLessThan(Duration.ofMillis(200));
    }

    @Test
    void countsNoWaitForThePacerAsFaultDelayDuringAHandover() {
        pods.requestDocuments("bob", "/contended/bob", 10);
        pods.requestDocuments("carol", "/contended/carol", 1);
        pods.runFor(2000);
        pods.permitCount = 5;
        pods.maxInTransitCount = 3;
        pods.priority = FetchPriority.BACKGROUND;
        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 5);
        pods.runFor(2000);

        assertThat(demands).allMatch(Demand::isRead);
        assertThat(demands.get(4).getWaitMs()).isGreaterThan(700);
        assertThat(demands.get(0).requester.getFaultDelayNanos(pods.getNanos())).isZero();
    }

    @Test
    void formerOwnerSendsABurstToAStalledPodBeforeItPassesTheQueueOn() {
        pods.isDirect = true;
        pods.maxInTransitCount = 3;
        pods.responder = arrival -> Reply.of(200, SimulatedPods.NEVER);
        pods.requestDocuments("alice", "/pod/", 10);
        pods.runFor(200);

        assertThat(pods.arrivals).hasSize(10);
    }

    @Test
    void countsCancelledRequestsAsInTransitUntilTheirLatestArrival() {
        pods.responder = arrival -> Reply.of(200, SimulatedPods.NEVER);
        pods.requestDocuments("alice", "/pod/", 7);
        pods.fetchTimeoutMs = 5000;
        pods.requestDocuments("bob", "/pod/other", 3);

        pods.runFor(3490);
        assertThat(pods.arrivals).hasSize(7);
        pods.runFor(30);
        assertThat(pods.arrivals).hasSize(10);
    }

    @Test
    void stalledPodCostsOneTimeoutAfterAFailover() {
        pods.responder = arrival -> Reply.of(200, SimulatedPods.NEVER);
        List<Demand> demands = requestDuringFailover();

        pods.runFor(2050);

        assertThat(demands.subList(0, 3)).extracting(Demand::getReason).containsOnly(Reason.TIMEOUT);
        assertThat(demands.subList(3, 8)).extracting(Demand::getReason).containsOnly(Reason.POD_UNAVAILABLE);
    }

    @Test
    void slowPodIsReadInFullAfterAFailover() {
        pods.responder = arrival -> Reply.of(200, 2500);
        List<Demand> demands = requestDuringFailover();

        pods.runFor(4050);

        assertThat(demands).allMatch(Demand::isRead);
    }

    @Test
    void waitDuringAFailoverDoesNotCountTowardShedding() {
        pods.permitCount = 0;
        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 7);
        for (int user = 0; user < 4; user++) {
            pods.requestDocuments("user" + user, "/pod/" + user + "-", 100);
        }
        pods.runFor(8000);

        pods.permitCount = 10;
        for (int step = 0; step < 20; step++) {
            pods.requestDocuments("user0", "/pod/later" + step + "-", 100);
            pods.runFor(250);
        }

        assertThat(demands).allMatch(Demand::isRead);
    }

    private List<Demand> requestDuringFailover() {
        pods.permitCount = 3;
        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 8);
        pods.runFor(1000);
        pods.permitCount = 9;
        return demands;
    }
}
