package io.ltq.engine.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.ltq.api.Access;
import io.ltq.api.ManifestEntry;
import io.ltq.engine.rdf.ResponseLinks;
import io.ltq.engine.rdf.TripleBlockWriter;
import io.ltq.engine.reachability.DocumentScope;
import io.ltq.engine.spi.DocumentFetcher;
import io.ltq.engine.spi.FetchContext;
import io.ltq.engine.spi.FetchListener;
import io.ltq.engine.spi.FetchPriority;
import io.ltq.engine.spi.FetchResult;
import io.ltq.engine.spi.FetchSession;
import io.ltq.engine.spi.LinkHint;
import io.ltq.engine.spi.Representation;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * An in-memory web on the simulated clock. It keeps every body that it served, so that answers can be checked. A path
 * includes the fragment of its {@link Representation}.
 */
public final class SimulatedWeb implements DocumentFetcher {
    public static final String ORIGIN = "https://pods.test/";
    public static final String PREFIXES = "PREFIX : <urn:ex:> PREFIX ldp: <http://www.w3.org/ns/ldp#> ";

    private final SimulatedScheduler scheduler;
    private final Map<String, FetchResult> responsesByPath = new HashMap<>();
    private final Map<String, FetchResult.Fetched> servedVersions = new HashMap<>();
    private final TripleBlockWriter blockWriter = new TripleBlockWriter();
    private final List<String> requestedPaths = new ArrayList<>();
    private final List<String> uncachedPaths = new ArrayList<>();
    private final List<String> hintedPaths = new ArrayList<>();
    private final Map<String, FetchPriority> prioritiesByUrl = new HashMap<>();
    private Function<String, FetchResult> generator = path -> new FetchResult.Absent(404);
    private Function<String, Integer> delayMillis = path -> 10;
    private int permitWaitMillis;
    private long faultDelayNanos;
    private long deadlineExtensionNanos;
    private IntToLongFunction throttle = knownUrlCount -> 0;
    private int openSessionCount;

