package io.ltq.cluster.peer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.ltq.cluster.peer.replay.ReplayingFetcher;
import io.ltq.cluster.peer.replay.ResultHistory;
import io.ltq.cluster.peer.replay.RetainedSession;
import io.ltq.cluster.peer.transport.Frames;
import io.ltq.cluster.peer.transport.PeerConnection;
import io.ltq.cluster.peer.transport.TransportContext;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchResult.Fetched;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.traversal.loading.BodyBudget;
import io.ltq.fetch.BatchedListener;
import io.netty.buffer.ByteBuf;
import io.netty.util.concurrent.EventExecutor;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The owner's side of one connection: it passes requests to the local fetcher and queues the results. If the connection is
 * lost, its sessions pass to the {@link ReplayingFetcher}. Confined to the connection's event loop, except where a
 * method says otherwise.
 */
final class RequestServer {
    private static final Logger LOG = LoggerFactory.getLogger(RequestServer.class);
    private static final byte[] NO_BODY = new byte[0];

    private final PeerConnection connection;
    private final TransportContext context;
    private final ReplayingFetcher localFetcher;
    private final ToIntFunction<String> shardFunction;
    private final ResultHistory history;
    private final FetchCodec codec = new FetchCodec();
    private final Long2ObjectMap<ServedSession> sessions = new Long2ObjectOpenHashMap<>();
    private final List<ServedSession> unflushedSessions = new ArrayList<>();

    private final AnnouncedBodies announcedBodies;
    /** Few of the sessions have a large body, and visiting the others on each tick would cost a cache miss each. Thread-safe. */
    private final Set<AnnouncedBodies.Session> openBodySessions = new CopyOnWriteArraySet<>();

    private @Nullable PredicateSet nextPredicates;

    RequestServer(
            PeerConnection connection,
            TransportContext context,
            ReplayingFetcher localFetcher,
            ToIntFunction<String> shardFunction,
            BodyBudget bodyBudget) {
        announcedBodies = new AnnouncedBodies(bodyBudget, context.time());
        this.connection = connection;
        this.context = context;
        this.localFetcher = localFetcher;
        this.shardFunction = shardFunction;
        this.history = new ResultHistory(context, connection.getAllocator());
    }

    void recordResults(ByteBuf batch) {
        history.recordResults(batch);
    }

    /** Drops the oldest part of the history, and marks a point from which it can be decoded after a later call. */
    void trimHistory() {
        history.trimHistory();
        if (!sessions.isEmpty()) {
            connection.sendMessage(output -> codec.resetContentType(), FetchPriority.BACKGROUND);
        }
    }

    void readPredicates(ByteBuf input) {
        nextPredicates = FetchCodec.readPredicates(input);
    }

    void readOpenSession(ByteBuf input) {
        long sessionId = input.readLong();
        FetchContext fetchContext =
                FetchCodec.readContext(input, nextPredicates, context.time().getNanos());
        sessions.put(sessionId, new ServedSession(sessionId, fetchContext));
    }

    void readRequests(ByteBuf input) {
        history.recordRequests(input);
        int endIndex = Frames.getPayloadEnd(input);
        ServedSession session = sessions.get(input.readLong());
        while (input.readerIndex() < endIndex) {
            FetchCodec.Request request = FetchCodec.readRequest(input);
            if (request.hint() != null) {
                session.follower.addHint(request.number(), request.decodeUrl(), request.hint());
            }
            session.requestDocument(request.number(), request.encodedUrl());
        }
    }

    void readDeadline(ByteBuf input) {
        ServedSession session = sessions.get(input.readLong());
        session.localSession.updateDeadline(context.time().getNanos() + input.readLong());
    }

    void readCredential(ByteBuf input) {
        sessions.get(input.readLong()).localSession.updateCredential(requireNonNull(FetchCodec.readCredential(input)));
    }

    void readCloseSession(ByteBuf input) {
        flushSessions();
        ServedSession session = sessions.remove(input.readLong());
        session.localSession.close();
        session.closeBodies();
    }

    void readChunkRequest(ByteBuf input) {
        byte[] body = announcedBodies.getBody(input.readLong());
        int offset = Math.toIntExact(input.readLong());
        int length = Math.toIntExact(input.readLong());
        connection.sendMessage(
                output -> {
                    int startIndex = Frames.beginFrame(output, Frames.BODY_CHUNK);
                    Frames.endFrame(output.writeBytes(body, offset, length), startIndex);
                },
                FetchPriority.URGENT);
    }

    void readBodyRelease(ByteBuf input) {
        announcedBodies.releaseBody(input.readLong());
    }

