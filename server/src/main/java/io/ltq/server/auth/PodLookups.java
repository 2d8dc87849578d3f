package io.ltq.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.ManifestEntry;
import io.ltq.api.Outcome;
import io.ltq.api.QueryEvent;
import io.ltq.api.QueryRequest;
import io.ltq.api.RdfTerm;
import io.ltq.api.Reachability;
import io.ltq.api.Reason;
import io.ltq.engine.execution.Caller;
import io.ltq.engine.execution.QueryEngine;
import io.ltq.engine.execution.QueryHandle;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.QueryLog;
import io.ltq.engine.spi.Representation;
import io.ltq.engine.spi.TimeSource;
import io.ltq.fetch.FetchConfig;
import io.ltq.fetch.credential.TokenEndpointClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the lookups of sign-in as anonymous requests of the cluster's fetcher, so that the address guard and the pod
 * limit apply. A profile is read by a query, so that it may have any syntax and redirect that a query accepts. At a pod,
 * the lookups of keys together have the share of one user, and those of profiles that of {@link #PROFILE_USER_COUNT}.
 */
public final class PodLookups implements WebLookups {
    private static final String USER = "sign-in";
    private static final String LISTED_ISSUER_USER = "sign-in at a listed issuer";

    /** A pod sheds no backlog of fewer users. It would send each request just before its deadline, so that all would fail. */
    private static final int PROFILE_USER_COUNT = FetchConfig.MIN_SHEDDING_USER_COUNT;

    private static final int MAX_OPEN_LOOKUPS = 512;
    private static final int MAX_REDIRECT_COUNT = 5;
    private static final int MAX_JSON_BYTES = 64 << 10;
    private static final int MAX_LISTED_JSON_BYTES = 1 << 20;
    private static final String ISSUER_QUERY = """
            SELECT ?issuer { ?webId <http://www.w3.org/ns/solid/terms#oidcIssuer> ?issuer
                FILTER(isIRI(?issuer) && STRLEN(STR(?issuer)) < 512) } LIMIT 32""";

    private static final Set<Reason> LASTING_REASONS =
            Set.of(Reason.BLOCKED_ADDRESS, Reason.PARSE_ERROR, Reason.TOO_LARGE, Reason.TOO_MANY_REDIRECTS);

    private final QueryEngine engine;
    private final DocumentFetcher fetcher;
    private final Predicate<String> isBlockedUrl;
    private final Executor workers;
    private final TimeSource time;
    private final AtomicInteger profileLookupCount = new AtomicInteger();

    // Separate, because anyone can cause a lookup of keys, but only a validly signed token that of a profile.
    private final LookupSlots jsonSlots = new LookupSlots(MAX_OPEN_LOOKUPS);
    private final LookupSlots profileSlots = new LookupSlots(MAX_OPEN_LOOKUPS);

    /** {@code isBlockedUrl} answers from the policy alone, and so also while the cluster cannot fetch. */
    public PodLookups(
            QueryEngine engine,
            DocumentFetcher fetcher,
            Predicate<String> isBlockedUrl,
            Executor workers,
            TimeSource time) {
        this.engine = engine;
        this.fetcher = fetcher;
        this.isBlockedUrl = isBlockedUrl;
        this.workers = workers;
        this.time = time;
    }

    @Override
    public CompletableFuture<String> fetchJson(String url) {
        return runLookup(jsonSlots, eviction -> fetchResult(url, false, MAX_REDIRECT_COUNT, eviction))
                .thenApply(result -> readJson(url, result, MAX_JSON_BYTES));
    }

    @Override
    public CompletableFuture<Optional<String>> fetchListedJson(String url) {
        if (isBlockedUrl.test(url)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return fetchResult(url, true, MAX_REDIRECT_COUNT, new CompletableFuture<>())
                .thenApply(result ->
                        result instanceof FetchResult.Missed missed && missed.reason() == Reason.BLOCKED_ADDRESS
                                ? Optional.empty()
                                : Optional.of(readJson(url, result, MAX_LISTED_JSON_BYTES)));
    }

    @Override
    public CompletableFuture<Set<String>> fetchIssuers(String webId) {
        return runLookup(
                profileSlots,
                eviction -> startIssuerQuery(webId).thenCompose(query -> {
                    eviction.thenRun(query::cancelQuery);
                    return query.getStopFuture().thenApplyAsync(unused -> readIssuers(query), workers);
                }));
    }

    private <T> CompletableFuture<T> runLookup(
            LookupSlots slots, Function<CompletableFuture<Void>, CompletableFuture<T>> lookup) {
        return slots.runLookup(
                eviction -> CompletableFuture.completedFuture(eviction).thenComposeAsync(lookup, workers));
    }

    private CompletableFuture<FetchResult> fetchResult(
            String url, boolean isListed, int remainingRedirects, CompletableFuture<Void> eviction) {
        long nowNanos = time.getNanos();
        int timeoutMs = (int) TokenEndpointClient.RESPONSE_TIMEOUT.toMillis();
        // A listed issuer's request outlasts a change of its pod's owner.
        int maxWaitMs = isListed ? QueryRequest.DEFAULT_TIMEOUT_MS : timeoutMs;
        String user = isListed ? LISTED_ISSUER_USER : USER;
        Representation representation =
                isListed ? Representation.LISTED_ISSUER_METADATA : Representation.ISSUER_METADATA;
        CompletableFuture<FetchResult> response = new CompletableFuture<FetchResult>()
                .completeOnTimeout(new FetchResult.Missed(Reason.TIMEOUT, 0), maxWaitMs, MILLISECONDS);
        eviction.thenRun(
                () -> response.complete(new FetchResult.Missed(Reason.CANCELLED, 0, "too many lookups are open")));
        FetchSession session = fetcher.openSession(
                new FetchContext(user, null, nowNanos, nowNanos + MILLISECONDS.toNanos(maxWaitMs), timeoutMs, 0)
                        .withRepresentation(representation),
                (requestId, result) -> response.complete(result));
        session.requestDocument(0, url.split("#", 2)[0], FetchPriority.URGENT);
        session.flushRequests();
        return response.thenComposeAsync(
                result -> {
                    session.close();
                    return result instanceof FetchResult.Redirected redirect
                                    && remainingRedirects > 0
                                    && (!url.startsWith("https:")
                                            || redirect.location().startsWith("https:"))
                            ? fetchResult(redirect.location(), isListed, remainingRedirects - 1, eviction)
                            : CompletableFuture.completedFuture(result);
                },
                workers);
    }

    private static String readJson(String url, FetchResult result, int maxBytes) {
        if (result instanceof FetchResult.Fetched document && document.body().length <= maxBytes) {
            return new String(document.body(), UTF_8);
        }
        if (result instanceof FetchResult.Missed missed) {
            throw createFailure("the issuer's document " + url, missed.reason(), missed.detail());
        }
        throw Jwts.createRejection("the issuer has no public document of at most " + maxBytes + " bytes at " + url);
    }

    private CompletableFuture<QueryHandle> startIssuerQuery(String webId) {
        try {
            QueryRequest request = QueryRequest.newBuilder(ISSUER_QUERY)
                    .setParameters(Map.of("webId", RdfTerm.ofIri(webId)))
                    .setSeeds(List.of(webId))
                    .setReachability(Reachability.ofRule(Reachability.Rule.NONE))
                    .setTimeoutMs((int) TokenEndpointClient.RESPONSE_TIMEOUT.toMillis())
                    .setMaxAgeSeconds(0)
                    .setPreviewRows(0)
                    .build();
            return engine.startQuery(
                    engine.prepareQuery(request),
                    UUID.randomUUID().toString(),
                    new Caller(
                            USER + " " + Math.floorMod(profileLookupCount.getAndIncrement(), PROFILE_USER_COUNT), null),
                    QueryLog.DISCARDING);
        } catch (LtqException invalidSeed) {
            throw Jwts.createRejection("the token's webid claim is not an http(s) IRI");
        }
    }

    private static Set<String> readIssuers(QueryHandle query) {
        if (!(query.getTerminalEvent() instanceof QueryEvent.End)) {
            throw new LtqException(ErrorCode.UNAVAILABLE, "the lookup of the token's WebID failed; retry");
        }
        if (query.getRowCount() == 0) {
            query.iterateManifest().forEachRemaining(PodLookups::requireRead);
        }
        return IntStream.range(0, query.getRowCount())
                .mapToObj(
                        offset -> requireNonNull(query.getRow(offset).bindings().get("issuer"))
                                .value())
                .collect(Collectors.toUnmodifiableSet());
    }

    private static void requireRead(ManifestEntry entry) {
        String name = "the WebID profile " + entry.url();
        if (entry.reason() != null) {
            throw createFailure(name, entry.reason(), entry.detail());
        }
        if (entry.outcome() != Outcome.READ && entry.outcome() != Outcome.REDIRECTED) {
            throw Jwts.createRejection(
                    name + " must be public RDF, but is " + entry.outcome().getWireName());
        }
    }

    private static LtqException createFailure(String name, Reason reason, @Nullable String detail) {
        return new LtqException(
                LASTING_REASONS.contains(reason) ? ErrorCode.INVALID_TOKEN : ErrorCode.UNAVAILABLE,
                "cannot read " + name + ": " + reason.getWireName() + (detail == null ? "" : " (" + detail + ")"));
    }
}
