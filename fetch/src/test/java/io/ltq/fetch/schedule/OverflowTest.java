package io.ltq.fetch.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.fetch.schedule.SimulatedPods.Demand;
import io.ltq.fetch.schedule.SimulatedPods.Reply;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** An owner with seven permits, whose pods' second sender has three. */
class OverflowTest {
    private final SimulatedPods pods = new SimulatedPods(1, Duration.ZERO, 7);

    OverflowTest() {
        pods.permitCount = 7;
        pods.overflowPermitCount = 3;
    }

    @Test
    void returnsNothingWhileItHasPermits() {
        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 7);

        pods.runFor(200);

        assertThat(demands).allMatch(Demand::isRead);
    }

    @Test
    void returnsAsManyRequestsAsTheSecondSenderHasPermits() {
        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 20);

        pods.runFor(20);
        assertThat(pods.arrivals).hasSize(7);
        assertThat(demands).filteredOn(demand -> demand.returned).hasSize(3);

        pods.runFor(1000);
        assertThat(demands).filteredOn(demand -> demand.returned).hasSize(3);

        pods.runFor(500);
        assertThat(demands).filteredOn(demand -> demand.returned).hasSize(6);
        assertThat(demands).allMatch(demand -> demand.returned != demand.isRead());
    }

    @Test
    void returnsNoRequestOfAPausedPod() {
        pods.responder = arrival -> Reply.of(429, 100, "retry-after", "5");
        pods.requestDocuments("alice", "/pod/first", 1);
        pods.runFor(200);

        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 10);
        pods.runFor(4000);

        assertThat(demands).noneMatch(demand -> demand.returned);
    }

    @Test
    void returnsNoRequestWithoutAPodPattern() {
        pods.locator = SimulatedPods.createLocator(List.of(), List.of(SimulatedPods.ORIGIN));
        List<Demand> demands = pods.requestDocuments("alice", "/pod/", 10);

        pods.runFor(3000);

        assertThat(demands).allMatch(Demand::isRead);
    }
}
