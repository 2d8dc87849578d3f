package io.ltq.engine.traversal.loading;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.api.Access;
import io.ltq.api.Outcome;
import io.ltq.engine.rdf.DocumentIndexCache;
import io.ltq.engine.rdf.DocumentIndexCache.SharedIndex;
import io.ltq.engine.rdf.DocumentParser;
import io.ltq.engine.rdf.IndexedDocument;
import io.ltq.engine.rdf.ParseResult;
import io.ltq.engine.rdf.PredicateFilter;
import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.rdf.RdfSyntax;
import io.ltq.engine.rdf.SourceDocument;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.concurrent.CompletableFuture;

/**
 * Requests one query's documents and parses the responses. Most arrive as blocks of triples. Of the bodies, small
 * ones are parsed on the query's thread; large ones and JSON-LD are indexed on another. Confined to the query's thread.
 */
public final class DocumentLoader {
    /** The cost of handling one response, in the steps by which traversal is sliced. */
    private static final int STEPS_PER_RESULT = 8;

    private static final int PARSED_BYTES_PER_STEP = 32;
    private static final int MAX_BATCH_RESULTS = 32;
    private static final int MAX_BATCH_BYTES = 64 * 1024;
    private static final int MAX_CONTEXTS_PER_DOCUMENT = 16;

    /** Marks the id of a background request, so that any thread can choose the queue for its result. */
    private static final int BACKGROUND_ID_OFFSET = 1 << 30;

    /** A body that waits for its index or a context. */
    private record IndexRequest(int documentIndex, SourceDocument source, DocumentOutcome.Read outcome) {}

    private final TermDictionary dictionary;
    private final DocumentIndexCache indexCache;
    private final String user;
    private final LoadListener listener;
    private final CompletionQueue completions;
    private final FetchSession session;
    private final ResultQueue foregroundResults;
    private final ResultQueue backgroundResults;
    private final BatchParser parser;
    private final ContextLoader contexts;
    private final IndexedDocumentReader indexReader;
    private final Int2ObjectMap<SharedIndex> heldIndexes = new Int2ObjectOpenHashMap<>();
    private final Prefetcher prefetcher = new Prefetcher();
    private int[] urlTermsByDocumentIndex = IntArrays.EMPTY_ARRAY;
    private String lastInlineContentType = "";

    /** Opens a fetch session. {@code wakeUpAction} runs, on any thread, whenever {@link #hasWork} becomes true. */
    public DocumentLoader(
            LoaderResources resources,
            FetchContext context,
            TripleProjection projection,
            Runnable wakeUpAction,
            LoadListener listener) {
        this.listener = listener;
        dictionary = projection.getDictionary();
        indexCache = resources.indexCache();
        user = context.user();
        PredicateFilter filter = projection.createFilter();
        parser = new BatchParser(new DocumentParser(dictionary, filter), listener);
        foregroundResults = new ResultQueue(wakeUpAction);
        backgroundResults = new ResultQueue(wakeUpAction);
        completions = new CompletionQueue(wakeUpAction);
        indexReader = new IndexedDocumentReader(projection, resources, completions, listener, this::releaseIndex);
        session = resources
                .fetcher()
                .openSession(
                        context.withPredicates(filter.getPredicates()),
                        createListener(foregroundResults, backgroundResults));
        contexts = new ContextLoader(session);
    }

    /** Queues a request until {@link #flushRequests}. */
    public void requestDocument(int documentIndex, int urlTerm, FetchPriority priority) {
        urlTermsByDocumentIndex = IntArrays.grow(urlTermsByDocumentIndex, documentIndex + 1);
        urlTermsByDocumentIndex[documentIndex] = urlTerm;
        int requestId = priority == FetchPriority.BACKGROUND ? BACKGROUND_ID_OFFSET + documentIndex : documentIndex;
        session.requestDocument(requestId, decodeUrl(documentIndex), priority);
    }

    /** See {@link FetchSession#reserveSlice}. */
    public long reserveSlice(int knownUrlCount) {
        return session.reserveSlice(knownUrlCount);
    }

    public void flushRequests() {
        session.flushRequests();
    }

