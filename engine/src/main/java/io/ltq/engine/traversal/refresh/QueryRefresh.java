package io.ltq.engine.traversal.refresh;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.ltq.api.QueryRequest;
import io.ltq.api.Reason;
import io.ltq.engine.rdf.PredicateSet;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.reachability.DocumentScope;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.TimeSource;
import io.ltq.engine.traversal.graph.Document;
import io.ltq.engine.traversal.graph.DocumentOutcome;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a query's documents need no request, which are requested early, and which are retained. It is the
 * fetcher of that query alone. Confined to the query's thread, apart from {@link #stageResult} and {@link #addChangedResult}.
 */
public final class QueryRefresh implements DocumentFetcher {
    private static final int PREFETCH_CANDIDATES_PER_BATCH = 1024;

    /** After this wait for the {@link ChangedDocuments}, requests bypass all caches until those are resolved. */
    private static final int MAX_HOLD_MILLIS = 1_000;

    private static final int TIMEOUT_PER_HOLD = 4;

    private final RefreshPlan plan;
    private final DocumentFetcher fetcher;
    private final DocumentScope scope;
    private final TimeSource time;
    private final TermDictionary dictionary;
    private final Int2LongMap reusedEntries;
    private final ChangedDocuments changed;
    private final PrefetchBuffer prefetches;
    /** Separate from {@link #prefetches}, which may hold a cached version of a URL that has turned out to be changed. */
    private final PrefetchBuffer changedResults;

    private final Runnable wakeUpAction;
    private final Iterator<String> listedUrls;
    private final Iterator<String> previousUrls;
    private final Set<String> requiredUrls = new HashSet<>();
    private final Set<String> seedUrls = new HashSet<>();

    /** The {@code fetchedAt} of each reused document that has no outcome yet. */
    private final Map<String, Long> reusedAtMillisByUrl = new HashMap<>();

    private @Nullable RefreshSession session;
    private int holdEndMillis;
    private boolean isHolding;

    /**
     * Creates the fetcher of one query.
     *
     * @param reusedEntries receives the {@code fetchedAt} of each reused manifest entry, by URL term
     * @param wakeUpAction runs, on any thread, when {@link #resolveChangedDocuments} must be called again
     */
    public QueryRefresh(
            RefreshPlan plan,
            DocumentFetcher fetcher,
            DocumentScope scope,
            List<String> seeds,
            TimeSource time,
            UnaryOperator<String> podKeys,
            TermDictionary dictionary,
            Int2LongMap reusedEntries,
            Runnable wakeUpAction) {
        this.wakeUpAction = wakeUpAction;
        this.dictionary = dictionary;
        this.reusedEntries = reusedEntries;
        this.plan = plan;
        prefetches = new PrefetchBuffer(podKeys);
        changedResults = new PrefetchBuffer(podKeys);
        this.fetcher = fetcher;
        this.scope = scope;
        this.time = time;
        PreviousQuery previous = plan.previous();
        Set<String> normalizedSeedUrls = (plan.request().changed().isEmpty() ? Stream.<String>empty() : seeds.stream())
                .map(DocumentScope::findDocumentUrl)
                .filter(Objects::nonNull)
                .map(DocumentScope::normalizeUrl)
                .collect(Collectors.toSet());
        // Seeds and redirect targets are exempt from the scope.
        changed = new ChangedDocuments(
                plan.request().changed(),
                url -> isInScope(scope, url)
                        || normalizedSeedUrls.contains(DocumentScope.normalizeUrl(url))
                        || (previous != null && previous.hasRetained(url)));
        listedUrls = plan.prefetch().iterator();
        previousUrls = (previous == null ? Stream.<String>empty() : previous.streamReadUrls()).iterator();
    }

    @Override
    public FetchSession openSession(FetchContext context, FetchListener listener) {
        session = new RefreshSession(this, fetcher, context, listener, time);
        return session;
    }

    /** If so, a document may be requested only once it is known whether it is required. */
    public boolean allowsReuse() {
        return plan.previous() != null && plan.previous().allowsReuse();
    }

    boolean mayBeChanged(String url) {
        return !changed.isResolved() || changed.containsUrl(url);
    }

    /** Requests the changed URLs that are known so far, and returns whether the query's own requests must wait for them. */
    public boolean resolveChangedDocuments(int nowMillis) {
        if (changed.isResolved()) {
            return false;
        }
        if (holdEndMillis == 0) {
            holdEndMillis = nowMillis + Math.min(MAX_HOLD_MILLIS, plan.request().timeoutMs() / TIMEOUT_PER_HOLD);
        }
        RefreshSession openSession = requireNonNull(session);
        for (String url = changed.takeUnrequestedUrl(); url != null; url = changed.takeUnrequestedUrl()) {
            openSession.prefetchChangedDocument(url);
        }
        openSession.flushRequests();
        isHolding = changed.isResolving() && nowMillis < holdEndMillis;
        return isHolding;
    }

    /** Returns 0 unless the last call of {@link #resolveChangedDocuments} returned true. */
    public int getHoldEndMillis() {
        return isHolding ? holdEndMillis : 0;
    }

    /** Accepts the result of {@link RefreshSession#prefetchChangedDocument}. Thread-safe. */
    void addChangedResult(String url, FetchResult result) {
        changedResults.addResult(url, result);
        changed.addResult(result);
        wakeUpAction.run();
    }

    /** Must precede the request for {@code urlTerm}. Returns whether that document is changed. */
    public boolean declareDocument(int urlTerm, boolean isRequired, boolean isSeed) {
        String url = dictionary.decodeTerm(urlTerm).value();
        if (isRequired) {
            requiredUrls.add(url);
        } else if (isSeed) {
            seedUrls.add(url);
        }
        return changed.containsUrl(url);
    }