    SimulatedWeb(SimulatedScheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Creates a Turtle response with {@link #PREFIXES}, whose relative IRIs resolve against {@link #ORIGIN}. */
    public static FetchResult createTurtle(CharSequence turtle) {
        return createResponse("text/turtle", "BASE <" + ORIGIN + "> " + PREFIXES + turtle);
    }

    public static FetchResult createResponse(String contentType, String text) {
        try {
            byte[] body = text.getBytes(UTF_8);
            byte[] sha256 = MessageDigest.getInstance("SHA-256").digest(body);
            return new FetchResult.Fetched(body, contentType, sha256, Access.ANONYMOUS, 0, 0, 0);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError(e);
        }
    }

    /** Returns {@code response} with a link to the next page {@code nextPath}, if it is a document. */
    public static FetchResult addNextPage(FetchResult response, String nextPath) {
        return response instanceof FetchResult.Fetched page
                ? createResponse(
                        ResponseLinks.replaceTargets(
                                page.contentType(), ResponseLinks.NEXT, List.of(ORIGIN + nextPath)),
                        new String(page.body(), UTF_8) + "\n# " + nextPath)
                : response;
    }

    public static FetchResult createRedirect(String targetPath) {
        return new FetchResult.Redirected(ORIGIN + targetPath);
    }

    public void putTurtle(String path, CharSequence turtle) {
        putResponse(path, createTurtle(turtle));
    }

    public void putResponse(String path, FetchResult response) {
        responsesByPath.put(path, response);
    }

    /** Sets the source of the responses for paths without a fixed one. It is called once per request. */
    public void setGenerator(Function<String, FetchResult> generator) {
        this.generator = generator;
    }

    public void setDelayMillis(Function<String, Integer> delayMillis) {
        this.delayMillis = delayMillis;
    }

    /** Sets the implementation of {@link FetchSession#reserveSlice}. */
    public void setThrottle(IntToLongFunction throttle) {
        this.throttle = throttle;
    }

    /** Makes every request wait before it is sent. */
    public void setPermitWaitMillis(int permitWaitMillis) {
        this.permitWaitMillis = permitWaitMillis;
    }

    public void setFaultDelay(Duration faultDelay) {
        faultDelayNanos = faultDelay.toNanos();
    }

    public Duration getDeadlineExtension() {
        return Duration.ofNanos(deadlineExtensionNanos);
    }

    /** Returns the paths that sessions with a {@code maxAgeSeconds} of 0 have requested. */
    public List<String> getUncachedPaths() {
        return uncachedPaths;
    }

    public List<String> getRequestedPaths() {
        return requestedPaths;
    }

    public List<String> listRequestedPaths(FetchPriority priority) {
        return requestedPaths.stream()
                .filter(path -> prioritiesByUrl.get(ORIGIN + path) == priority)
                .toList();
    }

    /** Returns the paths that an owner on their pod would have requested because of a {@link LinkHint}. */
    public List<String> getHintedPaths() {
        return hintedPaths;
    }

    int getOpenSessionCount() {
        return openSessionCount;
    }

    FetchResult.Fetched getServedVersion(ManifestEntry entry) {
        return requireNonNull(servedVersions.get(entry.url() + " " + entry.sha256()), () -> "never served: " + entry);
    }

    @Override
    public FetchSession openSession(FetchContext context, FetchListener listener) {
        openSessionCount++;
        return new Session(context, listener);
    }

    /** Every other response is parsed here, as an owner would, so that each test meets both forms of a document. */
    private FetchResult serveRequest(FetchContext context, String url, String path) {
        requestedPaths.add(path);
        if (context.maxAgeSeconds() == 0) {
            uncachedPaths.add(path);
        }
        FetchResult result = responsesByPath.containsKey(path) ? responsesByPath.get(path) : generator.apply(path);
        if (!(result instanceof FetchResult.Fetched fetched)) {
            return result;
        }
        servedVersions.put(url.split("#", 2)[0] + " " + HexFormat.of().formatHex(fetched.sha256()), fetched);
        FetchResult.Fetched document = new FetchResult.Fetched(
                fetched.body(),
                fetched.contentType(),
                fetched.sha256(),
                fetched.access(),
                scheduler.getEpochMillis() + permitWaitMillis,
                0,
                0);
        if (fetched.isAnonymousCopy()) {
            return document.asAnonymousCopy();
        }
        return requestedPaths.size() % 2 == 0 || Representation.ofUrl(url) != Representation.RDF
                ? document
                : document.projectTriples(url, context.predicates(), blockWriter);
    }

    /** Delivers results even after it is closed, which the contract allows. */
    private final class Session implements FetchSession {
        private final FetchContext context;
        private final FetchListener listener;
        private final Map<Integer, String> queuedUrls = new LinkedHashMap<>();
        private @Nullable LinkHint nextHint;

        Session(FetchContext context, FetchListener listener) {
            this.context = context;
            this.listener = listener;
        }

        @Override
        public void requestDocument(int requestId, String url, FetchPriority priority) {
            queuedUrls.put(requestId, url);
            prioritiesByUrl.put(url, priority);
            if (nextHint != null) {
                recordHintedPaths(nextHint, url);
                nextHint = null;
            }
        }

        @Override
        public void hintLinks(LinkHint hint) {
            nextHint = hint;
        }

        private void recordHintedPaths(LinkHint hint, String url) {
            if (responsesByPath.get(url.replace(ORIGIN, "")) instanceof FetchResult.Fetched fetched) {
                FetchResult.Fetched projected = fetched.projectTriples(url, context.predicates(), blockWriter);
                if (projected.projection() != null) {
                    hint.findTargets(projected.body(), url).stream()
                            .map(DocumentScope::findDocumentUrl)
                            .filter(Objects::nonNull)
                            .forEach(target -> hintedPaths.add(target.replace(ORIGIN, "")));
                }
            }
        }

        @Override
        public void flushRequests() {
            queuedUrls.forEach((requestId, url) -> {
                String path = url.replace(ORIGIN, "");
                FetchResult result = serveRequest(context, url, path);
                scheduler.schedule(
                        () -> listener.onResult(requestId, result),
                        permitWaitMillis + delayMillis.apply(path),
                        TimeUnit.MILLISECONDS);
            });
            queuedUrls.clear();
        }

        @Override
        public long reserveSlice(int knownUrlCount) {
            return throttle.applyAsLong(knownUrlCount);
        }

        @Override
        public void updateDeadline(long deadlineNanos) {
            deadlineExtensionNanos = deadlineNanos - context.deadlineNanos();
        }

        @Override
        public long getFaultDelayNanos() {
            return faultDelayNanos;
        }

        @Override
        public void close() {
            openSessionCount--;
        }
    }
}
