package io.ltq.engine.traversal.loading;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ltq.engine.rdf.PredicateFilter;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.rdf.Prefetcher;
import io.ltq.engine.rdf.ResponseLinks;
import io.ltq.engine.rdf.SourceDocument;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.spi.DelayAccount;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.LinkHint;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import io.ltq.engine.traversal.graph.OutgoingLinks;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/**
 * Requests one query's documents and turns the responses into outcomes and triples, in bounded tasks. Most arrive as
 * blocks of triples; the others go to the {@link BodyLoader}. Confined to the query's thread.
 */
public final class DocumentLoader {
    /** The cost of handling one response, in the steps by which traversal is sliced. */
    private static final int STEPS_PER_RESULT = 8;

    private static final int MAX_BATCH_RESULTS = 32;

    private final TermDictionary dictionary;
    private final @Nullable PredicateSet predicates;
    private final LoadListener listener;
    private final Requester requester;
    private final FetchSession session;
    private final BatchParser parser;
    private final BodyLoader bodyLoader;
    private final Prefetcher prefetcher = new Prefetcher();
    private boolean hasBackgroundBatch;

    /** Opens a fetch session. {@code wakeUpAction} runs, on any thread, whenever {@link #hasWork} becomes true. */
    public DocumentLoader(
            LoaderResources resources,
            FetchContext context,
            TripleProjection projection,
            Runnable wakeUpAction,
            LoadListener listener) {
        this.listener = listener;
        dictionary = projection.getDictionary();
        PredicateFilter filter = projection.getFilter();
        predicates = filter.getPredicates();
        parser = new BatchParser(dictionary, filter, listener);
        requester = new Requester(resources, context.withPredicates(predicates), dictionary, wakeUpAction);
        session = requester.getSession();
        bodyLoader = new BodyLoader(resources, projection, requester, parser, listener);
    }

    /** Queues a request until {@link #flushRequests}. */
    public void requestDocument(int documentIndex, int urlTerm, FetchPriority priority) {
        requester.requestDocument(documentIndex, urlTerm, priority);
        hasBackgroundBatch |= priority == FetchPriority.BACKGROUND;
    }

    /** While paused, background responses accumulate: they are not work, and cause no wake-up. */
    public void setBackgroundPaused(boolean isPaused) {
        requester.getBackgroundResults().setPaused(isPaused);
        hasBackgroundBatch &= !isPaused;
    }

    /** While suppressed, foreground responses are work but cause no wake-up. */
    public void setForegroundWakeUpSuppressed(boolean isSuppressed) {
        requester.getForegroundResults().setWakeUpSuppressed(isSuppressed);
    }

    public boolean isBackgroundPaused() {
        return requester.getBackgroundResults().isPaused();
    }

    /** Returns whether background documents were requested or read since the last pause, and no response is left. */
    public boolean hasFinishedBackgroundBatch() {
        return hasBackgroundBatch && !requester.getBackgroundResults().hasResults();
    }

    /** Announces {@code links}, which get {@code priority}, of the document at {@code urlTerm}. Its request must follow. */
    public void hintLinks(int urlTerm, OutgoingLinks links, FetchPriority priority) {
        if (predicates == null) {
            return;
        }
        long requiredMask = computePredicateMask(predicates, links.requiredPredicates());
        if (Long.bitCount(requiredMask) < links.requiredPredicates().size()) {
            return;
        }
        long predicateMask = computePredicateMask(predicates, links.predicates());
        int urlLength = dictionary.getLength(urlTerm);
        String fragment = new String(
                dictionary.getArray(links.subject()),
                dictionary.getOffset(links.subject()) + urlLength,
                dictionary.getLength(links.subject()) - urlLength,
                UTF_8);
        session.hintLinks(new LinkHint(fragment, predicateMask, requiredMask, priority));
    }

    /** See {@link FetchSession#reserveSlice}. */
    public long reserveSlice(int knownUrlCount) {
        return session.reserveSlice(knownUrlCount);
    }

    public void flushRequests() {
        session.flushRequests();
    }

    public boolean isRequested(int documentIndex) {
        return requester.getUrlTerm(documentIndex) != TermDictionary.NONE;
    }

    /** Returns whether so many bodies wait for a parser, or are about to, that no request should be sent. A later task changes that. */
    public boolean isBacklogged() {
        return requester.isBacklogged();
    }

    public boolean hasUnparsedBodies() {
        return requester.hasUnparsedBodies();
    }

    /** Returns the time that the query has lost to other queries in the parser pool. */
    public long getPoolWaitNanos() {
        return bodyLoader.getPoolWaitNanos();
    }

    /** Returns the time that the query has lost to other queries' bodies in the {@link BodyBudget}. */
    public long getBudgetWaitNanos() {
        return requester.getBudgetWaitNanos();
    }

