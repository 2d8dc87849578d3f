package io.ltq.fetch.http;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.engine.rdf.Prefetcher;
import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.Transports;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Settings;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The streams of an HTTP/2 connection. A GET has no body, so a stream needs no state besides its {@link Transfer}:
 * no outbound flow control, priority tree or promise. See journal/http-client.md.
 */
final class Http2Connection extends Connection {
    private static final int MAX_WRITE_BYTES = 48 * 1024;
    /** A peer that provokes this many bytes of acknowledgements without reading them is disconnected. */
    private static final int MAX_UNSENT_BYTES = 1024 * 1024;

    private static final int MAX_STREAM_ID = Integer.MAX_VALUE - 2;
    /**
     * A congested connection can keep a request in its send buffer for several round trips, which TCP_USER_TIMEOUT does
     * not bound. It is reset if a request without authority is unconfirmed for this long.
     */
    private static final long MAX_UNAUTHORIZED_TRANSIT_NANOS = MILLISECONDS.toNanos(900);
    /** A connection that is silent for this long when a stream is cancelled takes no more requests. */
    private static final long MAX_SILENCE_NANOS = MILLISECONDS.toNanos(2500);

    private final Int2ObjectOpenHashMap<Transfer> streams = new Int2ObjectOpenHashMap<>();
    private final Http2Liveness liveness = new Http2Liveness();
    private final HpackEncoder encoder;
    private final boolean direct;
    private final List<Exchange> written = new ArrayList<>();
    private final ArrayDeque<Exchange> deferred = new ArrayDeque<>();
    private final List<Exchange> answered = new ArrayList<>();
    private final Prefetcher prefetcher = new Prefetcher();
    private long maxStreamCount = Integer.MAX_VALUE;
    /** The failure of the open streams if the server has announced an error, which precedes its close. */
    private @Nullable Failure announcedFailure;

    private int nextStreamId = 1;
    private boolean draining;
    /** Whether the last flush filled the congestion window, so that requests may be waiting in the pool. */
    private boolean windowLimited;

    private boolean reportedAvailable = true;
    private boolean reportedIdle = true;

    Http2Connection(OriginPool pool, Channel channel) {
        super(pool, channel);
        direct = client.resources.isDirectOrigin(pool.rules.origin());
        encoder = new HpackEncoder(pool.origin.secure(), pool.authority);
        channel.pipeline().addLast(new Http2Reader(this));
        channel.writeAndFlush(Http2Frames.writePreface(channel.alloc().ioBuffer()));
    }

    /**
     * One write holds at most one request per pod, so several requests to a pod take several writes. TCP_CORK lets
     * those writes share packets.
     */
    @Override
    void sendRequests(ArrayDeque<Exchange> queue) {
        boolean corked = false;
        long sendableBytes = getSendableBytes();
        while (!queue.isEmpty() && hasCapacity() && !isWriteBlocked() && sendableBytes > 0) {
            ByteBuf requests = encodeRequests(queue, Math.min(sendableBytes, MAX_WRITE_BYTES));
            sendableBytes -= requests.readableBytes();
            if (written.isEmpty()) {
                requests.release();
                break;
            }
            if (!corked) {
                client.counters.addCount(FetchCounter.SOCKET_FLUSHES, 1);
                corked = !queue.isEmpty() && setCorked(true);
            }
            writeRequests(requests, written);
        }
        if (corked) {
            setCorked(false);
        }
        windowLimited = sendableBytes <= 0;
        client.monitorConnection(this);
        reportState();
    }

    @Override
    void cancelTransfer(Transfer transfer) {
        streams.remove(transfer.streamId);
        // The connection may be dead behind a proxy, and only its close bounds the arrival of an unconfirmed request.
        draining |= !transfer.isConfirmed() || getSilenceNanos() >= MAX_SILENCE_NANOS;
        writeControlFrame(
                Http2Frames.writeCancel(transfer.streamId, channel.alloc().ioBuffer(16)));
        client.flushLater(channel);
        reportState();
    }

