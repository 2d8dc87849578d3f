package io.ltq.engine.traversal.loading;

import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import io.ltq.engine.reachability.DocumentScope;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.traversal.graph.DocumentTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Fetches remote JSON-LD contexts through the query's session, each once, so that they pass the same address guard and
 * pod limit as documents. They are not part of the manifest. Their request ids are negative.
 *
 * <p>Confined to the query's thread, except for its {@link JsonLdContexts}. A body never changes once it is present.
 */
final class ContextLoader {
    /** Context requests are outside {@code maxDocuments}, so they have a limit of their own. */
    private static final int MAX_CONTEXTS_PER_QUERY = 10_000;

    private record ContextRequest(String contextUrl, int redirectCount, CompletableFuture<Boolean> isLoaded) {}

    private final FetchSession session;
    private final List<ContextRequest> requests = new ArrayList<>();
    private final Map<String, CompletableFuture<Boolean>> resultsByUrl = new HashMap<>();
    private final Map<String, byte[]> bodiesByUrl = new ConcurrentHashMap<>();
    private final JsonLdContexts contexts = new JsonLdContexts(bodiesByUrl::get);
    private long retainedBytes;

    ContextLoader(FetchSession session) {
        this.session = session;
    }

    JsonLdContexts getContexts() {
        return contexts;
    }

    /** Returns a future that completes, on the query's thread, with whether the context could be loaded. */
    CompletableFuture<Boolean> loadContext(String contextUrl) {
        CompletableFuture<Boolean> isLoaded = resultsByUrl.get(contextUrl);
        if (isLoaded != null) {
            return isLoaded;
        }
        String documentUrl = DocumentScope.findDocumentUrl(contextUrl);
        if (documentUrl == null || resultsByUrl.size() == MAX_CONTEXTS_PER_QUERY) {
            return CompletableFuture.completedFuture(false);
        }
        isLoaded = new CompletableFuture<>();
        resultsByUrl.put(contextUrl, isLoaded);
        sendRequest(new ContextRequest(contextUrl, 0, isLoaded), documentUrl);
        return isLoaded;
    }

    void acceptResult(int requestId, FetchResult result) {
        ContextRequest request = requests.get(-requestId - 1);
        if (result instanceof FetchResult.Fetched fetched) {
            bodiesByUrl.put(request.contextUrl(), fetched.body());
            retainedBytes += fetched.body().length;
            request.isLoaded().complete(true);
        } else if (result instanceof FetchResult.Redirected redirect
                && request.redirectCount() < DocumentTable.MAX_REDIRECTS) {
            sendRequest(
                    new ContextRequest(request.contextUrl(), request.redirectCount() + 1, request.isLoaded()),
                    redirect.location());
        } else {
            request.isLoaded().complete(false);
        }
    }

    long getRetainedBytes() {
        return retainedBytes + contexts.getRetainedBytes();
    }

    private void sendRequest(ContextRequest request, String url) {
        requests.add(request);
        session.requestDocument(-requests.size(), url, FetchPriority.NORMAL);
        session.flushRequests();
    }
}