    public boolean isRequested(int documentIndex) {
        return documentIndex < urlTermsByDocumentIndex.length && urlTermsByDocumentIndex[documentIndex] != NONE;
    }

    public boolean hasWork() {
        return hasForegroundResults()
                || backgroundResults.hasResults()
                || completions.hasTask()
                || indexReader.hasWork();
    }

    public boolean hasForegroundResults() {
        return foregroundResults.hasResults();
    }

    /** Handles some responses or part of a large document, and returns the cost in steps. Requires {@link #hasWork}. */
    public int runTask() {
        if (completions.hasTask()) {
            completions.runTask();
            return STEPS_PER_RESULT;
        }
        ResultQueue results = hasForegroundResults() ? foregroundResults : backgroundResults;
        return results.hasResults() ? acceptResults(results) : STEPS_PER_RESULT + indexReader.copyTriples();
    }

    /** Returns the time by which the engine itself, through a fault or its memory limit, has delayed the query. */
    public long getEngineDelayNanos() {
        return session.getFaultDelayNanos() + indexReader.getPermitWaitNanos();
    }

    public void updateDeadline(long deadlineNanos) {
        session.updateDeadline(deadlineNanos);
    }

    public long getRetainedBytes() {
        long indexBytes = 0;
        for (SharedIndex index : heldIndexes.values()) {
            indexBytes += index.getBytesPerHolder();
        }
        return indexBytes + contexts.getRetainedBytes() + (long) Integer.BYTES * urlTermsByDocumentIndex.length;
    }

    /** Withdraws the open requests. The listener receives nothing more. */
    public void stopLoading() {
        foregroundResults.close();
        backgroundResults.close();
        completions.close();
        indexReader.discardCopies();
        heldIndexes.values().forEach(SharedIndex::releaseIndex);
        heldIndexes.clear();
        session.close();
    }

    /** Lets another query expand a large document. Call it when this query's memory is released. */
    public void releasePermit() {
        indexReader.releasePermit();
    }

    /** Static, because an open request keeps the listener reachable after the query has released its memory. */
    private static FetchListener createListener(ResultQueue foregroundResults, ResultQueue backgroundResults) {
        return (requestId, result) -> {
            if (requestId < BACKGROUND_ID_OFFSET) {
                foregroundResults.onResult(requestId, result);
            } else {
                backgroundResults.onResult(requestId - BACKGROUND_ID_OFFSET, result);
            }
        };
    }

    private int acceptResults(ResultQueue results) {
        int maxCount = Math.min(results.acquireResults(), MAX_BATCH_RESULTS);
        prefetchResults(results, maxCount);
        int count = 0;
        for (; count < maxCount && parser.getByteCount() < MAX_BATCH_BYTES; count++) {
            acceptResult(results.peekRequestId(0), results.removeResult());
        }
        int stepCount = count * STEPS_PER_RESULT + parser.getByteCount() / PARSED_BYTES_PER_STEP;
        parser.finishBatch();
        return stepCount;
    }

    /** Overlaps the cache misses of {@code count} results. The shorter a loop, the more of them are in flight. */
    private void prefetchResults(ResultQueue results, int count) {
        for (int index = 0; index < count; index++) {
            int requestId = results.peekRequestId(index);
            if (requestId >= 0) {
                listener.prefetchDocument(requestId);
                dictionary.prefetchTerm(urlTermsByDocumentIndex[requestId]);
            }
        }
        for (int index = 0; index < count; index++) {
            if (results.peekResult(index) instanceof FetchResult.Fetched fetched) {
                prefetcher.consumeValue(fetched.body().length + fetched.sha256().length);
            }
        }
        for (int index = 0; index < count; index++) {
            if (results.peekResult(index) instanceof FetchResult.Fetched fetched) {
                prefetcher.prefetchRange(fetched.body(), 0, fetched.body().length);
            }
        }
    }

    private void acceptResult(int requestId, FetchResult result) {
        if (requestId < 0) {
            contexts.acceptResult(requestId, result);
        } else if (result instanceof FetchResult.Fetched fetched) {
            parseDocument(requestId, fetched);
        } else {
            listener.onDocumentLoaded(requestId, toOutcome(result), IntArrays.EMPTY_ARRAY);
        }
    }

