package io.ltq.fetch.http;

import static io.ltq.fetch.FetchTimes.SILENCE_NANOS;

import io.ltq.fetch.FetchCounter;
import io.ltq.fetch.SendAuthority;
import io.ltq.fetch.Transports;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http2.Http2CodecUtil;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * The streams of an HTTP/2 connection. A GET has no body, so a stream needs no state besides its {@link Transfer}:
 * no outbound flow control, priority tree or promise. See journal/http-client.md.
 */
final class Http2Connection extends Connection implements Http2Parser.Listener {
    private static final int MAX_WRITE_BYTES = 48 * 1024;

    /** With this many streams, a response to a later request confirms an arrival about as soon as a PING would. */
    private static final int SELF_CONFIRMING_STREAM_COUNT = 1024;
    /** A peer that provokes this many bytes of acknowledgements without reading them is disconnected. */
    private static final int MAX_UNSENT_BYTES = 1024 * 1024;

    private static final int TYPICAL_REQUEST_BYTES = 1024;
    private static final int MAX_STREAM_ID = Integer.MAX_VALUE - 2;

    private final StreamTable streams = new StreamTable();
    private final Http2Evidence evidence;
    private final Http2Failures failures;
    private final Http2Parser parser;
    private final HpackEncoder encoder;
    private final boolean direct;
    private final List<Exchange> written = new ArrayList<>();
    private final ArrayDeque<Exchange> deferred = new ArrayDeque<>();
    private final List<Exchange> prefetched = new ArrayList<>();

    private long maxStreamCount;
    private boolean hasStreamLimit;
    private int consumedWindowBytes;

    /** During {@link #sendRequests}, the length of the tail of its queue that has not been prefetched. */
    private int unprefetchedCount;

    private boolean draining;
    /** Whether the last flush filled the congestion window, so that requests may be waiting in the pool. */
    private boolean windowLimited;

    private boolean reportedAvailable = true;
    private boolean reportedIdle = true;

    Http2Connection(OriginPool pool, Channel channel) {
        super(pool, channel);
        direct = client.resources.isDirectOrigin(pool.rules.origin());
        evidence = new Http2Evidence(this, direct, this::writePing);
        encoder = new HpackEncoder(pool.origin.secure(), pool.authority);
        maxStreamCount = Math.min(Http2CodecUtil.SMALLEST_MAX_CONCURRENT_STREAMS, pool.limits.getMaxStreamCount());
        failures = new Http2Failures(pool);
        parser = new Http2Parser(client.parserBuffers, this);
        startReading();
        writeControlFrame(Http2Frames.writePreface(channel.alloc().ioBuffer()));
        if (pool.origin.secure()) {
            // The handshake has shown that the server's process reads, so requests need not wait a round trip for
            // SETTINGS.
            client.flushLater(channel);
            readiness.complete(this);
        } else {
            channel.flush();
        }
    }

