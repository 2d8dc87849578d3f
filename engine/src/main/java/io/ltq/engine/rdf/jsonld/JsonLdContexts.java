package io.ltq.engine.rdf.jsonld;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The remote contexts that a query has fetched, and the contexts compiled from them or from its documents. Parsers never
 * fetch anything themselves. Thread-safe.
 */
public final class JsonLdContexts {
    /** Beyond this size the compiled contexts are dropped together, because a child retains its parent. */
    private static final long MAX_COMPILED_BYTES = 8 << 20;

    /** A fetched context; {@code url} is the one after redirects, against which its references resolve. */
    public record RemoteContext(String url, byte[] body) {}

    /**
     * The application of a context to {@code parent}.
     *
     * @param source a {@link JsonSource}, the URL of a remote context or the {@link TermDefinition} of a scoped one
     */
    record ContextKey(ActiveContext parent, Object source, ContextProcessor.Scope scope) {}

    private final Function<String, @Nullable RemoteContext> remoteContexts;
    private final Map<ContextKey, ActiveContext> compiledContexts = new ConcurrentHashMap<>();
    private volatile long compiledBytes;

    /** {@code remoteContexts} returns null for a URL that has not been fetched, and always the same context afterwards. */
    public JsonLdContexts(Function<String, @Nullable RemoteContext> remoteContexts) {
        this.remoteContexts = remoteContexts;
    }

    public static JsonLdContexts createWithoutRemoteContexts() {
        return new JsonLdContexts(url -> null);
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

    /** Returns the context to use for {@code key}, which is another thread's if that was first. */
    synchronized ActiveContext addCompiled(ContextKey key, ActiveContext context, long byteCount) {
        if (compiledBytes > MAX_COMPILED_BYTES) {
            compiledContexts.clear();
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