    private void parseDocument(int documentIndex, FetchResult.Fetched fetched) {
        DocumentOutcome.Read outcome = DocumentOutcome.Read.of(
                fetched.sha256(), fetched.access(), fetched.fetchedAtMillis(), fetched.isAnonymousCopy());
        if (fetched.projection() != null) {
            parser.addBlock(documentIndex, urlTermsByDocumentIndex[documentIndex], fetched.body(), outcome);
            return;
        }
        SourceDocument source = new SourceDocument(decodeUrl(documentIndex), fetched.contentType(), fetched.body());
        if (source.body().length >= IndexedDocument.MIN_BODY_BYTES || isJsonLd(source.contentType())) {
            indexDocument(new IndexRequest(documentIndex, source, outcome), 0);
        } else {
            parser.addDocument(documentIndex, source, outcome);
        }
    }

    private void indexDocument(IndexRequest request, int contextCount) {
        String cacheScope = request.outcome().access() == Access.CREDENTIALED ? user : null;
        releaseIndex(request.documentIndex());
        SharedIndex sharedIndex = indexCache.acquireIndex(
                request.source(), request.outcome().copySha256(), cacheScope, contexts.getContexts());
        heldIndexes.put(request.documentIndex(), sharedIndex);
        CompletableFuture<IndexedDocument> index = sharedIndex.getFuture();
        // An exception is the engine's, not the pod's: join() rethrows it on the query's thread and fails the query.
        index.whenComplete(
                (document, exception) -> completions.execute(() -> acceptIndex(request, index.join(), contextCount)));
    }

    private void acceptIndex(IndexRequest request, IndexedDocument document, int contextCount) {
        if (document.getParseResult() instanceof ParseResult.NeedsContext needed
                && contextCount < MAX_CONTEXTS_PER_DOCUMENT) {
            Runnable retry = () -> indexDocument(request, contextCount + 1);
            Runnable fail = () -> finishIndexing(request, document);
            contexts.loadContext(needed.url()).thenAccept(isLoaded -> completions.execute(isLoaded ? retry : fail));
        } else {
            finishIndexing(request, document);
        }
    }

    private void finishIndexing(IndexRequest request, IndexedDocument document) {
        if (document.getParseResult() instanceof ParseResult.Parsed) {
            indexReader.readDocument(request.documentIndex(), request.outcome(), document);
        } else {
            releaseIndex(request.documentIndex());
            listener.onDocumentFailed(request.documentIndex(), document.getParseResult());
        }
    }

    private void releaseIndex(int documentIndex) {
        SharedIndex index = heldIndexes.remove(documentIndex);
        if (index != null) {
            index.releaseIndex();
        }
    }

    private boolean isJsonLd(String contentType) {
        if (!contentType.equals(lastInlineContentType)) {
            if (RdfSyntax.findByContentType(contentType) == RdfSyntax.JSON_LD) {
                return true;
            }
            lastInlineContentType = contentType;
        }
        return false;
    }

    private String decodeUrl(int documentIndex) {
        return dictionary.decodeTerm(urlTermsByDocumentIndex[documentIndex]).value();
    }

    private static DocumentOutcome toOutcome(FetchResult result) {
        if (result instanceof FetchResult.Redirected redirect) {
            return new DocumentOutcome.Redirected(redirect.location());
        }
        if (result instanceof FetchResult.Denied denied) {
            return new DocumentOutcome.Unread(Outcome.DENIED, null, denied.httpStatus(), null);
        }
        if (result instanceof FetchResult.Absent absent) {
            return new DocumentOutcome.Unread(Outcome.ABSENT, null, absent.httpStatus(), null);
        }
        if (result instanceof FetchResult.NotRdf notRdf) {
            return new DocumentOutcome.Unread(Outcome.NOT_RDF, null, 0, notRdf.contentType());
        }
        FetchResult.Missed missed = (FetchResult.Missed) result;
        return new DocumentOutcome.Unread(
                missed.reason().getOutcome(), missed.reason(), missed.httpStatus(), null, missed.detail());
    }
}
