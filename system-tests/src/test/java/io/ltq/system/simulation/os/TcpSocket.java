package io.ltq.system.simulation.os;

import io.ltq.cluster.membership.Simulation;
import io.ltq.fetch.http.TcpState;
import io.netty.channel.unix.Errors;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A kernel's end of a TCP connection. As on Linux, received bytes stay readable after a reset. */
final class TcpSocket {
    private static final int ETIMEDOUT = 110;

    final TcpSender sender;

    private final Host host;
    private final Host remoteHost;
    private final String processName;
    private final Simulation simulation;
    private final Deque<byte[]> readablePayloads = new ArrayDeque<>();
    private final Map<Integer, byte[]> reorderedPayloads = new HashMap<>();
    private Runnable readinessListener = () -> {};
    private @Nullable TcpSocket peer;
    /** The socket that the server's kernel created for a SYN, possibly before this one has learned of it. */
    private @Nullable TcpSocket halfOpenPeer;
    /** Adds a server's socket to the accept queue, at the end of the handshake. */
    private @Nullable Consumer<TcpSocket> acceptor;

    private @Nullable IOException error;
    private int receivedCount;
    private int probeGeneration;
    private boolean resetsOnClose;
    private boolean outputShutdown;
    private boolean closed;
    private boolean aborted;

    TcpSocket(Host host, Host remoteHost) {
        this.host = host;
        this.remoteHost = remoteHost;
        processName = host.getAddress() + "#" + host.startedProcessCount;
        simulation = host.network.simulation;
        sender = new TcpSender(
                simulation,
                segment -> sendPacket(receiver -> receiver.receiveSegment(segment)),
                () -> abortConnection(new Errors.NativeIoException("read", -ETIMEDOUT)));
    }

    /** {@code listener} runs when the socket is connected, has become readable or has failed. */
    void setReadinessListener(Runnable listener) {
        readinessListener = listener;
    }

    void setResetsOnClose(boolean enabled) {
        resetsOnClose = enabled;
    }

    /** Returns an address that also tells the successive processes of a host apart. */
    @Nullable
    InetSocketAddress getRemoteAddress() {
        return peer == null ? null : InetSocketAddress.createUnresolved(peer.processName, 0);
    }

    @Nullable
    IOException getError() {
        return error;
    }

    /** Returns the next payload, which is empty at the end of the stream, or null if there is none yet. */
    byte @Nullable [] pollPayload() {
        return readablePayloads.poll();
    }

    void connectTo(int port) {
        sendSyn(port, Duration.ofSeconds(1));
    }

    void setProbing(boolean probing) {
        probeGeneration++;
        if (probing) {
            sendProbe(probeGeneration);
        }
    }

    void shutdownOutput() {
        if (!outputShutdown && !aborted) {
            outputShutdown = true;
            sender.writeFin();
        }
    }

    boolean isOutputShutdown() {
        return outputShutdown;
    }

    void close() {
        closed = true;
        readinessListener = () -> {};
        if (resetsOnClose || peer == null || readablePayloads.stream().anyMatch(payload -> payload.length > 0)) {
            resetConnection();
        } else {
            shutdownOutput();
        }
    }

    private void sendSyn(int port, Duration timeout) {
        if (peer == null && !aborted) {
            long sentNanos = simulation.getNanos();
            host.network.sendPacket(host, remoteHost, () -> answerSyn(port, sentNanos));
            simulation.schedule(timeout, () -> sendSyn(port, timeout.multipliedBy(2)));
        }
    }

    private void answerSyn(int port, long sentNanos) {
        Consumer<TcpSocket> listener = remoteHost.listenersByPort.get(port);
        if (halfOpenPeer == null && listener != null) {
            halfOpenPeer = new TcpSocket(remoteHost, host);
            halfOpenPeer.peer = this;
            halfOpenPeer.acceptor = listener;
        }
        TcpSocket accepted = halfOpenPeer;
        host.network.sendPacket(remoteHost, host, () -> {
            if (accepted == null) {
                abortConnection(new ConnectException("Connection refused"));
            } else if (peer == null && !aborted) {
                peer = accepted;
                sender.recordRoundTrip(simulation.getNanos() - sentNanos);
                sendAcknowledgement(sentNanos);
                readinessListener.run();
            }
        });
    }

    private void sendProbe(int generation) {
        if (generation != probeGeneration || aborted) {
            return;
        }
        TcpState state = sender.readState();
        long remainingNanos = TcpState.MIN_IDLE_NANOS - state.acknowledgementAgeNanos();
        if (remainingNanos <= 0 && state.acknowledged()) {
            long sentNanos = simulation.getNanos();
            sendPacket(receiver -> receiver.sendAcknowledgement(sentNanos));
        }
        simulation.schedule(
                Duration.ofNanos(remainingNanos > 0 ? remainingNanos : TcpState.MIN_IDLE_NANOS),
                () -> sendProbe(generation));
    }

    private void sendPacket(Consumer<TcpSocket> handler) {
        TcpSocket receiver = peer;
        if (receiver != null && !aborted) {
            host.network.sendPacket(host, remoteHost, () -> receiver.receivePacket(handler));
        }
    }

    private void receivePacket(Consumer<TcpSocket> handler) {
        if (acceptor != null && !aborted) {
            acceptor.accept(this);
            acceptor = null;
        }
        if (aborted) {
            sendReset();
        } else {
            handler.accept(this);
        }
    }

    private void receiveSegment(TcpSender.Segment segment) {
        if (closed && segment.bytes().length > 0) {
            resetConnection();
            return;
        }
        if (segment.number() >= receivedCount) {
            reorderedPayloads.put(segment.number(), segment.bytes());
        }
        while (reorderedPayloads.containsKey(receivedCount)) {
            readablePayloads.add(reorderedPayloads.remove(receivedCount++));
        }
        sendAcknowledgement(segment.sentNanos());
        readinessListener.run();
    }

    private void sendAcknowledgement(long echoedNanos) {
        int segmentCount = receivedCount;
        sendPacket(receiver -> receiver.sender.receiveAcknowledgement(segmentCount, echoedNanos));
    }

    private void resetConnection() {
        if (!aborted) {
            sendReset();
            abortConnection(new ClosedChannelException());
        }
    }

    private void sendReset() {
        TcpSocket receiver = peer;
        if (receiver != null) {
            host.network.sendPacket(
                    host, remoteHost, () -> receiver.abortConnection(new IOException("Connection reset")));
        }
    }

    private void abortConnection(IOException cause) {
        if (!aborted) {
            aborted = true;
            error = cause;
            sender.discardBuffer();
            readinessListener.run();
        }
    }
}
