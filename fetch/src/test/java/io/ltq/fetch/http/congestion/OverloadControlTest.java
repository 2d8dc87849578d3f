package io.ltq.fetch.http.congestion;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OverloadControlTest {
    private static final int DEMAND = 4000;

    private final OverloadControl control = new OverloadControl();
    private final long firstConnectionId = control.addConnection(false, 0);
    private long nowNanos = SECONDS.toNanos(1);

    @BeforeEach
    void recordBaseline() {
        runRound(openCount -> 20);
    }

    @Test
    void keepsTheQueueOfASaturatedServerShortButNotEmpty() {
        // The server takes 1 ms per request, so the number of open requests is the response time.
        List<Integer> openCounts = runRounds(60, openCount -> openCount);

        assertThat(openCounts.subList(10, 60))
                .allSatisfy(count -> assertThat(count).isBetween(300, 700));
    }

    @Test
    void stopsLimitingAServerThatIsSlowAtAnyLoad() {
        List<Integer> openCounts = runRounds(10, openCount -> 1500);

        assertThat(openCounts).allSatisfy(count -> assertThat(count).isGreaterThan(DEMAND / 3));
        assertThat(openCounts.subList(4, 10)).containsOnly(DEMAND);
    }

    @Test
    void endsOverloadWithoutBacklog() {
        runRound(openCount -> 2000);

        assertThat(control.getRequestLimit(nowNanos + SECONDS.toNanos(2))).isLessThan(DEMAND);
        assertThat(control.getRequestLimit(nowNanos + SECONDS.toNanos(3))).isEqualTo(RequestLimit.UNLIMITED);
    }

    @Test
    void endsOverloadWhenTheServerHangs() {
        runRound(openCount -> 2000);
        for (int second = 0; second < 5; second++) {
            assertThat(control.isOverloaded(nowNanos)).isTrue();
            control.recordBacklog(nowNanos);
            nowNanos += SECONDS.toNanos(1);
        }

        assertThat(control.isOverloaded(nowNanos)).isFalse();
    }

    @Test
    void stopsConnectingWhileTheServerAcceptsLate() {
        long sentNanos = nowNanos;
        addConnections(100);
        nowNanos += SECONDS.toNanos(1);
        for (int index = 1; index <= 3; index++) {
            control.recordResponse(firstConnectionId + index, sentNanos, nowNanos, 100);
        }
        addConnections(1);

        assertThat(control.isOverloaded(nowNanos)).isTrue();
        assertThat(control.getAttemptLimit(100, nowNanos)).isZero();
        assertThat(control.hasProcessedUntil(firstConnectionId + 2, sentNanos)).isTrue();
        assertThat(control.hasProcessedUntil(firstConnectionId + 4, sentNanos)).isFalse();
        assertThat(control.hasProcessedUntil(firstConnectionId, nowNanos)).isFalse();
        assertThat(control.isOverloaded(nowNanos + SECONDS.toNanos(10)))
                .as("while silent")
                .isTrue();
        assertThat(control.getAttemptLimit(100, nowNanos + SECONDS.toNanos(30))).isOne();
    }

    @Test
    void detectsServerThatAnswersOnlyOnOldConnections() {
        addConnections(100);
        for (int probeCount = 0; probeCount < 4; probeCount++) {
            assertThat(control.isOverloaded(nowNanos)).isFalse();
            nowNanos += MILLISECONDS.toNanos(700);
            addConnections(1);
            runRound(openCount -> 20);
        }

        assertThat(control.isOverloaded(nowNanos)).isTrue();
    }

    @Test
    void distinguishesStalledPodsFromAnAcceptQueueWithOneProbe() {
        addConnections(100);
        nowNanos += SECONDS.toNanos(1);
        assertThat(control.getAttemptLimit(100, nowNanos)).isOne();

        control.recordResponse(control.addConnection(false, nowNanos), nowNanos, nowNanos, 100);

        assertThat(control.getAttemptLimit(100, nowNanos)).isEqualTo(RequestLimit.UNLIMITED);
        assertThat(control.isOverloaded(nowNanos)).isFalse();
    }

    @Test
    void countsConnectionsThatTheServerClosedAsAccepted() {
        addConnections(100);
        control.recordCloseByServer(firstConnectionId + 100, nowNanos);

        assertThat(control.getAttemptLimit(0, nowNanos + SECONDS.toNanos(1))).isEqualTo(RequestLimit.UNLIMITED);
    }

    @Test
    void ignoresConnectionsWithoutARequest() {
        for (int index = 0; index < 100; index++) {
            control.addConnection(false, nowNanos);
        }

        assertThat(control.getAttemptLimit(0, nowNanos + SECONDS.toNanos(1))).isEqualTo(RequestLimit.UNLIMITED);
    }

    @Test
    void stopsPostponingTimeoutsOnceResponsesAreOnTime() {
        runRound(openCount -> 2000);
        assertThat(control.mayDelayRequest(firstConnectionId, nowNanos)).isTrue();

        for (int round = 0; round < 30; round++) {
            control.recordBacklog(nowNanos);
            runRound(openCount -> 100);
        }

        assertThat(control.isOverloaded(nowNanos)).isTrue();
        assertThat(control.mayDelayRequest(firstConnectionId, nowNanos)).isFalse();
    }

    private void addConnections(int count) {
        for (int index = 0; index < count; index++) {
            control.recordFirstRequest(control.addConnection(false, nowNanos), nowNanos);
        }
    }

    private List<Integer> runRounds(int count, IntUnaryOperator responseMillisByOpenCount) {
        return IntStream.range(0, count)
                .mapToObj(round -> runRound(responseMillisByOpenCount))
                .toList();
    }

    /** Sends as much of {@link #DEMAND} as the limit allows, answers all of it, and returns the number of requests. */
    private int runRound(IntUnaryOperator responseMillisByOpenCount) {
        int openCount = Math.min(DEMAND, control.getRequestLimit(nowNanos));
        long sentNanos = nowNanos;
        for (int millis = responseMillisByOpenCount.applyAsInt(openCount); millis > 0; millis--) {
            nowNanos += MILLISECONDS.toNanos(1);
            if (openCount < DEMAND) {
                control.recordBacklog(nowNanos);
            }
        }
        for (int index = 0; index < openCount; index++) {
            control.recordResponse(firstConnectionId, sentNanos, nowNanos, openCount);
        }
        return openCount;
    }
}