    /**
     * One write holds at most one request per pod, so several requests to a pod take several writes. TCP_CORK lets
     * those writes share packets.
     */
    @Override
    void sendRequests(ArrayDeque<Exchange> queue) {
        boolean corked = false;
        long sendableBytes = getSendableBytes();
        unprefetchedCount = queue.size();
        while (!queue.isEmpty() && hasCapacity() && !isWriteBlocked() && sendableBytes > 0) {
            ByteBuf requests = encodeRequests(queue, Math.min(sendableBytes, MAX_WRITE_BYTES));
            sendableBytes -= requests.readableBytes();
            if (written.isEmpty()) {
                requests.release();
                break;
            }
            if (queue.isEmpty() && needsPromptPing() && evidence.tryBeginPing(client.clock.getNanos())) {
                Http2Frames.writePing(requests);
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
        streams.removeTransfer(transfer.streamId);
        // The connection may be dead behind a proxy, and only its close bounds the arrival of an unconfirmed request.
        draining |= !transfer.isConfirmed() || evidence.measureSilenceNanos() >= SILENCE_NANOS;
        writeControlFrame(
                Http2Frames.writeCancel(transfer.streamId, channel.alloc().ioBuffer(16)));
        client.flushLater(channel);
        reportState();
    }

    @Override
    void extendWindow(Transfer transfer, int increment) {
        sendControlFrame(Http2Frames.writeWindowUpdate(
                transfer.streamId, increment, channel.alloc().ioBuffer(16)));
    }

    @Override
    boolean hasUnauthorizedRequest() {
        return evidence.hasUnauthorizedRequest(client.clock.getNanos());
    }

    @Override
    ConnectionEvidence getEvidence() {
        return evidence;
    }

    /** Probes or resets the connection if a confirmation is overdue. Returns whether any request is unconfirmed. */
    boolean checkUnconfirmedRequests() {
        long nowNanos = client.clock.getNanos();
        // TCP_USER_TIMEOUT does not bound the wait in the send buffer. A request that leaves it only now may be
        // retransmitted beyond its arrival bound.
        if (evidence.hasUnauthorizedRequest(
                nowNanos + SendAuthority.RETRANSMISSION_BOUND_NANOS - SendAuthority.ARRIVAL_BOUND_NANOS)) {
            closeConnection(Failure.AUTHORITY_LOST);
        } else {
            evidence.probeIfOverdue(nowNanos);
        }
        resumeIfWindowLimited();
        return evidence.hasUnconfirmedRequest(nowNanos);
    }

    @Override
    void failTransfers(Failure failure) {
        streams.removeTransfersAfter(0).forEach(transfer -> failures.failByClose(transfer, failure));
        evidence.boundArrivals();
    }

    @Override
    void parseInput(ByteBuf input) {
        long nowNanos = client.clock.updateTime();
        evidence.recordReceipt(nowNanos);
        pool.evidence.recordReceipt(nowNanos);
        resumeIfWindowLimited();
        try {
            parser.parseInput(input);
        } catch (ProtocolException e) {
            closeConnection(failures.createProtocolError(String.valueOf(e.getMessage())));
        }
    }

    /** Overlaps the cache misses on requests that were last touched a response time ago. */
    @Override
    public void prefetchStreams(IntArrayList streamIds) {
        int lastStreamId = 0;
        for (int index = 0; index < streamIds.size(); index++) {
            lastStreamId = Math.max(lastStreamId, streamIds.getInt(index));
            Transfer transfer = streams.findTransfer(streamIds.getInt(index));
            if (transfer != null) {
                prefetched.add(transfer.exchange);
            }
        }
        client.prefetcher.prefetchResponses(prefetched);
        prefetched.clear();
        evidence.prefetchConfirmations(lastStreamId, prefetched);
    }

    @Override
    public void onHead(int streamId, ResponseHead head, boolean endOfStream) {
        Transfer transfer = streams.findTransfer(streamId);
        if (transfer == null) {
            return;
        }
        evidence.recordAnswer(transfer, client.clock.getNanos());
        if (!transfer.hasHead() && head.getStatus() >= HttpResponseStatus.OK.code()) {
            failures.recordResponse(transfer, head.getStatus());
            transfer.receiveHead(head);
        }
        if (endOfStream) {
            endStream(transfer);
        }
    }

    @Override
    public void onData(int streamId, byte[] bytes, int start, int count, int paddingBytes, boolean endOfStream) {
        consumedWindowBytes += count + paddingBytes;
        if (consumedWindowBytes > Http2Frames.WINDOW_BYTES / 2) {
            sendControlFrame(Http2Frames.writeWindowUpdate(
                    0, consumedWindowBytes, channel.alloc().ioBuffer()));
            consumedWindowBytes = 0;
        }
        Transfer transfer = streams.findTransfer(streamId);
        if (transfer == null) {
            return;
        }
        if (!transfer.hasHead()) {
            transfer.abortTransfer(
                    new Failure(Failure.Kind.PROTOCOL_ERROR, "The response has DATA before a valid status"));
            return;
        }
        transfer.receiveContent(bytes, start, count, endOfStream);
        if (endOfStream) {
            endStream(transfer);
        } else if (paddingBytes > 0 && !transfer.isReceived()) {
            extendWindow(transfer, paddingBytes);
        }
    }

    @Override
    public void onReset(int streamId, long errorCode) {
        Transfer transfer = streams.removeTransfer(streamId);
        if (transfer != null) {
            evidence.recordAnswer(transfer, client.clock.getNanos());
            failures.failByReset(transfer, errorCode);
            reportState();
        }
    }

    @Override
    public void onPing(long data, boolean isAcknowledgement) {
        if (isAcknowledgement) {
            long nowNanos = client.clock.getNanos();
            evidence.recordPingAck(nowNanos);
            if (needsPromptPing() && evidence.hasUnconfirmedRequest(nowNanos) && evidence.tryBeginPing(nowNanos)) {
                writePing();
            }
        } else {
            sendControlFrame(Http2Frames.writePingAck(data, channel.alloc().ioBuffer()));
        }
    }

    @Override
    public void onGoAway(int lastStreamId, long errorCode) {
        draining = true;
        failures.recordGoAway(lastStreamId, errorCode, streams.getNextStreamId());
        streams.removeTransfersAfter(lastStreamId).forEach(failures::failUnprocessed);
        if (isWriteBlocked()) {
            closeConnection(Failure.CLOSED_BY_CLIENT);
        }
        reportState();
    }

    @Override
    public void onSetting(int identifier, long value) {
        switch (identifier) {
            case Http2CodecUtil.SETTINGS_HEADER_TABLE_SIZE -> encoder.setMaxTableBytes(value);
            case Http2CodecUtil.SETTINGS_MAX_HEADER_LIST_SIZE -> pool.limits.recordAnnouncedSize(value);
            case Http2CodecUtil.SETTINGS_MAX_CONCURRENT_STREAMS -> {
                maxStreamCount = Math.max(1, value);
                hasStreamLimit = true;
            }
            default -> {}
        }
    }

    @Override
    public void onSettingsEnd() {
        maxStreamCount = hasStreamLimit ? maxStreamCount : Integer.MAX_VALUE;
        pool.limits.setMaxStreamCount(maxStreamCount);
        sendControlFrame(Http2Frames.writeSettingsAck(channel.alloc().ioBuffer()));
        readiness.complete(this);
        reportState();
    }

    private void sendControlFrame(ByteBuf frame) {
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
        TcpState state = evidence.isConfirmingPromptly(client.clock.getNanos()) ? null : readTcpState();
        return state == null ? Long.MAX_VALUE : state.getSendableBytes();
    }

    /** Prefetches the head of {@code queue}, as far as the streams suffice, and returns the number of those exchanges. */
    private int prefetchWrites(ArrayDeque<Exchange> queue) {
        long maxCount = Math.min(ExchangePrefetcher.MAX_BATCH_SIZE, maxStreamCount - streams.size());
        for (Iterator<Exchange> iterator = queue.iterator(); prefetched.size() < maxCount && iterator.hasNext(); ) {
            prefetched.add(iterator.next());
        }
        client.prefetcher.prefetchWrites(prefetched);
        int count = prefetched.size();
        prefetched.clear();
        return count;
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
        ByteBuf output = channel.alloc()
                .ioBuffer(
                        (int) Math.min((long) queue.size() * TYPICAL_REQUEST_BYTES, maxBytes) + TYPICAL_REQUEST_BYTES);
        while (!queue.isEmpty() && hasCapacity() && output.readableBytes() < maxBytes) {
            if (queue.size() == unprefetchedCount) {
                unprefetchedCount -= prefetchWrites(queue);
            }
            Exchange exchange = queue.remove();
            if (pool.tryMoveExchange(exchange)) {
                continue;
            }
            Transfer transfer = new Transfer(exchange, this, streams.getNextStreamId());
            switch (exchange.beginWrite(transfer)) {
                case WRITE -> {
                    Http2Frames.writeRequest(transfer, encoder, output);
                    streams.addTransfer(transfer);
                    evidence.recordRequest(transfer);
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

    /** At a direct origin, a permit's second counts from the confirmation of its request. */
    private boolean needsPromptPing() {
        return direct && streams.size() < SELF_CONFIRMING_STREAM_COUNT;
    }

    /** Does not flush: a write error would end the transfers while the caller examines one. */
    private void writePing() {
        writeControlFrame(Http2Frames.writePing(channel.alloc().ioBuffer()));
        client.flushLater(channel);
    }

    /** An unobserved write error would look like a close by the server, after which no request can arrive. */
    private void writeControlFrame(ByteBuf frame) {
        channel.write(frame).addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE);
    }

    private boolean setCorked(boolean corked) {
        return Transports.isEpoll()
                && channel.isActive()
                && channel.config().setOption(EpollChannelOption.TCP_CORK, corked);
    }

    private void endStream(Transfer transfer) {
        streams.removeTransfer(transfer.streamId);
        transfer.receiveEnd();
        reportState();
    }

    private boolean isExhausted() {
        return draining || failures.isOverloaded() || streams.getNextStreamId() > MAX_STREAM_ID;
    }

    private boolean hasCapacity() {
        return !isClosed()
                && !isExhausted()
                && (pool.isExclusive()
                        ? streams.isEmpty()
                        : streams.size() < maxStreamCount
                                && Http2Failures.getRequestNumber(streams.getNextStreamId())
                                        <= pool.limits.getMaxRequestCount());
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
