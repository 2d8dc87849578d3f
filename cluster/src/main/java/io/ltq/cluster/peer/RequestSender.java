package io.ltq.cluster.peer;

import io.ltq.cluster.peer.transport.Frames;
import io.ltq.cluster.peer.transport.OutboundMessage;
import io.ltq.cluster.peer.transport.PeerConnection;
import io.ltq.cluster.peer.transport.TransportContext;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The executor's side of one connection. It holds each request until its result arrives, and gives it back to the
 * router if the connection closes first.
 *
 * <p>{@link #sendRequest} and {@link #closeSession} only queue a message and are thread-safe. All state is confined to
 * the connection's event loop.
 */
final class RequestSender {
    /** Bounds what one executor can make an owner queue, results included. Further requests wait here. */
    static final int MAX_OPEN_REQUEST_COUNT = 1 << 16;

    private final PeerConnection connection;
    private final TransportContext context;
    private final RequestRouter router;
    private final BodyDownloader bodyDownloader;
    private final FetchCodec codec = new FetchCodec();
    private final Map<ClusterSession, RemoteSession> sessions = new HashMap<>();
    private final Long2ObjectMap<RemoteSession> sessionsById = new Long2ObjectOpenHashMap<>();
    private final Queue<RequestMessage> backlog = new ArrayDeque<>();
    private long nextSessionId;
    private int nextSequenceNumber;
    private int openRequestCount;

    /** Dates requests to within a tick, which saves a clock read per request. */
    private long lastTickNanos;

    /** A session whose context the owner has received, with its open requests by request number. */
    private record RemoteSession(long id, ClusterSession session, Int2ObjectMap<RequestMessage> requests) {}

    RequestSender(
            PeerConnection connection, TransportContext context, RequestRouter router, BodyDownloader bodyDownloader) {
        this.connection = connection;
        this.context = context;
        this.router = router;
        this.bodyDownloader = bodyDownloader;
        this.lastTickNanos = context.time().getNanos();
    }

    void sendRequest(OpenRequest request) {
        connection.sendMessage(new RequestMessage(request), request.urgent());
    }

    void closeSession(ClusterSession session) {
        connection.sendMessage(output -> writeCloseSession(output, session), false);
    }

    void readResult(ByteBuf input) {
        long sessionId = input.readLong();
        int requestNumber = input.readInt();
        completeRequest(sessionId, requestNumber, decodeResult(input, sessionId));
    }

    /** The request stays open while its body is downloaded, so that a lost connection sends it again. */
    void readLargeResult(ByteBuf input) {
        long sessionId = input.readLong();
        int requestNumber = input.readInt();
        long bodyId = input.readLong();
        int bodyLength = input.readInt();
        Fetched document = (Fetched) decodeResult(input, sessionId);
        if (sessionsById.containsKey(sessionId)) {
            bodyDownloader.obtainBody(
                    bodyId,
                    bodyLength,
                    document.sha256(),
                    body -> completeRequest(sessionId, requestNumber, FetchCodec.replaceBody(document, body)));
        } else {
            bodyDownloader.releaseBody(bodyId);
        }
    }

    void readReturnedRequest(ByteBuf input) {
        OpenRequest request = removeRequest(input.readLong(), input.readInt());
        if (request != null) {
            router.retryRequest(request);
        }
    }

    void readFaultDelay(ByteBuf input) {
        RemoteSession remote = sessionsById.get(input.readLong());
        if (remote != null) {
            remote.session().recordFaultDelay(input.readLong());
        }
    }

    /** Counts the owner's silence as fault delay now, since a deadline may pass before the connection is closed. */
    void recordStallDelay() {
        lastTickNanos = context.time().getNanos();
        long stallNanos = connection.getStallNanos();
        if (stallNanos > 0) {
            sessions.values().stream()
                    .filter(remote -> !remote.requests().isEmpty())
                    .forEach(remote -> remote.session().recordFaultDelay(stallNanos));
        }
        backlog.stream()
                .map(message -> message.request.session())
                .distinct()
                .forEach(session -> session.recordFaultDelay(PeerConnection.TICK_INTERVAL.toNanos()));
    }

    void sendBacklog() {
        for (int count = Math.min(backlog.size(), MAX_OPEN_REQUEST_COUNT - openRequestCount); count > 0; count--) {
            connection.sendMessage(backlog.remove(), false);
        }
    }

    /** The time since a request was sent is lost, because the next owner starts its pod's timeout anew. */
    void retryOpenRequests() {
        long nowNanos = context.time().getNanos();
        for (RemoteSession remote : sessions.values()) {
            for (RequestMessage message : remote.requests().values()) {
                remote.session().recordFaultDelay(nowNanos - message.sentNanos);
                router.retryRequest(message.request);
            }
        }
        backlog.forEach(RequestMessage::onDiscarded);
        sessions.clear();
        sessionsById.clear();
        backlog.clear();
    }

    /** The result of a closed session is decoded too, since the codec has state. */
    private FetchResult decodeResult(ByteBuf input, long sessionId) {
        RemoteSession remote = sessionsById.get(sessionId);
        return codec.readResult(
                input, remote == null ? 0 : remote.session().getContext().acceptedAtNanos());
    }

    private void completeRequest(long sessionId, int requestNumber, FetchResult result) {
        OpenRequest request = removeRequest(sessionId, requestNumber);
        if (request != null) {
            router.completeRequest(request, result);
        }
    }

    private @Nullable OpenRequest removeRequest(long sessionId, int requestNumber) {
        RemoteSession remote = sessionsById.get(sessionId);
        RequestMessage message = remote == null ? null : remote.requests().remove(requestNumber);
        if (message == null) {
            return null;
        }
        openRequestCount--;
        return message.request;
    }

    private void writeRequest(ByteBuf output, RequestMessage message) {
        if (openRequestCount >= MAX_OPEN_REQUEST_COUNT) {
            backlog.add(message);
            return;
        }
        ClusterSession session = message.request.session();
        RemoteSession remote = sessions.get(session);
        if (remote == null) {
            if (!session.addSender(this)) {
                return;
            }
            remote = new RemoteSession(nextSessionId++, session, new Int2ObjectOpenHashMap<>());
            writeOpenSession(output, remote);
        }
        int requestNumber = FetchCodec.toRequestNumber(nextSequenceNumber++, message.request.urgent());
        message.sentNanos = lastTickNanos;
        remote.requests().put(requestNumber, message);
        openRequestCount++;
        int startIndex = Frames.beginFrame(output, Frames.REQUEST);
        Frames.writeString(output.writeLong(remote.id()).writeInt(requestNumber), message.request.url());
        Frames.endFrame(output, startIndex);
        context.counters().addCount(PeerCounter.REQUESTS_SENT, 1);
    }

    private void writeOpenSession(ByteBuf output, RemoteSession remote) {
        ClusterSession session = remote.session();
        sessions.put(session, remote);
        sessionsById.put(remote.id(), remote);
        int startIndex = Frames.beginFrame(output, Frames.OPEN_SESSION);
        FetchCodec.writeContext(
                output.writeLong(remote.id()),
                session.getContext(),
                session.getFaultDelayNanos(),
                context.time().getNanos());
        Frames.endFrame(output, startIndex);
    }

    private void writeCloseSession(ByteBuf output, ClusterSession session) {
        RemoteSession remote = sessions.remove(session);
        if (remote != null) {
            sessionsById.remove(remote.id());
            openRequestCount -= remote.requests().size();
            Frames.writeFrame(output, Frames.CLOSE_SESSION, remote.id());
        }
    }

    private final class RequestMessage implements OutboundMessage {
        private final OpenRequest request;
        private long sentNanos;

        RequestMessage(OpenRequest request) {
            this.request = request;
        }

        @Override
        public void writeFrames(ByteBuf output) {
            writeRequest(output, this);
        }

        @Override
        public void onDiscarded() {
            router.retryRequest(request);
        }
    }
}
