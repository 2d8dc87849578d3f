package io.ltq.cluster.peer;

import io.ltq.api.PodCredential;
import io.ltq.cluster.ClusterTimes;
import io.ltq.cluster.peer.transport.Frames;
import io.ltq.cluster.peer.transport.OutboundMessage;
import io.ltq.cluster.peer.transport.PeerConnection;
import io.ltq.cluster.peer.transport.TransportContext;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.ltq.engine.spi.LinkHint;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The executor's side of one connection. It holds each request until its result arrives, and gives it back to the
 * router if the connection closes first.
 *
 * <p>The methods that read a frame, {@link #recordFaultDelays} and {@link #retryOpenRequests} run on the connection's event
 * loop. The others are thread-safe.
 */
final class RequestSender {

    /** A message is encoded whole, so its size adds to the buffer memory that a slow owner can occupy. */
    private static final int MAX_REQUESTS_PER_MESSAGE = 128;

    private static final int MAX_QUEUED_REQUESTS_PER_MESSAGE = 4096;

    private record ReadResult(ClusterSession session, int requestNumber, FetchResult result) {}

    private final PeerConnection connection;
    private final TransportContext context;
    private final RequestRouter router;
    private final BodyDownloader bodyDownloader;
    private final FetchCodec codec = new FetchCodec();
    private final List<ReadResult> readResults = new ArrayList<>();
    private final Prefetcher prefetcher = new Prefetcher();
    private final int holderId;
    private final RequestWindow window;

    /** The sessions whose context the owner has; used only while writing frames. */
    private final LongSet announcedSessionIds = new LongOpenHashSet();

    /** The predicates that the owner gives to a new session; used only while writing frames. */
    private @Nullable PredicateSet announcedPredicates;

    /** Dates requests to within a tick, which saves a clock read per request. */
    private volatile int lastTickMillis;

    private volatile boolean closed;

    RequestSender(
            PeerConnection connection, TransportContext context, RequestRouter router, BodyDownloader bodyDownloader) {
        this.connection = connection;
        this.context = context;
        this.router = router;
        this.holderId = router.createHolderId();
        this.bodyDownloader = bodyDownloader;
        this.window = new RequestWindow(context.countPeers());
        this.lastTickMillis = RequestTable.readClockMillis(context.time());
    }

    int getHolderId() {
        return holderId;
    }

    boolean isClosed() {
        return closed;
    }

    /** Sends the requests in {@code slots}, which it does not retain. */
    void sendRequests(ClusterSession session, IntList slots, FetchPriority priority) {
        for (int start = 0; start < slots.size(); start += MAX_REQUESTS_PER_MESSAGE) {
            int[] messageSlots = new int[Math.min(MAX_REQUESTS_PER_MESSAGE, slots.size() - start)];
            slots.getElements(start, messageSlots, 0, messageSlots.length);
            connection.sendMessage(new RequestMessage(this, session, messageSlots), priority);
        }
    }

    /** Holds a request that the owner has started by itself. */
    void adoptRequest(ClusterSession session, int slot) {
        window.openRequest();
        holdRequest(session, slot);
    }

    /** Returns whether this connection held the request. It does not if the session has been closed. */
    boolean releaseRequest(ClusterSession session, int slot) {
        boolean wasHeld = session.getRequests().releaseRequest(slot, holderId);
        if (wasHeld) {
            window.closeRequest();
        }
        return wasHeld;
    }

    int getQueuedCount() {
        return window.getQueuedCount();
    }

    void updateDeadline(ClusterSession session, long deadlineNanos) {
        connection.sendMessage(output -> writeDeadline(output, session, deadlineNanos), FetchPriority.NORMAL);
    }

    void updateCredential(ClusterSession session, PodCredential credential) {
        connection.sendMessage(output -> writeCredential(output, session, credential), FetchPriority.URGENT);
    }

    void closeSession(ClusterSession session) {
        connection.sendMessage(output -> writeCloseSession(output, session), FetchPriority.BACKGROUND);
    }

    void readFollowedLinks(ByteBuf input) {
        int endIndex = Frames.getPayloadEnd(input);
        ClusterSession session = router.findSession(input.readLong());
        while (session != null && input.readerIndex() < endIndex) {
            FetchCodec.Request link = FetchCodec.readRequest(input);
            session.getFollowedLinks().addLink(this, link.number(), link.decodeUrl());
        }
    }

    void readResult(ByteBuf input) {
        ClusterSession session = router.findSession(input.readLong());
        int requestNumber = input.readInt();
        FetchResult result = decodeResult(input, session);
        if (session != null) {
            readResults.add(new ReadResult(session, requestNumber, result));
        }
    }

    /** Delivers the results that {@link #readResult} has collected. Their requests are loaded first, so that the misses overlap. */
    void deliverResults() {
        try {
            int sum = 0;
            for (ReadResult read : readResults) {
                if (!RequestNumber.isFollowedLink(read.requestNumber())) {
                    sum += read.session().getRequests().loadSlot(RequestNumber.getSlot(read.requestNumber()));
                }
            }
            prefetcher.consumeValue(sum);
            for (ReadResult read : readResults) {
                closeRequest(read.session(), read.requestNumber(), read.result());
            }
        } finally {
            readResults.clear();
        }
    }

    /** The request stays open while its body is downloaded, so that a lost connection sends it again. */
    void readLargeResult(ByteBuf input) {
        ClusterSession session = router.findSession(input.readLong());
        int requestNumber = input.readInt();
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
                    body -> closeRequest(session, requestNumber, document.withBody(body, null)));
        }
    }

    void readReturnedRequest(ByteBuf input) {
        ClusterSession session = router.findSession(input.readLong());
        if (session != null) {
            closeRequest(session, input.readInt(), null);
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
        lastTickMillis = RequestTable.readClockMillis(context.time());
        long delayNanos = connection.getFaultDelayNanos();
        if (delayNanos > 0) {
            router.getSessions().stream()
                    .filter(session -> session.hasSender(this))
                    .forEach(session -> session.recordNetworkDelay(delayNanos));
        }
        window.listQueuedSessions().forEach(session -> session.recordFaultDelay(ClusterTimes.TICK_INTERVAL.toNanos()));
    }

    void readOccupancy(ByteBuf input) {
        window.updateSize(input.readLong(), context.countPeers());
    }

    void sendQueuedRequests() {
        if (window.canAdmitQueuedRequests()) {
            connection.sendMessage(this::writeQueuedRequests, FetchPriority.NORMAL);
        }
    }

    void retryOpenRequests() {
        closed = true;
        for (ClusterSession session : router.getSessions()) {
            session.getFollowedLinks().removeLinks(this);
            RequestTable requests = session.getRequests();
            requests.streamHeldSlots().forEach(slot -> {
                if (releaseRequest(session, slot)) {
                    session.recordLostHold(slot);
                    router.retryRequest(session, slot);
                }
            });
        }
        window.drainQueue().forEach(request -> router.retryRequest(request.session(), request.slot()));
    }

    private FetchResult decodeResult(ByteBuf input, @Nullable ClusterSession session) {
        return codec.readResult(input, session == null ? null : session.getContext());
    }

    /** Delivers {@code result}, or routes the request again if that is null. */
    private void closeRequest(ClusterSession session, int requestNumber, @Nullable FetchResult result) {
        int slot = RequestNumber.isFollowedLink(requestNumber)
                ? session.getFollowedLinks().closeLink(this, requestNumber, result)
                : RequestNumber.getSlot(requestNumber);
        if (slot < 0 || !releaseRequest(session, slot)) {
            return;
        }
        if (result == null) {
            session.recordReturn(slot);
            router.retryRequest(session, slot);
            return;
        }
        if (result instanceof Fetched document) {
            router.offerHotDocument(session, slot, document);
        }
        session.deliverResult(slot, result);
    }

    private void writeRequests(ByteBuf output, ClusterSession session, int[] slots) {
        boolean announced = announcedSessionIds.contains(session.getId());
        if (!announced && !session.addSender(this)) {
            return;
        }
        int admittedCount = window.admitRequests(session, slots);
        for (int index = 0; index < admittedCount; index++) {
            holdRequest(session, slots[index]);
        }
        if (!announced) {
            writeOpenSession(output, session);
        }
        writeRequestFrame(output, session, slots, admittedCount);
    }

    /** Their sessions are open at the owner, because closing one there drops its queued requests. */
    private void writeQueuedRequests(ByteBuf output) {
        List<RequestWindow.QueuedRequest> admitted = window.admitQueuedRequests(MAX_QUEUED_REQUESTS_PER_MESSAGE);
        admitted.forEach(request -> holdRequest(request.session(), request.slot()));
        admitted.forEach(request -> writeRequestFrame(output, request.session(), new int[] {request.slot()}, 1));
    }

    /** Must precede encoding, whose failure closes the connection and so retries only the requests that it holds. */
    private void holdRequest(ClusterSession session, int slot) {
        session.getRequests().holdRequest(slot, holderId, lastTickMillis);
        if (session.isClosed()) {
            // Its close() may have passed this slot already.
            releaseRequest(session, slot);
        }
    }

    private void writeRequestFrame(ByteBuf output, ClusterSession session, int[] slots, int count) {
        RequestTable requests = session.getRequests();
        int startIndex = Frames.beginFrame(output, Frames.REQUESTS);
        output.writeLong(session.getId());
        for (int index = 0; index < count; index++) {
            int slot = slots[index];
            FetchPriority priority = requests.getPriority(slot);
            LinkHint hint = priority.isNearSeed() ? session.takeHint(slot) : null;
            requests.writeUrl(slot, output.writeInt(RequestNumber.ofSlot(slot, priority, hint != null)));
            if (hint != null) {
                FetchCodec.writeHint(output, hint);
            }
        }
        Frames.endFrame(output, startIndex);
        context.counters().addCount(PeerCounter.REQUESTS_SENT, count);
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
            FetchCodec.writeCredential(output.writeLong(session.getId()), credential);
            Frames.endFrame(output, startIndex);
        }
    }

    private void writeCloseSession(ByteBuf output, ClusterSession session) {
        if (announcedSessionIds.remove(session.getId())) {
            window.removeSession(session);
            Frames.writeFrame(output, Frames.CLOSE_SESSION, session.getId());
        }
    }

    private record RequestMessage(RequestSender sender, ClusterSession session, int[] slots)
            implements OutboundMessage {
        @Override
        public void writeFrames(ByteBuf output) {
            sender.writeRequests(output, session, slots);
        }

        @Override
        public void onDiscarded() {
            Arrays.stream(slots).forEach(slot -> sender.router.retryRequest(session, slot));
        }
    }
}