    @Override
    void extendWindow(Transfer transfer, int increment) {
        writeControlFrame(Http2Frames.writeWindowUpdate(
                transfer.streamId, increment, channel.alloc().ioBuffer(16)));
        client.flushLater(channel);
    }

    @Override
    boolean hasUnauthorizedRequest() {
        return liveness.hasUnauthorizedRequest(client.clock.getNanos());
    }

    @Override
    boolean isConfirmedByProcess() {
        return true;
    }

    @Override
    boolean verifyRoundTrip(long sinceNanos) {
        boolean verified = liveness.roundTrips.hasRoundTripSince(sinceNanos);
        if (!verified) {
            sendPing();
        }
        return verified;
    }

    /** Excludes two round trips: a PING may wait one for the congestion window. */
    @Override
    long getSilenceNanos() {
        long silenceNanos = liveness.getSilenceNanos(client.clock.getNanos());
        return silenceNanos > Transfer.TOLERATED_TRANSIT_NANOS && channel instanceof EpollSocketChannel socket
                ? silenceNanos - 2 * TcpLiveness.getMaxRoundTripNanos(socket)
                : silenceNanos;
    }

    /** Probes or resets the connection if a confirmation is overdue. Returns whether any request is unconfirmed. */
    boolean checkUnconfirmedRequests() {
        long nowNanos = client.clock.getNanos();
        if (liveness.hasUnauthorizedRequest(nowNanos - MAX_UNAUTHORIZED_TRANSIT_NANOS)) {
            closeConnection(Failure.AUTHORITY_LOST);
        } else if (liveness.hasUnconfirmedRequest(nowNanos - Transfer.TOLERATED_TRANSIT_NANOS)) {
            sendPing();
        }
        resumeIfWindowLimited();
        return liveness.hasUnconfirmedRequest(nowNanos);
    }

    @Override
    void failTransfers(Failure failure) {
        List<Transfer> failed = List.copyOf(streams.values());
        streams.clear();
        for (Transfer transfer : failed) {
            if (announcedFailure != null) {
                failSuspect(transfer, announcedFailure);
            } else if (!isClosedByPeer()) {
                transfer.failTransfer(failure);
            } else if (pool.isExclusive()) {
                transfer.failByPeerClose(failure, transfer.streamId > 1);
                recordRejection(transfer);
            } else {
                failSuspect(transfer, failure);
            }
        }
        liveness.boundArrivals();
    }

    /** Ends the connection because the server has violated the protocol as {@code description} says. */
    void handleProtocolError(String description) {
        closeConnection(new Failure(
                pool.isExclusive() ? Failure.Kind.PROTOCOL_ERROR : Failure.Kind.INTERRUPTED,
                "The response is not valid HTTP/2: " + description));
    }

    /** Records that bytes were read, before their frames are decoded. */
    void recordReceipt() {
        long nowNanos = client.clock.updateTime();
        liveness.roundTrips.recordReceipt(nowNanos);
        pool.roundTrips.recordReceipt(nowNanos);
        resumeIfWindowLimited();
    }

    /** Overlaps the cache misses on requests that were last touched a response time ago. */
    void prefetchStreams(IntArrayList streamIds) {
        for (int index = 0; index < streamIds.size(); index++) {
            Transfer transfer = streams.get(streamIds.getInt(index));
            if (transfer != null) {
                answered.add(transfer.exchange);
            }
        }
        for (Exchange exchange : answered) {
            prefetcher.consumeValue(exchange.getUrl().text().length());
        }
        for (Exchange exchange : answered) {
            exchange.prefetchState(prefetcher);
        }
        answered.clear();
    }

    void receiveHead(int streamId, ResponseHead head, boolean endOfStream) {
        Transfer transfer = streams.get(streamId);
        if (transfer == null) {
            return;
        }
        liveness.recordAnswer(transfer, client.clock.getNanos());
        if (!transfer.hasHead() && head.getStatus() >= HttpResponseStatus.OK.code()) {
            if (direct) {
                transfer.boundArrivalByConfirmation();
            }
            recordAcceptance(transfer, head.getStatus());
            transfer.receiveHead(head);
        }
        if (endOfStream) {
            endStream(transfer);
        }
    }