    void flushSessions() {
        for (ServedSession session : unflushedSessions) {
            context.counters().addCount(PeerCounter.REQUESTS_SERVED, session.unflushedRequestCount);
            session.unflushedRequestCount = 0;
            session.localSession.flushRequests();
        }
        unflushedSessions.clear();
    }

    void reportOccupancy() {
        if (!sessions.isEmpty()) {
            long occupancy = RequestWindow.computeOccupancy(
                    localFetcher.getBacklogCount(),
                    localFetcher.getOpenRequestCount(),
                    Runtime.getRuntime().maxMemory());
            connection.sendMessage(
                    output -> Frames.writeFrame(output, Frames.OCCUPANCY, occupancy), FetchPriority.BACKGROUND);
        }
    }

    void releaseExpiredReservations() {
        openBodySessions.forEach(AnnouncedBodies.Session::releaseExpiredReservations);
    }

    void reportFaultDelays() {
        boolean isLagging = localFetcher.isLagging();
        for (ServedSession session : sessions.values()) {
            // Polling a session costs several dependent cache misses, and an owner has one for each query of the
            // cluster.
            if (!isLagging && !session.wasFaultDelayed && session.bodies == null) {
                continue;
            }
            long increaseNanos =
                    session.localSession.getFaultDelayNanos() + session.getBodyWaitNanos() - session.reportedDelayNanos;
            if (increaseNanos > 0) {
                session.reportedDelayNanos += increaseNanos;
                if (session.localSession.hasPoolDelay()) {
                    connection.sendMessage(
                            output -> Frames.writeFrame(output, Frames.POOL_DELAY, session.id),
                            FetchPriority.BACKGROUND);
                }
                connection.sendMessage(
                        output -> Frames.writeFrame(output, Frames.FAULT_DELAY, session.id, increaseNanos),
                        FetchPriority.NORMAL);
            }
        }
    }

    void closeSessions() {
        // Without a lease this node may be the one that is cut off, and then its timeouts are not the pods' fault.
        boolean hasLease = context.membership().hasLease();
        Map<Long, RetainedSession> retainedById = new HashMap<>();
        for (ServedSession session : sessions.values()) {
            session.closeBodies();
            if (hasLease && session.fetchContext.queryHash() != FetchContext.NO_QUERY_HASH) {
                retainedById.put(session.id, new RetainedSession(session.fetchContext, session.localSession));
            } else {
                session.localSession.close();
            }
        }
        if (retainedById.isEmpty()) {
            history.clearHistory();
        } else {
            retainSessions(retainedById);
        }
        sessions.clear();
        announcedBodies.releaseAllBodies();
    }

    /** Passes the history to another thread, because decoding that of a large query would stall the event loop. */
    private void retainSessions(Map<Long, RetainedSession> retainedById) {
        CompletableFuture<Void> restored = CompletableFuture.runAsync(
                        () -> history.restoreSessions(
                                retainedById, RequestServer::restoreRequest, new FetchCodec()::readResult),
                        context.backgroundExecutor())
                .whenComplete((unused, failure) -> {
                    if (failure != null) {
                        LOG.warn("Cannot decode the result history; resumed queries fetch the rest again", failure);
                    }
                    history.clearHistory();
                    retainedById.values().forEach(localFetcher::retainSession);
                });
        retainedById.forEach((sessionId, retained) ->
                sessions.get(sessionId.longValue()).retained = restored.thenApply(unused -> retained));
    }

    private static void restoreRequest(ByteBuf input, RetainedSession session) {
        FetchCodec.Request request = FetchCodec.readRequest(input);
        session.addRequest(request.number(), request.decodeUrl());
    }

    private final class ServedSession implements BatchedListener {
        private final long id;
        private final FetchContext fetchContext;
        private final FetchSession localSession;
        private final LinkFollower follower = new LinkFollower(shardFunction);

        /** Null until the first large body. Each tick visits thousands of sessions, of which few have one. */
        private volatile AnnouncedBodies.@Nullable Session bodies;

        /** Guarded by this. */
        private boolean hasClosedBodies;

        private volatile boolean wasFaultDelayed;
        private int unflushedRequestCount;
        private long reportedDelayNanos;

        /** Receives the results once the connection is lost; completes when the history is decoded. */
        private volatile @Nullable CompletableFuture<RetainedSession> retained;

        ServedSession(long id, FetchContext fetchContext) {
            this.id = id;
            this.fetchContext = fetchContext;
            this.localSession = localFetcher.openSession(fetchContext, this, this::queueReturn);
        }

        @Override
        public EventExecutor getEventLoop() {
            return connection.getEventLoop();
        }

