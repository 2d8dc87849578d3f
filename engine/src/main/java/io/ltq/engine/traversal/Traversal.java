package io.ltq.engine.traversal;

import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.engine.evaluation.Evaluator;
import io.ltq.engine.evaluation.TripleSelector;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.reachability.demand.DemandRule;
import io.ltq.engine.spi.DelayAccount;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.LinkHint;
import io.ltq.engine.traversal.demand.DemandExtractor;
import io.ltq.engine.traversal.frontier.Frontier;
import io.ltq.engine.traversal.graph.DeferredDocuments;
import io.ltq.engine.traversal.graph.Derivations;
import io.ltq.engine.traversal.graph.Document;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import io.ltq.engine.traversal.graph.DocumentTable;
import io.ltq.engine.traversal.graph.EvaluatorFeed;
import io.ltq.engine.traversal.graph.LinkExtractor;
import io.ltq.engine.traversal.graph.OutgoingLinks;
import io.ltq.engine.traversal.graph.PinnedDocument;
import io.ltq.engine.traversal.graph.RedirectChains;
import io.ltq.engine.traversal.graph.RequiredDocuments;
import io.ltq.engine.traversal.loading.DocumentLoader;
import io.ltq.engine.traversal.loading.LoadListener;
import io.ltq.engine.traversal.loading.LoaderResources;
import io.ltq.engine.traversal.loading.TripleProjection;
import io.ltq.engine.traversal.refresh.QueryRefresh;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntCollection;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The traversal of one query: it requests the documents that the rule reaches and passes those read to the evaluator.
 * Confined to the query's thread.
 *
 * <p>Invariant: whenever {@link #hasWork} is false, the document table is the closure of the rule over the documents
 * read, and the evaluator has received exactly those documents, apart from the triples that the {@link
 * EvaluatorFeed} withholds. Stopping only ends the supply of responses, so the
 * invariant also holds after a deadline, a cancel or a LIMIT.
 */
public final class Traversal {
    private static final int REQUESTS_PER_BATCH = 1024;
    private static final int BACKGROUND_REQUESTS_PER_BATCH = 512;

    private final int maxHintingDocumentCount;
    private final Frontier frontier;
    private final DocumentTable documents;
    private final LinkExtractor extractor;
    private final RequiredFirstQueue requiredFirst;
    private final RequiredDocuments required;
    /** The extractor, if the rule holds back links. */
    private final @Nullable DemandExtractor demand;

    /** Null with {@link #demand}, whose link queries read every triple on arrival. */
    private final @Nullable DeferredDocuments deferred;

    private final DocumentLoader loader;
    private final RequestPrioritizer prioritizer;
    private final StragglerDetector stragglers;
    private final RequestTimes times;
    private final @Nullable QueryRefresh refresh;
    private final EvaluatorFeed feed;
    private final Int2ObjectMap<PinnedDocument> pinnedByUrlTerm = new Int2ObjectOpenHashMap<>();
    private final Queue<Document> restorableDocuments = new ArrayDeque<>();
    private final Queue<Document> unsentBackgroundDocuments = new ArrayDeque<>();

    /** The outcomes of the requested and the unrequested documents that had none at the stop. */
    private record StopOutcomes(DocumentOutcome requested, DocumentOutcome unrequested) {}

    private @Nullable StopOutcomes stopOutcomes;
    private int nextSkipIndex;
    private int nextSupplierIndex;
    private long totalStepCount;
    /** Top-k then waits for {@link #sendRequests}, or it would request the members of a listing that reused ones displace at once. */
    private boolean mayHaveReusableLinks;

    private int nowMillis;

    /**
     * Creates a traversal at its seeds.
     *
     * @param pinnedDocuments versions that replace a request when the rule reaches their URL
     * @param wakeUpAction runs, on any thread, when a response makes {@link #hasWork} true
     */
    public Traversal(
            TraversalPlan plan,
            LoaderResources resources,
            TermDictionary dictionary,
            Evaluator evaluator,
            List<PinnedDocument> pinnedDocuments,
            Runnable wakeUpAction) {
        maxHintingDocumentCount =
                plan.rule().scope().isUnrestricted() ? plan.maxDocuments() / (1 + LinkHint.MAX_LINK_COUNT) : 0;
        pinnedDocuments.forEach(pinned -> pinnedByUrlTerm.put(pinned.urlTerm(), pinned));
        documents = new DocumentTable(dictionary, plan.rule().scope(), this::enqueueDocument);
        if (plan.rule().reachability().rule() == Reachability.Rule.NONE) {
            documents.getPages().disableFollowing();
        }
        frontier = plan.createFrontier(documents);
        documents.setFurtherLinkListener(frontier::addFurtherLink);
        requiredFirst = new RequiredFirstQueue(plan, frontier::addDocument);
        feed = new EvaluatorFeed(dictionary, documents, evaluator);
        prioritizer = new RequestPrioritizer(evaluator);
        stragglers = new StragglerDetector(
                plan, documents, dictionary, prioritizer::isBackgroundRequest, this::isSpeculative);
        times = new RequestTimes(documents, dictionary, plan.startEpochMillis());
        refresh = plan.refresh();
        plan.rule().seeds().forEach(documents::addSeed);
        DemandRule guards = plan.rule().demand();
        demand = guards == null || guards.linkPlan() == null
                ? null
                : new DemandExtractor(plan.rule(), dictionary, documents, plan.nowEpochMillis(), pinnedDocuments);
        extractor = demand != null ? demand : LinkExtractor.create(plan.rule().links(), dictionary, documents);
        required = new RequiredDocuments(plan.rule().required(), dictionary, documents, requiredFirst::releaseDocument);
        Set<TripleSelector> ruleSelectors = new LinkedHashSet<>(extractor.getSelectors());
        ruleSelectors.addAll(required.getSelectors());
        Set<TripleSelector> selectors = new LinkedHashSet<>(evaluator.getSelectors());
        selectors.addAll(ruleSelectors);
        TripleProjection projection = new TripleProjection(dictionary, selectors);
        deferred = demand != null
                ? null
                : new DeferredDocuments(dictionary, documents, feed, projection.getFilter(), ruleSelectors);
        loader = new DocumentLoader(resources, plan.fetchContext(), projection, wakeUpAction, new RequestCloser());
    }

    /** Sets the time of the following steps and requests, in milliseconds since the query's start, from 1 on. */
    public void setTime(int newMillis) {
        nowMillis = newMillis;
    }

    /** Returns whether {@link #runSteps} has anything to do. Requests are sent only by {@link #sendRequests}. */
    public boolean hasWork() {
        return isProcessingDocument()
                || !restorableDocuments.isEmpty()
                || documents.getRedirects().hasDecision()
                || loader.hasWork()
                || hasDocumentsToSkip()
                || (demand != null && demand.hasIdleWork() && !mayHaveReusableLinks);
    }

    /** Returns whether every demanded document has its outcome and top-k excludes those that remain. */
    public boolean hasOnlySpeculativeRequests() {
        return demand != null && demand.isExhausted();
    }

    private boolean isSpeculative(int index) {
        return demand != null && demand.isSpeculative(index);
    }

    /** Does about {@code stepBudget} steps, a step being one triple or one transition. */
    public void runSteps(int stepBudget) {
        int stepCount = 0;
        while (stepCount < stepBudget && hasWork()) {
            if (!isProcessingDocument()) {
                stepCount += settleNextDocument(stepBudget);
            }
            if (required.hasWork()) {
                stepCount += runRequiredSteps(stepBudget);
            }
            stepCount += extractor.runSteps(stepBudget) + feed.drainTriples(stepBudget);
        }
        totalStepCount += stepCount;
    }

    /** Returns the nanoseconds for which the fetcher throttles this query, or 0 if it may run a slice now. */
    public long reserveSlice() {
        return loader.reserveSlice(documents.getSize());
    }

    /**
     * Sends a batch of requests and returns whether more may be ready. It sends none while a document's links are only
     * partly extracted, because the frontier does not know yet whether that document is a hub. Background requests wait
     * until the responses to the others are processed.
     */
    public boolean sendRequests() {
        mayHaveReusableLinks = false;
        if (refresh != null && refresh.resolveChangedDocuments(nowMillis)) {
            return refresh.sendPrefetches(nowMillis);
        }
        if (loader.isBacklogged()) {
            return false;
        }
        int openedCount = 0;
        while (openedCount < REQUESTS_PER_BATCH
                && !extractor.hasWork()
                && !loader.isBacklogged()
                && openNextRequest()) {
            openedCount++;
        }
        int backgroundCount = loader.hasForegroundResults() || isBackgroundPaused()
                ? 0
                : Math.min(unsentBackgroundDocuments.size(), BACKGROUND_REQUESTS_PER_BATCH);
        for (int count = 0; count < backgroundCount && !loader.isBacklogged(); count++) {
            requestDocument(unsentBackgroundDocuments.remove(), FetchPriority.BACKGROUND);
        }
        if (openedCount + backgroundCount > 0) {
            loader.flushRequests();
        } else if (frontier.getOpenCount() == 0 && !hasWork()) {
            documents.getRedirects().failDeferredRedirects();
        }
        boolean hasUnsentPrefetches = refresh != null && refresh.sendPrefetches(nowMillis);
        return openedCount == REQUESTS_PER_BATCH
                || hasUnsentPrefetches
                || (hasUnsentRequests() && !isBackgroundPaused());
    }

    /** Returns the time until which {@link #sendRequests} opens no request, or 0 if its last call was not held back. */
    public int getHoldEndMillis() {
        return refresh == null ? 0 : refresh.getHoldEndMillis();
    }

    /** Returns whether requests that count as open wait for a later batch. */
    public boolean hasUnsentRequests() {
        return !unsentBackgroundDocuments.isEmpty();
    }

    public RequestTimes getTimes() {
        return times;
    }

    public StragglerDetector getStragglers() {
        return stragglers;
    }

    /** While paused, background requests are not sent, and their responses are not work and cause no wake-up. */
    public void setBackgroundPaused(boolean isPaused) {
        loader.setBackgroundPaused(isPaused);
    }

    /** While suppressed, foreground responses are work but cause no wake-up. */
    public void setForegroundWakeUpSuppressed(boolean isSuppressed) {
        loader.setForegroundWakeUpSuppressed(isSuppressed);
    }

    public boolean isBackgroundPaused() {
        return loader.isBackgroundPaused();
    }

    /** Returns whether there has been background work since the last pause, and none is left. */
    public boolean hasFinishedBackgroundBatch() {
        return unsentBackgroundDocuments.isEmpty() && loader.hasFinishedBackgroundBatch();
    }

    /** Reports that the evaluator has no work, so that it can tell which of the links found so far may add rows. */
    public void onEvaluatorIdle() {
        if (feed.isEmpty()) {
            prioritizer.markLinksEvaluated(documents.getSize());
        }
    }

    public int getOpenRequestCount() {
        return frontier.getOpenCount();
    }

    public int getOpenForegroundRequestCount() {
        return frontier.getOpenCount() - prioritizer.getOpenBackgroundCount();
    }

    /** Returns whether a pinned document has yet to be reached; a defect once there is no work. */
    public boolean hasUnrestoredDocuments() {
        return !pinnedByUrlTerm.isEmpty();
    }

    /**
     * Adds pinned documents that only the rule of an earlier release reaches, since logged rows depend on them. Call it
     * whenever there is no work, until none remains.
     */
    public void addUnrestoredDocuments() {
        int size = documents.getSize();
        for (; nextSupplierIndex < size && hasUnrestoredDocuments(); nextSupplierIndex++) {
            documents.addMentionedDocuments(documents.getDocument(nextSupplierIndex), pinnedByUrlTerm::containsKey);
        }
        if (documents.getSize() == size) {
            // No pinned triple spells the URL as the earlier release did.
            pinnedByUrlTerm
                    .keySet()
                    .intStream()
                    .min()
                    .ifPresent(urlTerm -> documents.addUnconditionalDocument(urlTerm, documents.getDocument(0)));
        }
    }

    /** See {@link RequiredDocuments#findHint}. */
    public Optional<String> findRequiredPathHint() {
        return required.findHint();
    }

    /** Withdraws the open requests. The following steps mark every document without an outcome as skipped. */
    public void stopFetching(Reason reason) {
        if (stopOutcomes == null) {
            Reason unrequestedReason = frontier.isBudgetExhausted() ? Reason.MAX_DOCUMENTS : reason;
            stopOutcomes =
                    new StopOutcomes(DocumentOutcome.ofReason(reason), DocumentOutcome.ofReason(unrequestedReason));
            mayHaveReusableLinks = false;
            loader.stopLoading();
            documents.getRedirects().failDeferredRedirects();
            if (demand != null) {
                demand.closeInput();
            }
        }
    }

    /** Pins a document that supports a row, with its derivation. {@code sink} receives the newly pinned documents. */
    public void pinDocument(int documentIndex, Consumer<PinnedDocument> sink) {
        Document document = documents.getDocument(documentIndex);
        frontier.recordYield(document);
        Derivations.pinDerivation(documents, document, pinned -> {
            if (deferred != null) {
                deferred.decodeDocument(pinned);
            }
            sink.accept(Derivations.copyDocument(documents, pinned));
        });
    }

    /** Returns the indexes of the required documents once the evaluator has them all, and null until then. */
    public @Nullable IntCollection findRequiredDocuments() {
        return required.isSettled() && feed.isEmpty() ? required.getIndexes() : null;
    }

    /** See {@link LinkExtractor#findUnfollowedLink}. */
    public Optional<LinkExtractor.UnfollowedLink> findUnfollowedLink() {
        return extractor.findUnfollowedLink();
    }

    public DocumentTable getDocuments() {
        return documents;
    }

    /** Reports the time by which the deadline is extended. Requires that fetching has not been stopped. */
    public void recordDelays(DelayAccount account) {
        loader.recordDelays(account);
    }

    /** Returns whether bodies wait for this query's thread, the parser pool or a JSON-LD context. */
    public boolean hasUnparsedBodies() {
        return loader.hasUnparsedBodies();
    }

    /** Returns the time that the query has lost to other queries in the parser pool. */
    public long getPoolWaitNanos() {
        return loader.getPoolWaitNanos();
    }

    /** Returns the time that the query has lost because other queries' bodies filled the memory for them. */
    public long getBudgetWaitNanos() {
        return loader.getBudgetWaitNanos();
    }

    /** Tells the fetcher of an extended deadline. */
    public void updateDeadline(long deadlineNanos) {
        loader.updateDeadline(deadlineNanos);
    }

    /** Returns the CPU time that the query's documents have taken on other threads since the last call. */
    public long takeParserCpuNanos() {
        return loader.takeParserCpuNanos();
    }

    /** See {@link DocumentLoader#getBodyBytesExceptLargest}. */
    public long getBodyBytesExceptLargest() {
        return loader.getBodyBytesExceptLargest();
    }

    /** Returns the number of steps so far, apart from {@link #getGuardStepCount}. */
    public long getStepCount() {
        return totalStepCount - getGuardStepCount();
    }

    /** Returns the steps of evaluating link queries, which, like those of any query, need not be linear in the input. */
    public long getGuardStepCount() {
        return demand == null ? 0 : demand.getEvaluationStepCount();
    }

    public long getRetainedBytes() {
        return getDocumentBytes()
                + loader.getRetainedBytes()
                + stragglers.getRetainedBytes()
                + times.getRetainedBytes()
                + (refresh == null ? 0 : refresh.getRetainedBytes());
    }

    /** Returns the part of {@link #getRetainedBytes} that lasts until the query ends. */
    public long getDocumentBytes() {
        return documents.getRetainedBytes()
                + extractor.getRetainedBytes()
                + required.getRetainedBytes()
                + feed.getRetainedBytes();
    }

    /** Sets the expansion permit, if any, to the size that the query is expected to reach. Requires that it has no work. */
    public void resizePermit(long expectedBytes) {
        loader.resizePermit(expectedBytes);
    }

    /** Releases the fetch session and the expansion permit. */
    public void close() {
        stopFetching(Reason.CANCELLED);
        loader.releasePermit();
    }

    private int runRequiredSteps(int stepBudget) {
        int stepCount = required.runSteps(stepBudget);
        if (required.isSettled()) {
            requiredFirst.releaseAllDocuments();
        }
        return stepCount;
    }

    private boolean openNextRequest() {
        Document document = frontier.openRequest();
        if (document == null) {
            return false;
        }
        FetchPriority priority = required.getIndexes().contains(document.getIndex())
                ? FetchPriority.URGENT
                : prioritizer.choosePriority(document);
        if (priority == FetchPriority.BACKGROUND) {
            unsentBackgroundDocuments.add(document);
        } else {
            requestDocument(document, priority);
        }
        return true;
    }

    private void requestDocument(Document document, FetchPriority priority) {
        boolean isSeed = isSeedDocument(document);
        boolean isChanged = refresh != null
                && refresh.declareDocument(
                        document.getUrlTerm(), required.getIndexes().contains(document.getIndex()), isSeed);
        int sentAtMillis = refresh == null ? nowMillis : refresh.estimateSendMillis(document.getUrlTerm(), nowMillis);
        stragglers.openRequest(document.getIndex(), sentAtMillis, isSeed || isChanged);
        times.openRequest(document.getIndex(), nowMillis);
        OutgoingLinks links = priority.isNearSeed() && mayHintLinks() ? extractor.findCertainLinks(document) : null;
        if (links != null) {
            loader.hintLinks(document.getUrlTerm(), links, RequestPrioritizer.chooseLinkPriority(document));
        }
        loader.requestDocument(document.getIndex(), document.getUrlTerm(), priority);
    }

    /** Includes the targets of a seed's redirects: a supplier that was not read is a redirect. */
    private static boolean isSeedDocument(Document document) {
        Document supplier = document.getSupplier();
        return supplier == null || (!supplier.isRead() && isSeedDocument(supplier));
    }

    /** Returns whether every link that the rule follows now will be requested, and may be requested at once. */
    private boolean mayHintLinks() {
        return documents.getSize() < maxHintingDocumentCount && required.isSettled();
    }

    private boolean isProcessingDocument() {
        return extractor.hasWork() || required.hasWork() || !feed.isEmpty();
    }

    private boolean hasDocumentsToSkip() {
        return stopOutcomes != null && nextSkipIndex < documents.getSize();
    }

    private int settleNextDocument(int stepBudget) {
        if (!restorableDocuments.isEmpty()) {
            restoreDocument(restorableDocuments.remove());
        } else if (documents.getRedirects().hasDecision()) {
            RedirectChains.Decision decision = documents.getRedirects().takeDecision();
            settleDocument(decision.document(), decision.outcome(), IntArrays.EMPTY_ARRAY);
        } else if (stopOutcomes != null && hasDocumentsToSkip()) {
            skipDocument(documents.getDocument(nextSkipIndex++), stopOutcomes);
        } else {
            return demand == null || loader.hasWork() ? loader.runTask() : demand.runIdleSteps(stepBudget);
        }
        return 1;
    }

    private void enqueueDocument(Document document) {
        if (pinnedByUrlTerm.containsKey(document.getUrlTerm())) {
            restorableDocuments.add(document);
        } else {
            requiredFirst.addDocument(document);
        }
    }

    private void restoreDocument(Document document) {
        PinnedDocument pinned = pinnedByUrlTerm.remove(document.getUrlTerm());
        frontier.chargeRestoredDocument();
        Derivations.markRestored(document);
        settleDocument(document, pinned.outcome(), documents.getPages().restoreLink(document, pinned.triples()));
    }

    private void skipDocument(Document document, StopOutcomes outcomes) {
        if (!document.isSettled()) {
            boolean isRequested = loader.isRequested(document.getIndex());
            DocumentOutcome outcome = isRequested ? outcomes.requested() : outcomes.unrequested();
            // The end did not wait for a request that the answer no longer needed.
            if (isRequested && outcome.reason() != Reason.LIMIT_REACHED) {
                times.closeRequest(document.getIndex(), nowMillis);
            }
            documents.settleDocument(document, outcome, IntArrays.EMPTY_ARRAY);
            required.onDocumentSettled(document);
        }
    }

    private void settleDocument(Document document, DocumentOutcome outcome, int[] triples) {
        documents.settleDocument(document, outcome, triples);
        publishOutcome(document, outcome);
    }

    private void publishOutcome(Document document, DocumentOutcome outcome) {
        if (refresh != null) {
            refresh.settleDocument(document, documents.getPages().findUrlTerm(document));
            mayHaveReusableLinks = refresh.allowsReuse() && stopOutcomes == null;
        }
        required.onDocumentSettled(document);
        extractor.onDocumentSettled(document);
        if (outcome instanceof DocumentOutcome.Read) {
            feed.addDocument(document);
        }
    }

    private final class RequestCloser implements LoadListener {
        @Override
        public void prefetchDocument(int documentIndex) {
            documents.prefetchDocument(documentIndex);
        }

        @Override
        public boolean tryDeferDocument(int documentIndex, DocumentOutcome.Read outcome, byte[] block) {
            Document document = documents.getDocument(documentIndex);
            if (deferred == null || !deferred.tryDefer(document, outcome, block)) {
                return false;
            }
            closeRequest(document, outcome);
            publishOutcome(document, outcome);
            return true;
        }

        @Override
        public void onNextPageFound(int documentIndex, int urlTerm) {
            documents.getPages().recordLink(documents.getDocument(documentIndex), urlTerm);
        }

        @Override
        public void onDocumentLoaded(int documentIndex, DocumentOutcome outcome, int[] triples) {
            Document document = documents.getDocument(documentIndex);
            closeRequest(document, outcome);
            if (!documents.getRedirects().deferRedirect(document, outcome)) {
                settleDocument(document, outcome, triples);
            }
        }

        private void closeRequest(Document document, DocumentOutcome outcome) {
            frontier.closeRequest(document, outcome.kind());
            prioritizer.closeRequest(document);
            stragglers.closeRequest(document.getIndex(), outcome);
            times.closeRequest(document.getIndex(), nowMillis);
        }
    }
}