    /** Returns from when the request for {@code urlTerm}, which the rule reaches at {@code nowMillis}, counts as open. */
    public int estimateSendMillis(int urlTerm, int nowMillis) {
        return prefetches.estimateSendMillis(dictionary.decodeTerm(urlTerm).value(), nowMillis);
    }

    /** Records the manifest entry of {@code document}. {@code nextPageTerm} is the URL of its next page, or NONE. */
    public void settleDocument(Document document, int nextPageTerm) {
        String url = dictionary.decodeTerm(document.getUrlTerm()).value();
        DocumentOutcome outcome = requireNonNull(document.getOutcome());
        // This response is not the prefetched one if the rule spells the URL differently, or has reached it earlier.
        if (outcome instanceof DocumentOutcome.Redirected redirect && changed.containsUrl(url)) {
            changed.addUrl(redirect.location());
        } else if (nextPageTerm != TermDictionary.NONE && changed.containsUrl(url)) {
            changed.addUrl(dictionary.decodeTerm(nextPageTerm).value());
        }
        if (plan.retained() != null) {
            plan.retained().settleDocument(url, outcome);
        }
        Long fetchedAtMillis = reusedAtMillisByUrl.remove(url);
        if (fetchedAtMillis != null && outcome.reason() == null) {
            reusedEntries.put(document.getUrlTerm(), fetchedAtMillis.longValue());
        }
    }

    /** Sends a batch of prefetches, and returns whether more remain. */
    public boolean sendPrefetches(int nowMillis) {
        if (!hasPrefetchCandidate()) {
            return false;
        }
        RefreshSession openSession = requireNonNull(session);
        for (int count = 0; count < PREFETCH_CANDIDATES_PER_BATCH && hasPrefetchCandidate(); count++) {
            String url = DocumentScope.findDocumentUrl((listedUrls.hasNext() ? listedUrls : previousUrls).next());
            if (url != null
                    && shouldPrefetch(url, openSession.getPredicates())
                    && prefetches.tryStartPrefetch(url, nowMillis)) {
                openSession.prefetchDocument(url);
            }
        }
        openSession.flushRequests();
        return hasPrefetchCandidate();
    }

    public long getRetainedBytes() {
        return prefetches.getRetainedBytes() + changedResults.getRetainedBytes();
    }

    RefreshPlan getPlan() {
        return plan;
    }

    PrefetchBuffer getPrefetches() {
        return prefetches;
    }

    /** Returns the result that replaces the request for {@code url}, or null. */
    @Nullable
    FetchResult takeResult(String url, FetchContext context) {
        reusedAtMillisByUrl.remove(url);
        if (!plan.altersRequests()) {
            return null;
        }
        boolean mayBeChanged = mayBeChanged(url);
        FetchResult prefetched = (mayBeChanged ? changedResults : prefetches).takeResult(url);
        if (prefetched != null) {
            stageResult(url, prefetched, context);
            return prefetched;
        }
        if (mayBeChanged) {
            return null;
        }
        RetainedDocument document = requiredUrls.contains(url) ? null : findReusable(url, context.predicates());
        if (document == null || (document.result() instanceof FetchResult.Missed && seedUrls.contains(url))) {
            return null;
        }
        reusedAtMillisByUrl.put(url, document.fetchedAtMillis());
        if (plan.retained() != null) {
            plan.retained().stageDocument(url, document);
        }
        return document.result();
    }

    /**
     * Offers the result of a request for retention. Only a document says when its request was sent, so another response
     * counts from the query's acceptance, and a failure from now. Thread-safe.
     */
    void stageResult(String url, FetchResult result, FetchContext context) {
        if (plan.retained() == null
                || (result instanceof FetchResult.Missed missed && !isUnanswered(missed.reason()))) {
            return;
        }
        long nowNanos = time.getNanos();
        long nowMillis = time.getEpochMillis();
        RetainedDocument document;
        if (result instanceof FetchResult.Fetched fetched) {
            long ageNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(0, nowMillis - fetched.fetchedAtMillis()));
            document = new RetainedDocument(result, fetched.fetchedAtMillis(), nowNanos - ageNanos);
        } else {
            long ageNanos = result instanceof FetchResult.Missed
                    ? 0
                    : Math.max(
                            nowNanos - context.acceptedAtNanos(),
                            // Owners replay the responses from before a takeover.
                            TimeUnit.MILLISECONDS.toNanos(nowMillis - plan.acceptedAtMillis()));
            document = new RetainedDocument(
                    result, nowMillis - TimeUnit.NANOSECONDS.toMillis(ageNanos), nowNanos - ageNanos);
        }
        plan.retained().stageDocument(url, document);
    }

    private boolean hasPrefetchCandidate() {
        return listedUrls.hasNext()
                || (prefetches.getPrefetchCount() < QueryRequest.MAX_PREFETCH_COUNT && previousUrls.hasNext());
    }

    private static boolean isInScope(DocumentScope scope, String url) {
        byte[] bytes = url.getBytes(UTF_8);
        return scope.containsUrl(bytes, 0, bytes.length);
    }

    private boolean shouldPrefetch(String url, @Nullable PredicateSet predicates) {
        return isInScope(scope, url) && !changed.containsUrl(url) && findReusable(url, predicates) == null;
    }

    private @Nullable RetainedDocument findReusable(String url, @Nullable PredicateSet predicates) {
        return plan.previous() == null ? null : plan.previous().findReusable(url, predicates);
    }

    private static boolean isUnanswered(Reason reason) {
        return reason == Reason.TIMEOUT || reason == Reason.UNREACHABLE;
    }
}