    void receiveData(int streamId, ByteBuf data, int padding, boolean endOfStream) {
        Transfer transfer = streams.get(streamId);
        if (transfer == null) {
            return;
        }
        if (!transfer.hasHead()) {
            transfer.abortTransfer(
                    new Failure(Failure.Kind.PROTOCOL_ERROR, "The response has DATA before a valid status"));
            return;
        }
        transfer.receiveContent(data, data.readableBytes());
        if (endOfStream) {
            endStream(transfer);
        } else if (padding > 0 && !transfer.isReceived()) {
            extendWindow(transfer, padding);
        }
    }

    void receiveReset(int streamId, long errorCode) {
        Transfer transfer = streams.remove(streamId);
        if (transfer == null) {
            return;
        }
        liveness.recordAnswer(transfer, client.clock.getNanos());
        Http2Error error = getError(errorCode);
        Failure failure = new Failure(Failure.Kind.UNREACHABLE, "The server reset the stream with " + error);
        switch (error) {
            case REFUSED_STREAM -> transfer.failUnprocessed(failure.detail());
            case ENHANCE_YOUR_CALM, PROTOCOL_ERROR, FRAME_SIZE_ERROR, COMPRESSION_ERROR ->
                failSuspect(transfer, failure);
            default -> transfer.failTransfer(failure);
        }
        reportState();
    }

    void receivePingAck() {
        liveness.recordPingAck(client.clock.getNanos());
    }

    void receiveGoAway(int lastStreamId, long errorCode) {
        draining = true;
        Http2Error error = getError(errorCode);
        String detail = "The server ended the connection with GOAWAY " + error;
        if (error != Http2Error.NO_ERROR) {
            announcedFailure = new Failure(Failure.Kind.UNREACHABLE, detail);
        } else if (lastStreamId < nextStreamId - 2 && !pool.isExclusive()) {
            pool.limits.recordRequestLimit(getRequestNumber(lastStreamId));
        }
        for (int streamId : streams.keySet().toIntArray()) {
            Transfer transfer = streamId > lastStreamId ? streams.remove(streamId) : null;
            // A server that fails while it decodes a request does not count it as processed.
            if (transfer != null && announcedFailure != null) {
                failSuspect(transfer, announcedFailure);
            } else if (transfer != null) {
                transfer.failUnprocessed(detail);
            }
        }
        if (isWriteBlocked()) {
            closeConnection(Failure.CLOSED_BY_CLIENT);
        }
        reportState();
    }

    void applySettings(Http2Settings settings) {
        maxStreamCount = Math.max(1, requireNonNullElse(settings.maxConcurrentStreams(), maxStreamCount));
        pool.limits.applySettings(settings, maxStreamCount);
        if (settings.headerTableSize() != null) {
            encoder.setMaxTableBytes(settings.headerTableSize());
        }
        readiness.complete(this);
        reportState();
    }

    void sendControlFrame(ByteBuf frame) {
        writeControlFrame(frame);
        channel.flush();
        if (channel.bytesBeforeWritable() > MAX_UNSENT_BYTES) {
            closeConnection(Failure.CLOSED_BY_CLIENT);
        }
    }

    /**
     * Nothing bounds for how long the kernel of a paused process keeps bytes that exceed the congestion window. On a slow path
     * requests therefore wait in the pool, before their authority check. The last one may exceed the window, which the permit
     * that a successor holds back covers. See journal/pod-permits.md.
     */
    private long getSendableBytes() {
        return !liveness.isConfirmingPromptly(client.clock.getNanos()) && channel instanceof EpollSocketChannel socket
                ? TcpLiveness.getSendableBytes(socket)
                : Long.MAX_VALUE;
    }

    private void resumeIfWindowLimited() {
        if (windowLimited) {
            pool.requestDispatch();
        }
    }

