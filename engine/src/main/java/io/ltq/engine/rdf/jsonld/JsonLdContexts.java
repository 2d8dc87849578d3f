package io.ltq.engine.rdf.jsonld;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.apache.commons.codec.digest.DigestUtils;
import org.jspecify.annotations.Nullable;

/**
 * The remote contexts that a query has fetched, and the contexts compiled from them or from its documents. Parsers never
 * fetch anything themselves. Thread-safe.
 */
public final class JsonLdContexts {
    /** Beyond this size the compiled contexts are dropped together, because a child retains its parent. */
    private static final long MAX_COMPILED_BYTES = 8 << 20;

    /**
     * Identifies the body of a remote context.
     *
     * @param user the user whose credential fetched it, or null if none did. Equal bodies compile equally, but a hit across
     *     users would reveal, by its timing, what another user has read
     */
    public record BodyId(String sha256, @Nullable String user) {}

    /** A fetched context; {@code url} is the one after redirects, against which its references resolve. */
    public record RemoteContext(String url, byte[] body, BodyId id) {
        /** Creates a context that needed no credential. */
        public RemoteContext(String url, byte[] body) {
            this(url, body, new BodyId(DigestUtils.sha256Hex(body), null));
        }
    }

    /**
     * The application of a context to {@code parent}.
     *
     * @param source a {@link JsonSource}, the URL of a remote context or the {@link TermDefinition} of a scoped one
     */
    record ContextKey(ActiveContext parent, Object source, ContextProcessor.Scope scope) {}

    private final Function<String, @Nullable RemoteContext> remoteContexts;
    private final Map<ContextKey, ActiveContext> compiledContexts = new ConcurrentHashMap<>();
    private final @Nullable SharedContexts sharedContexts;
    private final Set<ActiveContext> chargedContexts = new HashSet<>();
    private volatile long compiledBytes;

    /** {@code remoteContexts} returns null for a URL that has not been fetched, and always the same context afterwards. */
    public JsonLdContexts(
            Function<String, @Nullable RemoteContext> remoteContexts, @Nullable SharedContexts sharedContexts) {
        this.remoteContexts = remoteContexts;
        this.sharedContexts = sharedContexts;
    }

    public static JsonLdContexts createWithoutRemoteContexts() {
        return new JsonLdContexts(url -> null, null);
    }

    /** Returns the size of the compiled contexts, without the bodies of remote ones. */
    public long getRetainedBytes() {
        return compiledBytes;
    }

    @Nullable
    RemoteContext findRemoteContext(String url) {
        return remoteContexts.apply(url);
    }

    @Nullable
    ActiveContext findCompiled(ContextKey key) {
        return compiledContexts.get(key);
    }

    @Nullable
    SharedContexts getSharedContexts() {
        return sharedContexts;
    }

    /** Returns the bytes that the query must account for to retain {@code entry}, which are 0 if it does so already. */
    synchronized long chargeEntry(SharedContexts.Entry entry) {
        return chargedContexts.add(entry.context()) ? entry.byteCount() : 0;
    }

    /** Returns the context to use for {@code key}, which is another thread's if that was first. */
    synchronized ActiveContext addCompiled(ContextKey key, ActiveContext context, long byteCount) {
        if (compiledBytes > MAX_COMPILED_BYTES) {
            compiledContexts.clear();
            chargedContexts.clear();
            compiledBytes = 0;
        }
        ActiveContext existing = compiledContexts.putIfAbsent(key, context);
        if (existing != null) {
            return existing;
        }
        compiledBytes += byteCount;
        return context;
    }
}