    public boolean hasWork() {
        return hasForegroundResults()
                || requester.getBackgroundResults().hasResults()
                || requester.getCompletions().hasTask()
                || bodyLoader.hasTriplesToCopy();
    }

    public boolean hasForegroundResults() {
        return requester.getForegroundResults().hasResults();
    }

    /** Handles some responses or part of a large document, and returns the cost in steps. Requires {@link #hasWork}. */
    public int runTask() {
        if (requester.getCompletions().hasTask()) {
            requester.getCompletions().runTask();
            return STEPS_PER_RESULT + parser.finishBatch();
        }
        if (hasForegroundResults()) {
            return acceptResults(requester.getForegroundResults());
        }
        if (bodyLoader.hasTriplesToCopy()) {
            return STEPS_PER_RESULT + bodyLoader.copyTriples();
        }
        hasBackgroundBatch = true;
        return acceptResults(requester.getBackgroundResults());
    }

    /** Reports the time by which the engine itself, through a fault or other queries' use of it, delayed the query. */
    public void recordDelays(DelayAccount account) {
        requester.recordDelays(account);
        bodyLoader.recordDelays(account);
    }

    /** Returns the CPU time that the query's documents have taken in the parser pool since the last call. */
    public long takeParserCpuNanos() {
        return bodyLoader.takeParserCpuNanos();
    }

    /** Returns the total size of the bodies that no owner has parsed, without the largest. */
    public long getBodyBytesExceptLargest() {
        return bodyLoader.getBodyBytesExceptLargest();
    }

    public void updateDeadline(long deadlineNanos) {
        session.updateDeadline(deadlineNanos);
    }

    public long getRetainedBytes() {
        return requester.getRetainedBytes() + bodyLoader.getRetainedBytes();
    }

    /** Withdraws the open requests and stops the running parses. The listener receives nothing more. */
    public void stopLoading() {
        requester.close();
        bodyLoader.stopLoading();
    }

    /** Lets another query expand a large document. Call it when this query's memory is released. */
    public void releasePermit() {
        bodyLoader.releasePermit();
    }

    public void resizePermit(long expectedBytes) {
        bodyLoader.resizePermit(expectedBytes);
    }

    /** Omits the {@code terms} whose number in {@code numbering} has no bit in a mask. */
    private long computePredicateMask(PredicateSet numbering, IntList terms) {
        long mask = 0;
        for (int term : terms.toIntArray()) {
            int number = numbering.findPredicate(
                    dictionary.getArray(term), dictionary.getOffset(term), dictionary.getLength(term));
            mask |= number < Long.SIZE ? 1L << number : 0;
        }
        return mask;
    }

    private int acceptResults(ResultQueue results) {
        int maxCount = Math.min(results.acquireResults(), MAX_BATCH_RESULTS);
        prefetchResults(results, maxCount);
        int count = 0;
        for (; count < maxCount && !parser.isFull(); count++) {
            acceptResult(results.peekRequestId(0), results.removeResult());
        }
        return count * STEPS_PER_RESULT + parser.finishBatch();
    }

    /** Overlaps the cache misses of {@code count} results. The shorter a loop, the more of them are in flight. */
    private void prefetchResults(ResultQueue results, int count) {
        for (int index = 0; index < count; index++) {
            int requestId = results.peekRequestId(index);
            if (requestId >= 0) {
                listener.prefetchDocument(requestId);
            }
        }
        for (int index = 0; index < count; index++) {
            if (results.peekResult(index) instanceof FetchResult.Fetched fetched) {
                prefetcher.consumeValue(fetched.body().length + fetched.sha256()[fetched.sha256().length - 1]);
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
            requester.getContextLoader().acceptResult(requestId, result);
        } else if (requester.acceptResult(requestId, result)) {
            acceptDocument(requestId, result);
        }
    }

    private void acceptDocument(int requestId, FetchResult result) {
        if (!(result instanceof FetchResult.Fetched fetched)) {
            listener.onDocumentLoaded(requestId, Outcomes.ofUnfetched(result), IntArrays.EMPTY_ARRAY);
        } else if (fetched.projection() != null) {
            DocumentOutcome.Read outcome = Outcomes.ofDocument(fetched);
            if (!listener.tryDeferDocument(requestId, outcome, fetched.body())) {
                parser.addBlock(requestId, requester.getUrlTerm(requestId), fetched.body(), outcome);
            }
        } else {
            String nextPageUrl = ResponseLinks.findNextPage(fetched.contentType());
            if (nextPageUrl != null) {
                listener.onNextPageFound(requestId, dictionary.internIri(nextPageUrl));
            }
            SourceDocument source =
                    new SourceDocument(requester.decodeUrl(requestId), fetched.contentType(), fetched.body());
            bodyLoader.loadBody(requestId, source, Outcomes.ofDocument(fetched));
        }
    }
}