    /**
     * Encodes the next write's requests and lists them in {@link #written}. Deferred requests are reversed, so that the
     * following write begins with the tokens that are still in the HPACK table.
     */
    private ByteBuf encodeRequests(ArrayDeque<Exchange> queue, long maxBytes) {
        written.clear();
        ByteBuf output = channel.alloc().ioBuffer(8192);
        while (!queue.isEmpty() && hasCapacity() && output.readableBytes() < maxBytes) {
            Exchange exchange = queue.remove();
            if (pool.tryMoveExchange(exchange)) {
                continue;
            }
            Transfer transfer = new Transfer(exchange, this, nextStreamId);
            switch (exchange.beginWrite(transfer)) {
                case WRITE -> {
                    Http2Frames.writeRequest(nextStreamId, exchange, encoder, output);
                    streams.put(nextStreamId, transfer);
                    liveness.addTransfer(transfer);
                    nextStreamId += 2;
                    written.add(exchange);
                }
                case DEFER -> deferred.add(exchange);
                case WITHDRAW -> {}
            }
        }
        while (!deferred.isEmpty()) {
            queue.addFirst(deferred.removeFirst());
        }
        return output;
    }

    private void sendPing() {
        if (liveness.tryBeginPing(client.clock.getNanos())) {
            // Not flushed here: a write error would end the transfers while the caller examines one.
            writeControlFrame(Http2Frames.writePing(channel.alloc().ioBuffer()));
            client.flushLater(channel);
        }
    }

    /** An unobserved write error would look like a close by the server, after which no request can arrive. */
    private void writeControlFrame(ByteBuf frame) {
        channel.write(frame).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    }

    /** Fails a transfer that may have caused {@code failure}. Only on an exclusive connection is that certain. */
    private void failSuspect(Transfer transfer, Failure failure) {
        if (!pool.isExclusive()) {
            transfer.failTransfer(new Failure(Failure.Kind.INTERRUPTED, failure.detail()));
        } else if (transfer.hasHead()) {
            transfer.failTransfer(failure);
        } else {
            transfer.failTransfer(RequestSize.createRejection(transfer.exchange, 0, failure.detail()));
            recordRejection(transfer);
        }
    }

    private void recordRejection(Transfer transfer) {
        if (!transfer.hasHead() && transfer.streamId == 1) {
            pool.limits.recordRejectedSize(transfer.exchange);
        }
    }

    private void recordAcceptance(Transfer transfer, int status) {
        if (!pool.isExclusive()) {
            if (!draining) {
                pool.limits.recordAnswer(getRequestNumber(transfer.streamId));
            }
        } else if (!RequestSize.isRejection(status, transfer.exchange)) {
            pool.limits.recordAcceptedSize(transfer.exchange);
        }
    }

    private static int getRequestNumber(int streamId) {
        return (streamId + 1) >>> 1;
    }

    /** An unknown code may be treated as INTERNAL_ERROR (RFC 9113, section 7). */
    private static Http2Error getError(long errorCode) {
        return requireNonNullElse(Http2Error.valueOf(errorCode), Http2Error.INTERNAL_ERROR);
    }

    private boolean setCorked(boolean corked) {
        return Transports.isEpoll()
                && channel.isActive()
                && channel.config().setOption(EpollChannelOption.TCP_CORK, corked);
    }

    private void endStream(Transfer transfer) {
        streams.remove(transfer.streamId);
        transfer.receiveEnd();
        reportState();
    }

    private boolean isExhausted() {
        return draining || nextStreamId > MAX_STREAM_ID;
    }

    private boolean hasCapacity() {
        return !isClosed()
                && !isExhausted()
                && (pool.isExclusive()
                        ? streams.isEmpty()
                        : streams.size() < maxStreamCount
                                && getRequestNumber(nextStreamId) <= pool.limits.getMaxRequestCount());
    }

    private void reportState() {
        if (isExhausted() && streams.isEmpty()) {
            closeConnection(Failure.CLOSED_BY_CLIENT);
        }
        if (!isClosed() && (hasCapacity() != reportedAvailable || streams.isEmpty() != reportedIdle)) {
            reportedAvailable = hasCapacity();
            reportedIdle = streams.isEmpty();
            pool.updateConnection(this, reportedAvailable, reportedIdle);
        }
    }
}
