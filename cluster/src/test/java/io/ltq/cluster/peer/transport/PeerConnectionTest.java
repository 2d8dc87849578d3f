package io.ltq.cluster.peer.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.ltq.cluster.Member;
import io.ltq.cluster.membership.Membership;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.TimeSource;
import io.netty.buffer.ByteBuf;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Both ends of a connection on simulated clocks, which differ by a day. */
class PeerConnectionTest {
    private final Endpoint executor = new Endpoint("executor", Duration.ZERO);
    private final Endpoint owner = new Endpoint("owner", Duration.ofDays(1));

    @AfterEach
    void closeEndpoints() {
        executor.closeChannel();
        owner.closeChannel();
    }

    @ParameterizedTest
    @CsvSource({"0, 0, 0", "90, 90, 0", "110, 110, 220", "450, 0, 450", "0, 450, 450", "1500, 0, 1500"})
    void reportsConstantDelayAtBothEnds(int requestDelayMs, int resultDelayMs, int expectedMs) {
        executor.sendDelayMs = requestDelayMs;
        owner.sendDelayMs = resultDelayMs;

        advanceTime(10_000);

        assertThat(executor.getFaultDelay()).hasMillis(expectedMs);
        assertThat(owner.getFaultDelay()).hasMillis(expectedMs);
    }

    @Test
    void reportsDelayContinuouslyUntilItEnds() {
        advanceTime(1000);
        owner.sendDelayMs = 1500;
        advanceTime(500);
        for (int tickCount = 0; tickCount < 100; tickCount++) {
            advanceTime(100);
            assertThat(executor.getFaultDelay()).as("after %d ticks", tickCount).isPositive();
        }

        owner.sendDelayMs = 0;
        advanceTime(500);

        assertThat(executor.getFaultDelay()).isZero();
        assertThat(owner.getFaultDelay()).isZero();
    }

    @Test
    void reportsStallOfOwnMessagesWhileHeartbeatsArrive() {
        advanceTime(1000);
        executor.sendDelayMs = Integer.MAX_VALUE;

        advanceTime(1500);

        assertThat(executor.getFaultDelay()).isBetween(Duration.ofMillis(1300), Duration.ofMillis(1700));
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 240, 600})
    void idleConnectionsSendFiftyHeartbeatsASecondInAll(int peerCount) {
        startIdling(peerCount);
        owner.batchCount = 0;

        for (int elapsedMs = 0; elapsedMs < 20 * peerCount * 5; elapsedMs += 100) {
            advanceTime(100);
            assertThat(executor.connection.getPeerLoad()).isPresent();
            assertThat(executor.getFaultDelay()).isZero();
        }

        assertThat(owner.batchCount).isEqualTo(5);
    }

    /** The offsets include those at which the request crosses an announcement. */
    @Test
    void requestsOnAnIdleConnectionReportNoDelay() {
        executor.sendDelayMs = 60;
        owner.sendDelayMs = 60;
        for (int offsetMs = 0; offsetMs < 1300; offsetMs += 50) {
            startIdling(60);
            advanceTime(offsetMs);

            executor.sendRequest();

            for (int tickCount = 0; tickCount < 100; tickCount++) {
                advanceTime(100);
                assertThat(List.of(executor.getFaultDelay(), owner.getFaultDelay()))
                        .containsOnly(Duration.ZERO);
            }
        }
    }

    @Test
    void requestOnAnIdleConnectionRevealsSilentPeerInTheUsualTime() {
        startIdling(600);
        owner.sendDelayMs = Integer.MAX_VALUE;

        executor.sendRequest();

        advanceTime(600);
        assertThat(executor.getFaultDelay()).isPositive();
        advanceTime(1600);
        assertThat(executor.channel.isOpen()).isFalse();
    }

    @Test
    void closesIdleConnectionThatMissesItsAnnouncedHeartbeat() {
        startIdling(240);
        owner.sendDelayMs = Integer.MAX_VALUE;

        advanceTime(4800 + 2100);

        assertThat(executor.channel.isOpen()).isFalse();
    }

    private void startIdling(int peerCount) {
        executor.memberCount = peerCount + 1;
        owner.memberCount = peerCount + 1;
        advanceTime(7000);
    }

    private void advanceTime(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            executor.advanceOneMillisecond();
            owner.advanceOneMillisecond();
            executor.deliverBatches(owner);
            owner.deliverBatches(executor);
        }
    }

    private record Batch(ByteBuf bytes, long sentAtMs) {}

    private static final class Endpoint implements TimeSource {
        private final EmbeddedChannel channel = new EmbeddedChannel();
        private final Queue<Batch> batchesInTransit = new ArrayDeque<>();
        private final PeerConnection connection;
        private long nowMs;
        private int sendDelayMs;
        private int memberCount = 1;
        private int batchCount;

        Endpoint(String nodeId, Duration clockOffset) {
            nowMs = clockOffset.toMillis();
            Member self = new Member(nodeId, 1, "127.0.0.1", 1, 0, "unused");
            Membership membership = Reflection.newProxy(
                    Membership.class,
                    (proxy, method, arguments) ->
                            method.getName().equals("getMembers") ? Collections.nCopies(memberCount, self) : self);
            PeerHandler handler = Reflection.newProxy(PeerHandler.class, (proxy, method, arguments) -> null);
            TransportContext context =
                    new TransportContext(membership, () -> new byte[0], new PeerCounters(), Runnable::run, this);
            connection = new PeerConnection(channel, context, (member, unused) -> handler);
            channel.freezeTime();
            channel.pipeline().addLast(connection).fireChannelActive();
        }

        Duration getFaultDelay() {
            return Duration.ofNanos(connection.getFaultDelayNanos());
        }

        void sendRequest() {
            connection.sendMessage(output -> Frames.writeFrame(output, Frames.REQUESTS, 1), FetchPriority.NORMAL);
        }

        void advanceOneMillisecond() {
            nowMs++;
            channel.advanceTimeBy(1, MILLISECONDS);
            channel.runScheduledPendingTasks();
            channel.runPendingTasks();
            while (!channel.outboundMessages().isEmpty()) {
                batchCount++;
                batchesInTransit.add(new Batch(channel.readOutbound(), nowMs));
            }
        }

        void deliverBatches(Endpoint receiver) {
            while (receiver.channel.isOpen()
                    && !batchesInTransit.isEmpty()
                    && nowMs - batchesInTransit.element().sentAtMs() >= sendDelayMs) {
                receiver.channel.writeInbound(batchesInTransit.remove().bytes());
            }
        }

        void closeChannel() {
            batchesInTransit.forEach(batch -> batch.bytes().release());
            channel.finishAndReleaseAll();
        }

        @Override
        public long getNanos() {
            return MILLISECONDS.toNanos(nowMs);
        }

        @Override
        public long getEpochMillis() {
            return nowMs;
        }
    }
}