        @Override
        public int loadState(int requestNumber) {
            return (int) (id + fetchContext.acceptedAtNanos());
        }

        @Override
        public void onFirstFaultDelay() {
            wasFaultDelayed = true;
        }

        /** Runs on any thread. */
        @Override
        public void onResult(int requestNumber, FetchResult result) {
            CompletableFuture<RetainedSession> receiver = retained;
            if (receiver != null) {
                receiver.thenAccept(session -> session.addResult(requestNumber, result));
                return;
            }
            if (RequestNumber.isHinted(requestNumber)) {
                followLinks(follower.selectLinks(requestNumber, result));
            }
            if (result instanceof Fetched document && document.body().length > BodyDownloader.CHUNK_BYTES) {
                announceDocument(requestNumber, document);
            } else {
                connection.sendMessage(
                        output -> writeResult(output, requestNumber, result), RequestNumber.getPriority(requestNumber));
            }
        }

        /** Runs on any thread. */
        private void announceDocument(int requestNumber, Fetched document) {
            long bodyId = getOrOpenBodies().addBody(document.body(), () -> queueReturn(requestNumber));
            if (bodyId != AnnouncedBodies.NO_BODY_ID) {
                connection.sendMessage(
                        output -> writeLargeResult(output, requestNumber, bodyId, document),
                        RequestNumber.getPriority(requestNumber));
            }
        }

        /** Runs on any thread. The executor learns of the links before it can find them in their document. */
        private void followLinks(List<LinkFollower.Link> links) {
            if (links.isEmpty()) {
                return;
            }
            connection.sendMessage(output -> writeLinks(output, links), FetchPriority.BACKGROUND);
            getEventLoop().execute(() -> {
                if (sessions.containsKey(id)) {
                    links.forEach(link ->
                            requestDocument(link.requestNumber(), link.url().getBytes(UTF_8)));
                    context.counters().addCount(PeerCounter.LINKS_FOLLOWED, links.size());
                    flushSessions();
                }
            });
        }

        private synchronized AnnouncedBodies.Session getOrOpenBodies() {
            AnnouncedBodies.Session current = bodies;
            if (current == null) {
                current = announcedBodies.openSession();
                bodies = current;
                if (hasClosedBodies) {
                    current.close();
                } else {
                    openBodySessions.add(current);
                }
            }
            return current;
        }

        private synchronized void closeBodies() {
            hasClosedBodies = true;
            AnnouncedBodies.Session current = bodies;
            if (current != null) {
                current.close();
                openBodySessions.remove(current);
            }
        }

        private long getBodyWaitNanos() {
            AnnouncedBodies.Session current = bodies;
            return current == null ? 0 : current.getWaitNanos();
        }

        private void requestDocument(int requestNumber, byte[] url) {
            localSession.requestEncodedUrl(requestNumber, url, RequestNumber.getPriority(requestNumber));
            if (unflushedRequestCount++ == 0) {
                unflushedSessions.add(this);
            }
        }

        private void writeLinks(ByteBuf output, List<LinkFollower.Link> links) {
            int startIndex = Frames.beginFrame(output, Frames.FOLLOWED_LINKS);
            output.writeLong(id);
            links.forEach(link -> Frames.writeString(output.writeInt(link.requestNumber()), link.url()));
            Frames.endFrame(output, startIndex);
        }

        /** Runs on any thread. */
        private void queueReturn(int requestNumber) {
            connection.sendMessage(
                    output -> Frames.endFrame(output, beginReply(output, Frames.RETURNED, requestNumber)),
                    FetchPriority.NORMAL);
        }

        private void writeResult(ByteBuf output, int requestNumber, FetchResult result) {
            int startIndex = beginReply(output, Frames.RESULT, requestNumber);
            codec.writeResult(output, result, fetchContext.acceptedAtNanos());
            Frames.endFrame(output, startIndex);
        }

        private void writeLargeResult(ByteBuf output, int requestNumber, long bodyId, Fetched document) {
            int startIndex = beginReply(output, Frames.LARGE_RESULT, requestNumber);
            output.writeLong(bodyId).writeInt(document.body().length);
            codec.writeResult(output, document.withBody(NO_BODY, null), fetchContext.acceptedAtNanos());
            // The history omits this frame.
            codec.resetContentType();
            Frames.endFrame(output, startIndex);
        }

        private int beginReply(ByteBuf output, byte type, int requestNumber) {
            int startIndex = Frames.beginFrame(output, type);
            output.writeLong(id).writeInt(requestNumber);
            return startIndex;
        }
    }
}
