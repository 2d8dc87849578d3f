package io.ltq.server.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.ltq.api.QueryDelay;
import io.ltq.engine.spi.DelayAccount;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RegulatedSessionTest {
    private static final int BATCH_SIZE = 1_000;
    private static final int HOMEPAGE_URL_COUNT = 20_000;
    private static final int HUB_URL_COUNT = 200_000;

    private final WorkThrottle throttle = new WorkThrottle(10_000, 0);
    private final OverloadClock overloadClock = new OverloadClock();
    private long nowNanos;
    private int sentCount;
    private int bulkCount;

    @Test
    void extendsTheDeadlineByTheTimeLostSinceTheSessionOpened() {
        overloadClock.recordInterval(10, 0.08);
        FetchSession session = openSession();

        overloadClock.recordInterval(1_000, 0.08);

        assertThat(getDelay(session, QueryDelay.Cause.OVERLOAD)).hasSeconds(500);
    }

    @Test
    void extendsTheDeadlineByAPauseOfTheProcessBeforeTheNextSample() {
        overloadClock.expectSample(0, Duration.ofSeconds(1).toNanos());
        FetchSession session = openSession();

        nowNanos = Duration.ofSeconds(21).toNanos();

        assertThat(getDelay(session, QueryDelay.Cause.CLUSTER)).hasSeconds(20);
        overloadClock.expectSample(nowNanos, 2 * nowNanos);
        assertThat(getDelay(session, QueryDelay.Cause.CLUSTER)).hasSeconds(20);
    }

    @Test
    void sharesTheRateAmongLargeQueriesAndNeverDelaysAnOrdinaryOne() {
        FetchSession[] hubSessions = {openSession(), openSession()};
        FetchSession homepageSession = openSession();

        // The URLs of both count as 50 batches, and the throttle's burst covers 10.
        for (int batch = 0; batch < 60; batch++) {
            sendBatch(hubSessions[batch % 2], HUB_URL_COUNT);
            sendBatch(homepageSession, HOMEPAGE_URL_COUNT);
        }

        assertThat(sentCount).isEqualTo(120 * BATCH_SIZE);
        assertThat(bulkCount).isEqualTo(60 * BATCH_SIZE);
        assertThat(nowNanos).isCloseTo(Duration.ofSeconds(10).toNanos(), withinPercentage(5));
        assertThat(getDelay(hubSessions[0], QueryDelay.Cause.THROTTLE)
                        .plus(getDelay(hubSessions[1], QueryDelay.Cause.THROTTLE)))
                .hasNanos(nowNanos);
        assertThat(getDelay(homepageSession, QueryDelay.Cause.THROTTLE)).isZero();
    }

    @Test
    void throttlesTheDiscoveryOfLinksThatAreNeverRequested() {
        FetchSession session = openSession();

        for (int urlCount = 0; urlCount < 905_000; urlCount += BATCH_SIZE) {
            waitForSlice(session, urlCount);
        }

        assertThat(nowNanos).isCloseTo(Duration.ofSeconds(10).toNanos(), withinPercentage(5));
    }

    @Test
    void servesTheOldestWaitingQueryFirstUntilItCloses() {
        FetchSession older = openSession();
        FetchSession younger = openSession();
        sendBatch(younger, HUB_URL_COUNT);
        assertThat(younger.reserveSlice(HUB_URL_COUNT)).isPositive();
        assertThat(older.reserveSlice(HUB_URL_COUNT)).isPositive();
        nowNanos += Duration.ofSeconds(10).toNanos();

        assertThat(younger.reserveSlice(HUB_URL_COUNT)).isPositive();
        older.close();
        assertThat(younger.reserveSlice(HUB_URL_COUNT)).isZero();
    }

    private static Duration getDelay(FetchSession session, QueryDelay.Cause cause) {
        DelayAccount account = new DelayAccount(TimeSource.SYSTEM);
        session.recordDelays(account);
        return Duration.ofMillis(account.summarizeDelay().msByCause().getOrDefault(cause, 0L));
    }

    private void waitForSlice(FetchSession session, int knownUrlCount) {
        for (long waitNanos; (waitNanos = session.reserveSlice(knownUrlCount)) > 0; ) {
            nowNanos += waitNanos;
        }
    }

    private void sendBatch(FetchSession session, int knownUrlCount) {
        waitForSlice(session, knownUrlCount);
        for (int requestId = 0; requestId < BATCH_SIZE; requestId++) {
            session.requestDocument(requestId, "https://pod.example/", FetchPriority.NORMAL);
        }
    }

    private FetchSession openSession() {
        FetchSession countingSession = new FetchSession() {
            @Override
            public void requestDocument(int requestId, String url, FetchPriority priority) {
                sentCount++;
                bulkCount += priority == FetchPriority.BULK ? 1 : 0;
            }

            @Override
            public void flushRequests() {}

            @Override
            public long getFaultDelayNanos() {
                return 0;
            }

            @Override
            public void close() {}
        };
        return new RegulatedSession(
                countingSession,
                urlCount -> urlCount > Ticket.MAX_ORDINARY_WORK,
                throttle,
                overloadClock,
                () -> nowNanos);
    }
}
