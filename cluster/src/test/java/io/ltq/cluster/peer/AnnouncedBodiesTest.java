package io.ltq.cluster.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.engine.spi.TimeSource;
import io.ltq.engine.traversal.loading.BodyBudget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnnouncedBodiesTest implements TimeSource {
    private static final int BODY_BYTES = 1000;

    private final BodyBudget budget = new BodyBudget(4 * BODY_BYTES, this);
    private final AnnouncedBodies bodies = new AnnouncedBodies(budget, this);
    private final AnnouncedBodies.Session session = bodies.openSession();
    private final List<Integer> returnedRequests = new ArrayList<>();
    private long nowNanos;

    @Test
    void returnsRequestOfDroppedBodyOnceItHasRoom() {
        long firstId = addBody(session, 0);
        addBody(session, 1);
        assertThat(addBody(session, 2)).isEqualTo(AnnouncedBodies.NO_BODY_ID);
        assertThat(addBody(bodies.openSession(), 3)).as("another query's body").isNotNegative();
        assertThat(returnedRequests).isEmpty();

        bodies.releaseBody(firstId);

        assertThat(returnedRequests).containsExactly(2);
        assertThat(addBody(session, 2)).isNotNegative();
        assertThat(budget.getUsedBytes()).isEqualTo(3 * BODY_BYTES);
    }

    @Test
    void passesUnusedReservationToNextRequest() {
        long firstId = addBody(session, 0);
        List.of(1, 2, 3).forEach(request -> addBody(session, request));
        bodies.releaseBody(firstId);

        nowNanos += Duration.ofMinutes(1).toNanos();
        session.releaseExpiredReservations();

        assertThat(returnedRequests).containsExactly(2, 3);
    }

    @Test
    void chargesBodiesOfClosedSessionUntilTheyAreReleased() {
        long firstId = addBody(session, 0);
        List.of(1, 2, 3).forEach(request -> addBody(session, request));
        bodies.releaseBody(firstId);

        session.close();

        assertThat(budget.getUsedBytes()).isEqualTo(BODY_BYTES);
        bodies.releaseAllBodies();
        assertThat(budget.getUsedBytes()).isZero();
        assertThat(returnedRequests).containsExactly(2);
    }

    private long addBody(AnnouncedBodies.Session target, int request) {
        return target.addBody(new byte[BODY_BYTES], () -> returnedRequests.add(request));
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public long getEpochMillis() {
        return 0;
    }
}
