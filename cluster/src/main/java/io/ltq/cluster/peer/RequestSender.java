package io.ltq.cluster.peer;

import io.ltq.api.PodCredential;
import io.ltq.cluster.peer.transport.Frames;
import io.ltq.cluster.peer.transport.OutboundMessage;
import io.ltq.cluster.peer.transport.PeerConnection;
import io.ltq.cluster.peer.transport.TransportContext;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The executor's side of one connection. It holds each request until its result arrives, and gives it back to the
 * router if the connection closes first.
 *
 * <p>{@link #sendRequests}, {@link #releaseCapacity}, {@link #getQueuedCount} and {@link #closeSession} are thread-safe. The
 * other methods run on the connection's event loop.
 */
final class RequestSender {

    /** A message is encoded whole, so its size adds to the buffer memory that a slow owner can occupy. */
    private static final int MAX_REQUESTS_PER_MESSAGE = 32;

    private static final int MAX_QUEUED_REQUESTS_PER_MESSAGE = 4096;

    private final PeerConnection connection;
    private final TransportContext context;
    private final RequestRouter router;
    private final BodyDownloader bodyDownloader;
    private final FetchCodec codec = new FetchCodec();
    private final List<ReceivedResult> receivedResults = new ArrayList<>();
    private final Prefetcher prefetcher = new Prefetcher();
    private final RequestWindow window;

    /** The sessions whose context the owner has; used only while writing frames. */
    private final LongSet announcedSessionIds = new LongOpenHashSet();

    /** The predicates that the owner gives to a new session; used only while writing frames. */
    private @Nullable PredicateSet announcedPredicates;

    /** Dates requests to within a tick, which saves a clock read per request. */
    private volatile long lastTickNanos;

    RequestSender(
            PeerConnection connection, TransportContext context, RequestRouter router, BodyDownloader bodyDownloader) {
        this.connection = connection;
        this.context = context;
        this.router = router;
        this.bodyDownloader = bodyDownloader;
        this.window = new RequestWindow(context.countPeers());
        this.lastTickNanos = context.time().getNanos();
    }

    /** Sends {@code requests}, which the caller must not modify, with one message per run of equal priorities. */
    void sendRequests(ClusterSession session, List<OpenRequest> requests) {
        int start = 0;
        for (int end = 1; end <= requests.size(); end++) {
            FetchPriority priority = requests.get(start).priority;
            if (end == requests.size()
                    || requests.get(end).priority != priority
                    || end - start == MAX_REQUESTS_PER_MESSAGE) {
                connection.sendMessage(
                        new RequestMessage(this, session, requests.subList(start, end)),
                        priority == FetchPriority.URGENT);
                start = end;
            }
        }
    }

    void releaseCapacity() {
        window.closeRequest();
    }

    int getQueuedCount() {
        return window.getQueuedCount();
    }

    void updateDeadline(ClusterSession session, long deadlineNanos) {
        connection.sendMessage(output -> writeDeadline(output, session, deadlineNanos), false);
    }

    void updateCredential(ClusterSession session, PodCredential credential) {
        connection.sendMessage(output -> writeCredential(output, session, credential), true);
    }

    void closeSession(ClusterSession session) {
        connection.sendMessage(output -> writeCloseSession(output, session), false);
    }

    void readResult(ByteBuf input) {
        ClusterSession session = router.findSession(input.readLong());
        int slot = FetchCodec.toSlot(input.readInt());
        FetchResult result = decodeResult(input, session);
        if (session != null) {
            receivedResults.add(new ReceivedResult(session, slot, result));
        }
    }

    /** Delivers the results read so far. Their requests were last used on another core, so they are prefetched. */
    void deliverResults() {
        for (ReceivedResult received : receivedResults) {
            received.session().prefetchRequest(received.slot(), prefetcher);
        }
        for (ReceivedResult received : receivedResults) {
            completeRequest(received.session(), received.slot(), received.result());
        }
        receivedResults.clear();
    }

    /** The request stays open while its body is downloaded, so that a lost connection sends it again. */
    void readLargeResult(ByteBuf input) {
        ClusterSession session = router.findSession(input.readLong());
        int slot = FetchCodec.toSlot(input.readInt());
        long bodyId = input.readLong();
        int bodyLength = input.readInt();
        Fetched document = (Fetched) decodeResult(input, session);
        if (session == null) {
            bodyDownloader.releaseBody(bodyId);
        } else {
            bodyDownloader.obtainBody(
                    bodyId,
                    bodyLength,
                    document.sha256(),
                    body -> completeRequest(session, slot, document.withBody(body, null)));
        }
    }

    void readReturnedRequest(ByteBuf input) {
        ClusterSession session = router.findSession(input.readLong());
        if (session != null) {
            session.retryRequest(FetchCodec.toSlot(input.readInt()));
        }
    }

    void readFaultDelay(ByteBuf input) {
        ClusterSession session = router.findSession(input.readLong());
        if (session != null) {
            session.recordFaultDelay(input.readLong());
        }
    }

    void readPoolDelay(ByteBuf input) {
        ClusterSession session = router.findSession(input.readLong());
        if (session != null) {
            session.markPoolDelayed();
        }
    }

    /**
     * Counts a silent or slow connection as fault delay now, since a deadline may pass before a result arrives. It applies
     * to every session that has used the connection: if this node's network is at fault, its local requests are slow too.
     */
    void recordFaultDelays() {
        lastTickNanos = context.time().getNanos();
        long delayNanos = connection.getFaultDelayNanos();
        if (delayNanos > 0) {
            router.getSessions().stream()
                    .filter(session -> session.hasSender(this))
                    .forEach(session -> session.recordNetworkDelay(delayNanos));
        }
        window.listQueuedSessions()
                .forEach(session -> session.recordFaultDelay(PeerConnection.TICK_INTERVAL.toNanos()));
    }

    void readOccupancy(ByteBuf input) {
        window.updateSize(input.readLong(), context.countPeers());
    }

    void sendQueuedRequests() {
        if (window.canAdmitQueuedRequests()) {
            connection.sendMessage(this::writeQueuedRequests, false);
        }
    }

    /** The time since a request was sent is lost, because the next owner starts its pod's timeout anew. */
    void retryOpenRequests() {
        long nowNanos = context.time().getNanos();
        for (ClusterSession session : router.getSessions()) {
            session.streamRequests(this).forEach(request -> {
                session.recordFaultDelay(nowNanos - request.sentNanos);
                session.retryRequest(request.slot);
            });
        }
        window.drainQueue().forEach(router::retryRequest);
    }

    private FetchResult decodeResult(ByteBuf input, @Nullable ClusterSession session) {
        return codec.readResult(input, session == null ? null : session.getContext());
    }

    private void completeRequest(ClusterSession session, int slot, FetchResult result) {
        OpenRequest request = session.removeRequest(slot);
        if (request != null) {
            router.completeRequest(request, result);
        }
    }

    private void writeRequests(ByteBuf output, ClusterSession session, List<OpenRequest> requests) {
        boolean announced = announcedSessionIds.contains(session.getId());
        if (!announced && !session.addSender(this)) {
            return;
        }
        List<OpenRequest> admitted = requests.subList(0, window.admitRequests(requests));
        holdRequests(admitted);
        if (!announced) {
            writeOpenSession(output, session);
        }
        admitted.forEach(request -> writeRequest(output, request));
    }

    /** Their sessions are open at the owner, because closing one there drops its queued requests. */
    private void writeQueuedRequests(ByteBuf output) {
        List<OpenRequest> admitted = window.admitQueuedRequests(MAX_QUEUED_REQUESTS_PER_MESSAGE);
        holdRequests(admitted);
        admitted.forEach(request -> writeRequest(output, request));
    }

    /** Must precede encoding, whose failure closes the connection and so retries only the requests that it holds. */
    private void holdRequests(List<OpenRequest> requests) {
        requests.forEach(request -> request.session.addRequest(request, this, lastTickNanos));
        context.counters().addCount(PeerCounter.REQUESTS_SENT, requests.size());
    }

    private static void writeRequest(ByteBuf output, OpenRequest request) {
        int startIndex = Frames.beginFrame(output, Frames.REQUEST);
        output.writeLong(request.session.getId()).writeInt(FetchCodec.toRequestNumber(request.slot, request.priority));
        Frames.writeString(output, request.url);
        Frames.endFrame(output, startIndex);
    }

    private void writeOpenSession(ByteBuf output, ClusterSession session) {
        announcedSessionIds.add(session.getId());
        writePredicates(output, session.getContext().predicates());
        int startIndex = Frames.beginFrame(output, Frames.OPEN_SESSION);
        FetchCodec.writeContext(
                output.writeLong(session.getId()),
                session.getContext(),
                session.getExtensionNanos(),
                context.time().getNanos());
        Frames.endFrame(output, startIndex);
    }

    private void writePredicates(ByteBuf output, @Nullable PredicateSet predicates) {
        if (!Objects.equals(predicates, announcedPredicates)) {
            announcedPredicates = predicates;
            int startIndex = Frames.beginFrame(output, Frames.USE_PREDICATES);
            FetchCodec.writePredicates(output, predicates);
            Frames.endFrame(output, startIndex);
        }
    }

    private void writeDeadline(ByteBuf output, ClusterSession session, long deadlineNanos) {
        if (announcedSessionIds.contains(session.getId())) {
            Frames.writeFrame(
                    output,
                    Frames.DEADLINE,
                    session.getId(),
                    deadlineNanos - context.time().getNanos());
        }
    }

    private void writeCredential(ByteBuf output, ClusterSession session, PodCredential credential) {
        if (announcedSessionIds.contains(session.getId())) {
            int startIndex = Frames.beginFrame(output, Frames.CREDENTIAL);
            Frames.writeJson(output.writeLong(session.getId()), credential);
            Frames.endFrame(output, startIndex);
        }
    }

    private void writeCloseSession(ByteBuf output, ClusterSession session) {
        if (announcedSessionIds.remove(session.getId())) {
            window.removeSession(session);
            Frames.writeFrame(output, Frames.CLOSE_SESSION, session.getId());
        }
    }

    private record ReceivedResult(ClusterSession session, int slot, FetchResult result) {}

    private record RequestMessage(RequestSender sender, ClusterSession session, List<OpenRequest> requests)
            implements OutboundMessage {
        @Override
        public void writeFrames(ByteBuf output) {
            sender.writeRequests(output, session, requests);
        }

        @Override
        public void onDiscarded() {
            requests.forEach(sender.router::retryRequest);
        }
    }
}
