package io.ltq.engine.traversal.loading;

import static io.ltq.engine.rdf.TermDictionary.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.api.QueryDelay;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.spi.DelayAccount;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.Representation;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One query's fetch session and the queues of its results. A document's request id is its index. A request is sent
 * again under the same id in two cases: for any representation after negotiation failed, and with reserved space after the {@link
 * BodyBudget} had none for its body. Confined to the query's thread, apart from {@link #receiveResult}.
 */
final class Requester {
    /** Marks the id of a background request, so that any thread can choose the queue for its result. */
    private static final int BACKGROUND_ID_OFFSET = 1 << 30;

    /** With this bound, and as many empty responses assumed at the start, one large seed holds back no request. */
    private static final int MAX_SAMPLED_RESPONSE_BYTES = 64 * 1024;

    private static final int ASSUMED_EMPTY_RESPONSE_COUNT = 16;

    private static final int NOT_ACCEPTABLE_STATUS = 406;
    private static final int SERVER_ERROR_STATUS = 500;

    private final TermDictionary dictionary;
    private final FetchContext fetchContext;
    private final ResultQueue foregroundResults;
    private final ResultQueue backgroundResults;
    private final CompletionQueue completions;
    private final BodyBudget.Account bodies;
    private final Receiver receiver;
    private final FetchSession session;
    private final ContextLoader contexts;
    private final IntSet anyRepresentationIds = new IntOpenHashSet();
    private final IntSet reservedIds = new IntOpenHashSet();
    private final AtomicLong queuedBlockBytes = new AtomicLong();
    private int[] urlTermsByDocumentIndex = IntArrays.EMPTY_ARRAY;
    private int requestCount;
    private int responseCount;
    private long sampledResponseBytes;

    /** Opens a fetch session. {@code wakeUpAction} runs, on any thread, when one of the queues becomes non-empty. */
    Requester(LoaderResources resources, FetchContext fetchContext, TermDictionary dictionary, Runnable wakeUpAction) {
        this.dictionary = dictionary;
        this.fetchContext = fetchContext;
        foregroundResults = new ResultQueue(wakeUpAction);
        backgroundResults = new ResultQueue(wakeUpAction);
        completions = new CompletionQueue(wakeUpAction);
        bodies = resources.bodyBudget().openAccount();
        receiver = new Receiver(this);
        session = resources.fetcher().openSession(fetchContext, receiver);
        contexts = new ContextLoader(session, resources, fetchContext.user());
    }

    FetchSession getSession() {
        return session;
    }

    FetchContext getFetchContext() {
        return fetchContext;
    }

    ContextLoader getContextLoader() {
        return contexts;
    }

    CompletionQueue getCompletions() {
        return completions;
    }

    ResultQueue getForegroundResults() {
        return foregroundResults;
    }

    ResultQueue getBackgroundResults() {
        return backgroundResults;
    }

    void requestDocument(int documentIndex, int urlTerm, FetchPriority priority) {
        urlTermsByDocumentIndex = IntArrays.grow(urlTermsByDocumentIndex, documentIndex + 1);
        urlTermsByDocumentIndex[documentIndex] = urlTerm;
        requestCount++;
        int requestId = priority == FetchPriority.BACKGROUND ? BACKGROUND_ID_OFFSET + documentIndex : documentIndex;
        session.requestDocument(requestId, decodeUrl(documentIndex), priority);
    }

    /** Returns the URL of a document, or {@link TermDictionary#NONE} if it was not requested. */
    int getUrlTerm(int documentIndex) {
        return documentIndex < urlTermsByDocumentIndex.length ? urlTermsByDocumentIndex[documentIndex] : NONE;
    }

    String decodeUrl(int documentIndex) {
        int term = urlTermsByDocumentIndex[documentIndex];
        return new String(dictionary.getArray(term), dictionary.getOffset(term), dictionary.getLength(term), UTF_8);
    }

    /** Must see each dequeued result for a document first. Returns false if the request was sent again instead. */
    boolean acceptResult(int requestId, FetchResult result) {
        if (result instanceof FetchResult.Fetched fetched && fetched.projection() != null) {
            queuedBlockBytes.addAndGet(-fetched.body().length);
            if (bodies.hasHolds()) {
                releaseBody(requestId);
            }
        }
        if (!reservedIds.isEmpty() && reservedIds.remove(requestId) && !hasUnparsedBody(result)) {
            releaseBody(requestId);
        }
        if (result instanceof FetchResult.Missed missed
                && isNegotiationFailure(requestId, missed.httpStatus())
                && anyRepresentationIds.add(requestId)) {
            repeatRequest(requestId);
            return false;
        }
        responseCount++;
        if (result instanceof FetchResult.Fetched fetched) {
            sampledResponseBytes += Math.min(fetched.body().length, MAX_SAMPLED_RESPONSE_BYTES);
        }
        return true;
    }

