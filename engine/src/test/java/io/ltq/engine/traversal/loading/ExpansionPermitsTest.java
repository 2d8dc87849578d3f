package io.ltq.engine.traversal.loading;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExpansionPermitsTest {
    private final ExpansionPermits permits = new ExpansionPermits(5 * ExpansionPermits.MAX_PERMIT_BYTES);

    @Test
    void leavesRoomForAnotherUser() {
        List<ExpansionPermits.Permit> requests =
                Stream.generate(() -> permits.requestPermit("alice")).limit(6).toList();

        ExpansionPermits.Permit other = permits.requestPermit("bob");

        assertThat(other.grant).isDone();
        assertThat(permits.getWaitingCount()).isEqualTo(2);
        permits.releasePermit(other);
        permits.releasePermit(requests.get(0));
        assertThat(requests.get(4).grant).isDone();
        assertThat(requests.get(5).grant).isNotDone();
    }
}
