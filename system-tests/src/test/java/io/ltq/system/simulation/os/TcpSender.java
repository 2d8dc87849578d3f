package io.ltq.system.simulation.os;

import com.google.common.primitives.Bytes;
import io.ltq.cluster.membership.Simulation;
import io.ltq.fetch.http.TcpState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The sending half of a TCP socket, with those rules of Linux that decide how late written bytes can arrive: the congestion
 * window, retransmission with exponential backoff (RFC 6298), and TCP_USER_TIMEOUT. The send buffer has no limit.
 */
final class TcpSender {
    private static final int MAX_SEGMENT_BYTES = 1448;
    private static final int INITIAL_WINDOW = 10;
    private static final long NEVER = Long.MAX_VALUE;

    /** A segment without {@code bytes} is a FIN. */
    record Segment(int number, byte[] bytes, long sentNanos) {}

    private final Simulation simulation;
    private final Consumer<Segment> transmitter;
    private final Runnable timeoutListener;
    /** The payloads of the unacknowledged segments, of which the first {@link #inFlightCount} have been transmitted. */
    private final List<byte[]> buffer = new ArrayList<>();

    private int acknowledgedCount;
    private int transmittedCount;
    private int inFlightCount;
    private int window = INITIAL_WINDOW;
    private boolean corked;
    private long roundTripNanos;
    private long roundTripDeviationNanos;
    private long retransmissionTimeoutNanos = TcpState.MIN_RETRANSMISSION_TIMEOUT_NANOS;
    private long userTimeoutNanos = Duration.ofMinutes(15).toNanos();
    private long firstRetransmissionNanos = NEVER;
    private long lastAcknowledgementNanos;
    private int timerGeneration;

    TcpSender(Simulation simulation, Consumer<Segment> transmitter, Runnable timeoutListener) {
        this.simulation = simulation;
        this.transmitter = transmitter;
        this.timeoutListener = timeoutListener;
    }

    void writeBytes(byte[] bytes) {
        boolean hasUnsentSegment = acknowledgedCount + buffer.size() > transmittedCount;
        byte[] unsent = hasUnsentSegment ? Bytes.concat(buffer.remove(buffer.size() - 1), bytes) : bytes;
        for (int start = 0; start < unsent.length; start += MAX_SEGMENT_BYTES) {
            buffer.add(Arrays.copyOfRange(unsent, start, Math.min(unsent.length, start + MAX_SEGMENT_BYTES)));
        }
        transmitSegments();
    }

    void writeFin() {
        buffer.add(new byte[0]);
        transmitSegments();
    }

    void discardBuffer() {
        buffer.clear();
        inFlightCount = 0;
        timerGeneration++;
    }

    void setCorked(boolean enabled) {
        corked = enabled;
        transmitSegments();
    }

    void setUserTimeout(long timeoutNanos) {
        userTimeoutNanos = timeoutNanos;
    }

    TcpState readState() {
        return new TcpState(
                inFlightCount == 0,
                simulation.getNanos() - lastAcknowledgementNanos,
                retransmissionTimeoutNanos,
                (long) Math.max(0, window - inFlightCount) * MAX_SEGMENT_BYTES);
    }

    /** Handles the acknowledgement of the first {@code segmentCount} segments, which a packet from {@code echoedNanos} caused. */
    void receiveAcknowledgement(int segmentCount, long echoedNanos) {
        lastAcknowledgementNanos = simulation.getNanos();
        int newCount = segmentCount - acknowledgedCount;
        if (newCount <= 0 || buffer.isEmpty()) {
            return;
        }
        recordRoundTrip(simulation.getNanos() - echoedNanos);
        window += inFlightCount >= window ? newCount : 0;
        acknowledgedCount = segmentCount;
        buffer.subList(0, newCount).clear();
        inFlightCount = Math.max(0, inFlightCount - newCount);
        if (echoedNanos >= firstRetransmissionNanos) {
            inFlightCount = 0;
        } else if (firstRetransmissionNanos != NEVER) {
            // The timeout was spurious (RFC 3522).
            window = INITIAL_WINDOW;
        }
        firstRetransmissionNanos = NEVER;
        restartTimer(retransmissionTimeoutNanos);
        transmitSegments();
    }

    void recordRoundTrip(long sampleNanos) {
        boolean isFirst = roundTripNanos == 0;
        roundTripDeviationNanos =
                isFirst ? sampleNanos / 2 : (3 * roundTripDeviationNanos + Math.abs(sampleNanos - roundTripNanos)) / 4;
        roundTripNanos = isFirst ? sampleNanos : (7 * roundTripNanos + sampleNanos) / 8;
        retransmissionTimeoutNanos =
                roundTripNanos + Math.max(4 * roundTripDeviationNanos, TcpState.MIN_RETRANSMISSION_TIMEOUT_NANOS);
    }

    private void transmitSegments() {
        while (!corked && inFlightCount < Math.min(window, buffer.size())) {
            transmitSegment(inFlightCount++);
            if (inFlightCount == 1) {
                restartTimer(retransmissionTimeoutNanos);
            }
        }
    }

    private void transmitSegment(int index) {
        transmittedCount = Math.max(transmittedCount, acknowledgedCount + index + 1);
        transmitter.accept(new Segment(acknowledgedCount + index, buffer.get(index), simulation.getNanos()));
    }

    private void restartTimer(long delayNanos) {
        int generation = ++timerGeneration;
        if (inFlightCount > 0) {
            simulation.schedule(Duration.ofNanos(delayNanos), () -> {
                if (generation == timerGeneration) {
                    handleTimeout();
                }
            });
        }
    }

    private void handleTimeout() {
        firstRetransmissionNanos = Math.min(firstRetransmissionNanos, simulation.getNanos());
        long remainingNanos = firstRetransmissionNanos + userTimeoutNanos - simulation.getNanos();
        if (remainingNanos <= 0) {
            timeoutListener.run();
            return;
        }
        window = 1;
        retransmissionTimeoutNanos *= 2;
        transmitSegment(0);
        restartTimer(Math.min(retransmissionTimeoutNanos, remainingNanos));
    }
}