    /** Returns whether {@code body} is held until {@link #releaseBody}. If not, it will arrive again. Thread-safe. */
    private boolean holdOrRefetch(int requestId, byte[] body) {
        if (bodies.tryHoldBody(requestId, body)) {
            return true;
        }
        bodies.reserveBytes(
                requestId,
                body.length,
                () -> completions.execute(() -> {
                    reservedIds.add(requestId);
                    repeatRequest(requestId);
                }));
        return false;
    }

    /**
     * As {@link #holdOrRefetch}, until {@link #acceptResult}. {@link #isBacklogged} normally keeps the queued blocks below
     * the query's share, so only those beyond it take the node's lock and space.
     */
    private boolean holdOrRefetchBlock(int requestId, byte[] block) {
        if (queuedBlockBytes.addAndGet(block.length) <= bodies.getShareBytes() || holdOrRefetch(requestId, block)) {
            return true;
        }
        queuedBlockBytes.addAndGet(-block.length);
        return false;
    }

    void releaseBody(int requestId) {
        bodies.releaseRequest(requestId);
    }

    /** Expects the unread responses to have the mean size of the earlier ones. */
    boolean isBacklogged() {
        return bodies.isBacklogged(
                sampledResponseBytes / (responseCount + ASSUMED_EMPTY_RESPONSE_COUNT) * (requestCount - responseCount));
    }

    long getBudgetWaitNanos() {
        return bodies.getWaitNanos();
    }

    boolean hasUnparsedBodies() {
        return bodies.hasHolds();
    }

    void recordDelays(DelayAccount account) {
        session.recordDelays(account);
        account.recordTotal(bodies, QueryDelay.Cause.MEMORY, bodies.getWaitNanos());
    }

    long getRetainedBytes() {
        return bodies.getChargedBytes()
                + contexts.getRetainedBytes()
                + (long) Integer.BYTES * urlTermsByDocumentIndex.length;
    }

    /** Withdraws the open requests, and discards the queued results and all later ones. */
    void close() {
        receiver.requester = null;
        foregroundResults.close();
        backgroundResults.close();
        completions.close();
        bodies.close();
        session.close();
    }

    /** Runs on any thread. A body is charged here, because it may wait in its queue. */
    private void receiveResult(int taggedId, FetchResult result) {
        boolean isBackground = taggedId >= BACKGROUND_ID_OFFSET;
        int requestId = isBackground ? taggedId - BACKGROUND_ID_OFFSET : taggedId;
        if (requestId < 0) {
            // Bodies that wait for a context may fill the budget, so the context must not wait for them.
            foregroundResults.onResult(requestId, ContextLoader.limitSize(result));
        } else if (!(result instanceof FetchResult.Fetched fetched)
                || (fetched.projection() != null
                        ? holdOrRefetchBlock(requestId, fetched.body())
                        : holdOrRefetch(requestId, fetched.body()))) {
            (isBackground ? backgroundResults : foregroundResults).onResult(requestId, result);
        }
    }

    /**
     * Node Solid Server answers 500 for a file that it cannot convert. Only Notation3 has its triples without that conversion; an
     * unconverted page would pass for {@code not_rdf}.
     */
    private boolean isNegotiationFailure(int documentIndex, int httpStatus) {
        return httpStatus == NOT_ACCEPTABLE_STATUS
                || (httpStatus == SERVER_ERROR_STATUS
                        && decodeUrl(documentIndex).endsWith(".n3"));
    }

    private void repeatRequest(int requestId) {
        Representation representation =
                anyRepresentationIds.contains(requestId) ? Representation.ANY : Representation.RDF;
        session.requestDocument(requestId, representation.qualifyUrl(decodeUrl(requestId)), FetchPriority.NORMAL);
        session.flushRequests();
    }

    private static boolean hasUnparsedBody(FetchResult result) {
        return result instanceof FetchResult.Fetched fetched && fetched.projection() == null;
    }

    /** An open request keeps its listener reachable after the query has stopped, so the listener lets go of the query. */
    private static final class Receiver implements FetchListener {
        private volatile @Nullable Requester requester;

        Receiver(Requester requester) {
            this.requester = requester;
        }

        @Override
        public void onResult(int requestId, FetchResult result) {
            Requester target = requester;
            if (target != null) {
                target.receiveResult(requestId, result);
            }
        }
    }
}
