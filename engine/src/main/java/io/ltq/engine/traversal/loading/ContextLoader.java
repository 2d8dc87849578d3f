package io.ltq.engine.traversal.loading;

import io.ltq.api.Access;
import io.ltq.api.Reason;
import io.ltq.engine.rdf.jsonld.JsonLdContexts;
import io.ltq.engine.rdf.jsonld.JsonLdContexts.BodyId;
import io.ltq.engine.rdf.jsonld.JsonLdContexts.RemoteContext;
import io.ltq.engine.rdf.jsonld.PreloadedContexts;
import io.ltq.engine.reachability.DocumentScope;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.Representation;
import io.ltq.engine.traversal.graph.DocumentTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Fetches remote JSON-LD contexts through the query's session, each once, so that they pass the same address guard and
 * pod limit as documents. They are not part of the manifest. Their request ids are negative.
 *
 * <p>Confined to the query's thread, except for its {@link JsonLdContexts}. A body never changes once it is present.
 */
final class ContextLoader {
    // Contexts are outside maxDocuments and stay until the query ends, so they have limits of their own.
    private static final int MAX_CONTEXTS_PER_QUERY = 10_000;
    private static final int MAX_BYTES_PER_QUERY = 32 << 20;
    private static final int MAX_BYTES_PER_CONTEXT = 4 << 20;
    private static final int MAX_URL_LENGTH = 8192;

    /** {@code url} is where the redirects from {@code contextUrl} have led so far. */
    private record ContextRequest(
            String contextUrl, String url, int redirectCount, CompletableFuture<Optional<String>> failure) {}

    private final FetchSession session;
    private final String user;
    private final Map<String, byte[]> bodiesByHash = new HashMap<>();
    private final List<ContextRequest> requests = new ArrayList<>();
    private final Map<String, CompletableFuture<Optional<String>>> failuresByUrl = new HashMap<>();
    private final Map<String, RemoteContext> contextsByUrl = new ConcurrentHashMap<>();
    private final JsonLdContexts contexts;
    private long retainedBytes;

    ContextLoader(FetchSession session, LoaderResources resources, String user) {
        this.session = session;
        this.user = user;
        PreloadedContexts preloaded = resources.jsonLdContexts();
        contexts = new JsonLdContexts(
                url -> {
                    RemoteContext fetched = contextsByUrl.get(url);
                    return fetched == null ? preloaded.findContext(url) : fetched;
                },
                resources.sharedContexts());
    }

    JsonLdContexts getContexts() {
        return contexts;
    }

    /** Returns a future that completes on the query's thread: with nothing once the context is loaded, or with why not. */
    CompletableFuture<Optional<String>> loadContext(String contextUrl) {
        CompletableFuture<Optional<String>> failure = failuresByUrl.get(contextUrl);
        if (failure != null) {
            return failure;
        }
        failure = new CompletableFuture<>();
        String url = contextUrl.length() > MAX_URL_LENGTH ? null : DocumentScope.findDocumentUrl(contextUrl);
        if (url == null) {
            failure.complete(
                    Optional.of("it is not an http or https URL of at most " + MAX_URL_LENGTH + " characters"));
        } else if (failuresByUrl.size() == MAX_CONTEXTS_PER_QUERY) {
            failure.complete(Optional.of("the query has reached its limit of " + MAX_CONTEXTS_PER_QUERY + " contexts"));
        } else {
            failuresByUrl.put(contextUrl, failure);
            sendRequest(new ContextRequest(contextUrl, url, 0, failure));
        }
        return failure;
    }

    /** Replaces an oversized context with a failure before it is queued. Thread-safe. */
    static FetchResult limitSize(FetchResult result) {
        return result instanceof FetchResult.Fetched fetched && fetched.body().length > MAX_BYTES_PER_CONTEXT
                ? new FetchResult.Missed(Reason.TOO_LARGE, 0, "the limit is " + MAX_BYTES_PER_CONTEXT + " bytes")
                : result;
    }

    void acceptResult(int requestId, FetchResult result) {
        ContextRequest request = requests.get(-requestId - 1);
        if (result instanceof FetchResult.Fetched fetched && fetched.isAnonymousCopy()) {
            // It may define other terms than the user's own version, and no manifest entry would show that.
            request.failure().complete(Optional.of(Reason.POD_RATE_LIMIT.getWireName()));
        } else if (result instanceof FetchResult.Fetched fetched) {
            request.failure().complete(storeContext(request, fetched));
        } else if (result instanceof FetchResult.Redirected redirect
                && request.redirectCount() < DocumentTable.MAX_REDIRECTS) {
            sendRequest(new ContextRequest(
                    request.contextUrl(), redirect.location(), request.redirectCount() + 1, request.failure()));
        } else {
            request.failure().complete(Optional.of(Outcomes.describeUnfetched(result)));
        }
    }

    long getRetainedBytes() {
        return retainedBytes + contexts.getRetainedBytes();
    }

    private Optional<String> storeContext(ContextRequest request, FetchResult.Fetched fetched) {
        String hash = HexFormat.of().formatHex(fetched.sha256());
        int addedBytes = bodiesByHash.containsKey(hash) ? 0 : fetched.body().length;
        if (retainedBytes + addedBytes > MAX_BYTES_PER_QUERY) {
            return Optional.of("the query's contexts exceed the limit of " + MAX_BYTES_PER_QUERY + " bytes");
        }
        byte[] body = bodiesByHash.computeIfAbsent(hash, unused -> fetched.body());
        BodyId id = new BodyId(hash, fetched.access() == Access.CREDENTIALED ? user : null);
        contextsByUrl.put(request.contextUrl(), new RemoteContext(request.url(), body, id));
        retainedBytes += addedBytes;
        return Optional.empty();
    }

    /** Every document that uses the context waits for it. */
    private void sendRequest(ContextRequest request) {
        requests.add(request);
        retainedBytes += request.url().length();
        session.requestDocument(
                -requests.size(), Representation.JSON_LD_CONTEXT.qualifyUrl(request.url()), FetchPriority.NEAR_SEED);
        session.flushRequests();
    }
}
