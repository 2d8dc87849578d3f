package io.ltq.engine.rdf.jsonld;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.ltq.engine.memory.MemoryAccount;
import io.ltq.engine.rdf.jsonld.JsonLdContexts.BodyId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The remote contexts that a node's queries have compiled, by their content. A query finds an entry only with a body that it
 * has fetched itself, so the cache affects neither freshness nor access. Thread-safe.
 */
public final class SharedContexts {
    /**
     * The application of a remote context to {@code parent}.
     *
     * @param url that of the context after redirects, or null if the result does not depend on it
     */
    record Key(ActiveContext parent, BodyId body, @Nullable String url, ContextProcessor.Scope scope) {}

    /** A further remote context that was read under the URL {@code reference}, and found at {@code url}. */
    record Dependency(String reference, String url, BodyId body) {}

    /**
     * A compiled context.
     *
     * @param dependencies in the order in which they were read
     * @param byteCount the size without the parent
     */
    record Entry(ActiveContext context, List<Dependency> dependencies, long byteCount) {}

    private final MemoryAccount memory;
    private final Cache<Key, Entry> entries;

    public SharedContexts(long maxBytes) {
        memory = MemoryAccount.ofCache("json_ld_contexts", maxBytes);
        entries = Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(maxBytes)
                // An entry retains its parent also after that has been evicted.
                .weigher((Key key, Entry entry) ->
                        (int) Math.min(Integer.MAX_VALUE, entry.byteCount() + key.parent().sharedBytes))
                .build();
        memory.limitCache(entries);
    }

    public MemoryAccount getMemoryAccount() {
        return memory;
    }

    @Nullable
    Entry findEntry(Key key) {
        return entries.getIfPresent(key);
    }

    void addEntry(Key key, Entry entry) {
        entries.put(key, entry);
    }
}
