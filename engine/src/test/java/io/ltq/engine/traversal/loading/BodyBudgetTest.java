package io.ltq.engine.traversal.loading;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.simulation.SimulatedScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BodyBudgetTest {
    private final SimulatedScheduler clock = new SimulatedScheduler();
    private final BodyBudget budget = new BodyBudget(100, clock);
    private final BodyBudget.Account first = budget.openAccount();
    private final BodyBudget.Account second = budget.openAccount();
    private final BodyBudget.Account third = budget.openAccount();
    private final List<String> grants = new ArrayList<>();

    @Test
    void leavesHalfForOtherQueries() {
        assertThat(first.tryHoldBody(0, new byte[20])).isTrue();
        assertThat(first.isBacklogged(0)).isFalse();
        assertThat(first.isBacklogged(10)).isTrue();
        assertThat(first.tryHoldBody(1, new byte[30])).isTrue();
        assertThat(first.isBacklogged(0)).isTrue();
        assertThat(first.tryHoldBody(2, new byte[1])).isFalse();
        assertThat(second.tryHoldBody(0, new byte[50])).isTrue();
        assertThat(third.tryHoldBody(0, new byte[1])).isFalse();
    }

    @Test
    void reportsThePartOfItsShareThatAQueryLosesToOthers() {
        first.tryHoldBody(0, new byte[10]);
        second.tryHoldBody(0, new byte[45]);
        third.tryHoldBody(0, new byte[45]);
        first.reserveBytes(1, 10, () -> grants.add("first"));
        second.reserveBytes(1, 10, () -> grants.add("second"));
        clock.advanceMillis(10);

        assertThat(first.getWaitNanos()).as("10 of 50 bytes").isEqualTo(8_000_000);
        assertThat(second.getWaitNanos()).as("beyond its own share").isZero();
    }

    @Test
    void countsSharedArrayOnce() {
        byte[] body = new byte[500];
        assertThat(List.of(first, second)).allMatch(account -> account.tryHoldBody(0, body));
        first.releaseRequest(0);
        assertThat(budget.getUsedBytes()).isEqualTo(500);
        second.close();
        assertThat(budget.getUsedBytes()).isZero();
        assertThat(second.tryHoldBody(1, body)).isFalse();
    }

    @Test
    void grantsReservationsInTurnAndReportsWaitsThatOthersCause() {
        first.tryHoldBody(0, new byte[100]);
        for (int requestId = 0; requestId < 3; requestId++) {
            second.reserveBytes(requestId, 20, () -> grants.add("second"));
        }
        third.reserveBytes(0, 20, () -> grants.add("third"));
        clock.advanceMillis(5);
        first.close();
        clock.advanceMillis(5);

        assertThat(grants).containsExactly("second", "third", "second");
        assertThat(second.getWaitNanos()).isEqualTo(5_000_000);
        assertThat(second.tryHoldBody(0, new byte[90]))
                .as("a reserved body that grew")
                .isTrue();
        assertThat(budget.getUsedBytes()).isEqualTo(130);
    }
}
