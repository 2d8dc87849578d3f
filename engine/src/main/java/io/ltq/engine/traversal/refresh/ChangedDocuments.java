package io.ltq.engine.traversal.refresh;

import io.ltq.api.QueryRequest;
import io.ltq.api.Reason;
import io.ltq.engine.rdf.ResponseLinks;
import io.ltq.engine.reachability.DocumentScope;
import io.ltq.engine.spi.FetchResult;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A request's {@code changed} URLs and their <em>successors</em>, which are redirect targets and later pages, in any spelling.
 * Another link may reach a successor first, and a query reads each URL once. So the changed URLs are requested at the start,
 * and the set is <em>resolved</em> once all responses are known. Confined to the query's thread, apart from {@link #addResult}.
 */
final class ChangedDocuments {
    /** Ends the requests along an endless chain of successors, which leaves the set unresolved. */
    private static final int MAX_REQUEST_COUNT = 4 * QueryRequest.MAX_CHANGED_COUNT;

    private final Set<String> normalizedUrls = new HashSet<>();
    /** The part of {@link #normalizedUrls} that has been in {@link #unrequestedUrls}. */
    private final Set<String> queuedUrls = new HashSet<>();

    private final Queue<String> unrequestedUrls = new ArrayDeque<>();
    private final Queue<FetchResult> unreadResults = new ConcurrentLinkedQueue<>();
    private int requestCount;
    private int resolvedCount;
    private int failedCount;

    /** A URL that {@code isRequestable} rejects counts as changed, but is requested here only as a successor. */
    ChangedDocuments(List<String> iris, Predicate<String> isRequestable) {
        iris.stream()
                .map(DocumentScope::findDocumentUrl)
                .filter(Objects::nonNull)
                .forEach(url -> {
                    if (isRequestable.test(url)) {
                        addUrl(url);
                    } else {
                        normalizedUrls.add(DocumentScope.normalizeUrl(url));
                    }
                });
    }

    boolean containsUrl(String url) {
        return !normalizedUrls.isEmpty() && normalizedUrls.contains(DocumentScope.normalizeUrl(url));
    }

    /** Until this holds, any URL may turn out to be changed. */
    boolean isResolved() {
        return resolvedCount == requestCount && unrequestedUrls.isEmpty();
    }

    /** Returns whether the results of the open requests can make {@link #isResolved} true. */
    boolean isResolving() {
        return failedCount == 0 && resolvedCount < requestCount;
    }

    void addUrl(String url) {
        String normalizedUrl = DocumentScope.normalizeUrl(url);
        normalizedUrls.add(normalizedUrl);
        if (queuedUrls.add(normalizedUrl)) {
            unrequestedUrls.add(url);
        }
    }

    /** Returns a URL to request, whose result must be passed to {@link #addResult}; null if there is none now. */
    @Nullable
    String takeUnrequestedUrl() {
        for (FetchResult result = unreadResults.poll(); result != null; result = unreadResults.poll()) {
            readResult(result);
        }
        String url = requestCount < MAX_REQUEST_COUNT ? unrequestedUrls.poll() : null;
        requestCount += url == null ? 0 : 1;
        return url;
    }

    /** Thread-safe. */
    void addResult(FetchResult result) {
        // The queue is outside the memory budgets, so it holds no body.
        unreadResults.add(result instanceof FetchResult.Fetched fetched ? fetched.withBody(new byte[0], null) : result);
    }

    private void readResult(FetchResult result) {
        if (result instanceof FetchResult.Missed missed && isTransient(missed.reason())) {
            failedCount++;
            return;
        }
        resolvedCount++;
        String successor = null;
        if (result instanceof FetchResult.Redirected redirect) {
            successor = redirect.location();
        } else if (result instanceof FetchResult.Fetched fetched) {
            successor = ResponseLinks.findNextPage(fetched.contentType());
        }
        if (successor != null) {
            addUrl(successor);
        }
    }

    /** After these, the URL is requested again when the rule reaches it, and may then redirect. */
    private static boolean isTransient(Reason reason) {
        return reason == Reason.POD_RATE_LIMIT
                || reason == Reason.POD_UNAVAILABLE
                || reason == Reason.CREDENTIAL_REJECTED;
    }
}
