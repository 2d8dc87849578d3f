package io.ltq.fetch.http.congestion;

import static io.ltq.fetch.http.congestion.AcceptQueueMonitor.MAX_UNACCEPTED_COUNT;
import static io.ltq.fetch.http.congestion.AcceptQueueMonitor.MIN_BACKLOG_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.ltq.fetch.http.congestion.AcceptQueueMonitor.Entry;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AcceptQueueMonitorTest {
    private static final long SECOND = 1_000_000_000L;

    private final AcceptQueueMonitor monitor = new AcceptQueueMonitor();

    @Test
    void ignoresServerThatIsSlowOnAllConnections() {
        Entry entry = sendFirstRequests(1000, 2 * SECOND).get(0);
        monitor.recordResponse(2 * SECOND);

        assertNoBacklog(entry, 5 * SECOND);
    }

    @Test
    void ignoresFewStalledPodsBeforeBurst() {
        Entry entry = sendFirstRequests(MIN_BACKLOG_LENGTH - 1, SECOND).get(0);
        sendFirstRequests(1000, 3 * SECOND);
        monitor.recordResponse(3 * SECOND);

        assertNoBacklog(entry, 3 * SECOND);
    }

    @Test
    void postponesTimeoutUntilLaterConnectionIsAccepted() {
        Entry entry = createBacklog(100);
        assertThat(monitor.getQueuedUntilNanos(entry, 3 * SECOND)).isEqualTo(3 * SECOND);

        monitor.recordAccept(monitor.recordFirstRequest(3 * SECOND), 4 * SECOND);

        assertThat(monitor.getQueuedUntilNanos(entry, 7 * SECOND)).isEqualTo(4 * SECOND);
    }

    @Test
    void opensOnlyProbesDuringBacklogAndThenRecovers() {
        createBacklog(100);
        assertThat(monitor.getAttemptLimit(3 * SECOND)).isOne();
        Entry probe = monitor.recordFirstRequest(3 * SECOND);
        assertThat(monitor.getAttemptLimit(3 * SECOND)).isZero();

        monitor.recordAccept(probe, 4 * SECOND);

        assertThat(monitor.getAttemptLimit(4 * SECOND)).isEqualTo(MAX_UNACCEPTED_COUNT);
        assertThat(monitor.getAttemptLimit(10 * SECOND)).isEqualTo(Integer.MAX_VALUE);
    }

    @Test
    void releasesOneConnectionPerQueuedConnection() {
        createBacklog(100);

        assertThat(Stream.generate(() -> monitor.tryReleaseConnection(0, 3 * SECOND))
                        .limit(200))
                .filteredOn(Boolean::booleanValue)
                .hasSize(100);
    }

    @Test
    void stopsPostponingOnceServerHangs() {
        Entry entry = createBacklog(100);
        monitor.getAttemptLimit(3 * SECOND);

        assertThat(monitor.getQueuedUntilNanos(entry, 10 * SECOND)).isEqualTo(3 * SECOND);
    }

    private Entry createBacklog(int length) {
        Entry entry = sendFirstRequests(length, SECOND).get(0);
        monitor.recordResponse(2 * SECOND);
        return entry;
    }

    private List<Entry> sendFirstRequests(int count, long sentNanos) {
        return Stream.generate(() -> monitor.recordFirstRequest(sentNanos))
                .limit(count)
                .toList();
    }

    private void assertNoBacklog(Entry entry, long nowNanos) {
        assertThat(monitor.getAttemptLimit(nowNanos)).isEqualTo(Integer.MAX_VALUE);
        assertThat(monitor.getQueuedUntilNanos(entry, nowNanos)).isNotPositive();
        assertThat(monitor.tryReleaseConnection(SECOND, nowNanos)).isFalse();
    }
}
