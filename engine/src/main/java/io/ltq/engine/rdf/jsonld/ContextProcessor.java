package io.ltq.engine.rdf.jsonld;

import static io.ltq.engine.rdf.ParseAbortedException.ofSyntaxError;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ltq.engine.rdf.BaseIri;
import io.ltq.engine.rdf.ParseAbortedException;
import io.ltq.engine.rdf.ParseResult;
import io.ltq.engine.rdf.TermBuffer;
import io.ltq.engine.rdf.TripleCollector;
import io.ltq.engine.rdf.jsonld.JsonLdContexts.ContextKey;
import io.ltq.engine.rdf.jsonld.JsonLdContexts.RemoteContext;
import io.ltq.engine.rdf.jsonld.SharedContexts.Dependency;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The Context Processing algorithm for one document. Each result is cached by its inputs: for all of the query's
 * documents, or for this one alone if computing it used the document's URL. A remote context is also kept for other queries, in the
 * {@link SharedContexts}. Confined to one thread.
 */
final class ContextProcessor {
    /** Why a context is applied, which decides whether it may redefine protected terms and whether it propagates. */
    enum Scope {
        EMBEDDED,
        PROPERTY,
        TYPE
    }

    private static final int MAX_REMOTE_DEPTH = 16;
    private static final int BYTES_PER_CACHE_ENTRY = 128;
    private static final int WORK_PER_CACHE_LOOKUP = 32;

    private final JsonLdContexts contexts;
    private final TripleCollector collector;
    private final JsonTape tape;
    private final BaseIri documentBase;
    private final Map<ContextKey, ActiveContext> documentSpecificContexts = new HashMap<>();
    private final Set<String> readUrls = new HashSet<>();
    /** The remote contexts that were read, in order, since the outermost one began. */
    private final List<Dependency> dependencies = new ArrayList<>();

    private int documentUrlUseCount;
    private int contextUrlUseCount;
    private int remoteDepth;
    /** The memory of the contexts that were compiled and are not yet in a cache. */
    private long uncachedBytes;
    /** The trees that were read. They count toward a cache's size only if a scoped context retains a part of one. */
    private long unchargedTreeBytes;

    ContextProcessor(JsonLdContexts contexts, TripleCollector collector, JsonTape tape, BaseIri documentBase) {
        this.contexts = contexts;
        this.collector = collector;
        this.tape = tape;
        this.documentBase = documentBase;
    }

    /** Applies the value of {@code @context} at {@code token}. */
    ActiveContext applyEmbedded(ActiveContext active, int token) {
        JsonSource source = tape.getSource(token);
        return computeAt(
                token,
                new ContextKey(active, source, Scope.EMBEDDED),
                () -> applyContext(active, readTree(tape, token), null, Scope.EMBEDDED));
    }

    /** Applies the context at {@code url} as if the object at {@code token} named it. */
    ActiveContext applyImplied(ActiveContext active, String url, int token) {
        return computeAt(
                token, new ContextKey(active, url, Scope.EMBEDDED), () -> applyRemote(active, url, Scope.EMBEDDED));
    }

    /** Applies the scoped context of {@code term}, if it has one. {@code token} is the position for an error. */
    ActiveContext applyScoped(ActiveContext active, TermDefinition term, Scope scope, int token) {
        JsonNode scopedContext = term.scopedContext;
        return scopedContext == null
                ? active
                : computeAt(
                        token,
                        new ContextKey(active, term, scope),
                        () -> applyContext(active, scopedContext, term.scopedContextUrl, scope));
    }

    /** Returns the definition of {@code term} under a context that may have replaced it. */
    TermDefinition findRedefinition(ActiveContext context, TermDefinition term) {
        if (term.name == null) {
            return term;
        }
        collector.chargeWork(term.name.length);
        return context.findTerm(term.name, 0, term.name.length);
    }

    /** Charges memory that a compiled context retains, and the work of filling it. */
    void chargeBytes(long byteCount) {
        uncachedBytes += byteCount;
        collector.chargeWork(byteCount);
        collector.reserveMemory(byteCount);
    }

    /** Works like {@link #computeIfAbsent}, and adds the position of {@code token} to a failure. */
    private ActiveContext computeAt(int token, ContextKey key, Supplier<ActiveContext> computation) {
        try {
            return computeIfAbsent(key, computation);
        } catch (ParseAbortedException e) {
            if (e.getResult() instanceof ParseResult.NeedsContext needed) {
                throw new ParseAbortedException(
                        new ParseResult.NeedsContext(needed.url(), tape.describePosition(token)));
            }
            throw e.getResult() instanceof ParseResult.Malformed error ? tape.createError(token, error.detail()) : e;
        }
    }

    private ActiveContext computeIfAbsent(ContextKey key, Supplier<ActiveContext> computation) {
        collector.chargeWork(WORK_PER_CACHE_LOOKUP);
        ActiveContext context = contexts.findCompiled(key);
        if (context != null) {
            return context;
        }
        context = documentSpecificContexts.get(key);
        if (context != null) {
            documentUrlUseCount++;
            return context;
        }
        int initialUseCount = documentUrlUseCount;
        long initialBytes = uncachedBytes;
        context = computation.get();
        chargeBytes(BYTES_PER_CACHE_ENTRY);
        long byteCount = uncachedBytes - initialBytes;
        uncachedBytes = initialBytes;
        if (documentUrlUseCount != initialUseCount || key.parent().isDocumentSpecific) {
            documentSpecificContexts.put(key, context);
            return context;
        }
        Object source = key.source();
        if (source instanceof JsonSource json) {
            source = json.detachFromBody();
            byteCount += json.getLength();
        }
        return contexts.addCompiled(new ContextKey(key.parent(), source, key.scope()), context, byteCount);
    }

    /** {@code url} is that of the remote context that contains {@code local}, or null if the document does. */
    private ActiveContext applyContext(ActiveContext active, JsonNode local, @Nullable String url, Scope scope) {
        boolean propagates = local.path("@propagate").asBoolean(scope != Scope.TYPE || remoteDepth > 0);
        ActiveContext result = active;
        if (!propagates && active.previous == null) {
            result = createChild(active);
            result.previous = active;
        }
        for (JsonNode item : local.isArray() ? local : List.of(local)) {
            if (item.isNull()) {
                result = resetContext(result, scope, propagates);
            } else if (item.isTextual()) {
                ActiveContext parent = result;
                String itemUrl = resolveUrl(item.textValue(), url);
                // The query's cache would hide the dependencies from the enclosing remote context.
                result = remoteDepth > 0
                        ? applyRemote(parent, itemUrl, scope)
                        : computeIfAbsent(
                                new ContextKey(parent, itemUrl, scope), () -> applyRemote(parent, itemUrl, scope));
            } else if (item instanceof ObjectNode definitions) {
                result = applyDefinitions(result, mergeImport(definitions, url), url, scope);
            } else {
                throw ofSyntaxError("a context must be an object, a URL or null");
            }
        }
        return result;
    }

    private ActiveContext resetContext(ActiveContext active, Scope scope, boolean propagates) {
        if (active.hasProtectedTerms && scope != Scope.PROPERTY) {
            throw ofSyntaxError("a null context would remove protected terms");
        }
        if (propagates) {
            return ActiveContext.INITIAL;
        }
        ActiveContext result = createChild(ActiveContext.INITIAL);
        result.previous = active.previous;
        result.isDocumentSpecific = active.isDocumentSpecific;
        return result;
    }

    private ActiveContext applyRemote(ActiveContext active, String url, Scope scope) {
        if (++remoteDepth > MAX_REMOTE_DEPTH) {
            throw ofSyntaxError("remote contexts form a cycle, or a chain of more than " + MAX_REMOTE_DEPTH);
        }
        RemoteContext remote = requireRemote(url);
        SharedContexts shared = active.isShared() ? contexts.getSharedContexts() : null;
        Supplier<ActiveContext> compilation =
                () -> readRemote(url, remote, local -> applyContext(active, local, remote.url(), scope));
        ActiveContext result = shared == null
                ? compilation.get()
                : computeShared(shared, new SharedContexts.Key(active, remote.id(), remote.url(), scope), compilation);
        if (--remoteDepth == 0) {
            dependencies.clear();
        }
        return result;
    }

    /** Pods often have equal contexts under different URLs, so an entry is filed without its URL where possible. */
    private ActiveContext computeShared(
            SharedContexts shared, SharedContexts.Key urlKey, Supplier<ActiveContext> compilation) {
        SharedContexts.Key bodyKey = new SharedContexts.Key(urlKey.parent(), urlKey.body(), null, urlKey.scope());
        int initialDependencyCount = dependencies.size();
        int initialContextUrlUseCount = contextUrlUseCount;
        SharedContexts.Entry entry = shared.findEntry(bodyKey);
        if (entry == null) {
            entry = shared.findEntry(urlKey);
            contextUrlUseCount += entry == null ? 0 : 1;
        }
        if (entry != null && entry.dependencies().stream().allMatch(this::isCurrent)) {
            uncachedBytes += contexts.chargeEntry(entry);
            return entry.context();
        }
        dependencies.subList(initialDependencyCount, dependencies.size()).clear();
        int initialDocumentUrlUseCount = documentUrlUseCount;
        long initialBytes = uncachedBytes;
        ActiveContext context = compilation.get();
        if (documentUrlUseCount == initialDocumentUrlUseCount) {
            List<Dependency> ownDependencies =
                    List.copyOf(dependencies.subList(initialDependencyCount, dependencies.size()));
            long byteCount = uncachedBytes - initialBytes + (long) BYTES_PER_CACHE_ENTRY * (2 + ownDependencies.size());
            if (!context.isShared()) {
                context.sharedBytes = byteCount + urlKey.parent().sharedBytes;
            }
            shared.addEntry(
                    contextUrlUseCount == initialContextUrlUseCount ? bodyKey : urlKey,
                    new SharedContexts.Entry(context, ownDependencies, byteCount));
        }
        return context;
    }

    /** Given that the earlier dependencies are current, compiling would ask for this one too. */
    private boolean isCurrent(Dependency dependency) {
        RemoteContext remote = requireRemote(dependency.reference());
        return remote.id().equals(dependency.body()) && remote.url().equals(dependency.url());
    }

    private RemoteContext requireRemote(String url) {
        collector.chargeWork(WORK_PER_CACHE_LOOKUP);
        RemoteContext remote = contexts.findRemoteContext(url);
        if (remote == null) {
            throw new ParseAbortedException(new ParseResult.NeedsContext(url, ""));
        }
        dependencies.add(new Dependency(url, remote.url(), remote.id()));
        return remote;
    }

    /** Passes the {@code @context} of the document at {@code url} to {@code reader}, and names the URL in any error. */
    private <T> T readRemote(String url, RemoteContext remote, Function<JsonNode, T> reader) {
        if (readUrls.add(url)) {
            collector.addInput(remote.body().length);
        }
        try {
            collector.chargeWork(remote.body().length);
            JsonTape remoteTape = new JsonTape(collector);
            remoteTape.scanBody(remote.body());
            int token = remoteTape.findContext(JsonTape.ROOT);
            if (token == JsonTape.NO_TOKEN) {
                throw ofSyntaxError("expected an object with @context");
            }
            return reader.apply(readTree(remoteTape, token));
        } catch (ParseAbortedException e) {
            throw e.getResult() instanceof ParseResult.Malformed error
                    ? ofSyntaxError("in the JSON-LD context " + url + ": " + error.detail())
                    : e;
        }
    }

    private ObjectNode mergeImport(ObjectNode definitions, @Nullable String url) {
        JsonNode reference = definitions.get("@import");
        if (reference == null) {
            return definitions;
        }
        if (!reference.isTextual()) {
            throw ofSyntaxError("@import must be a URL");
        }
        String importedUrl = resolveUrl(reference.textValue(), url);
        return readRemote(importedUrl, requireRemote(importedUrl), local -> {
            if (!(local instanceof ObjectNode imported) || imported.has("@import")) {
                throw ofSyntaxError("an imported context must be one object without @import");
            }
            ObjectNode merged = JsonNodeFactory.instance.objectNode().setAll(imported);
            return merged.<ObjectNode>setAll(definitions);
        });
    }

    private ActiveContext applyDefinitions(ActiveContext active, ObjectNode local, @Nullable String url, Scope scope) {
        if (local.has("@version") && local.get("@version").doubleValue() != 1.1) {
            throw ofSyntaxError("@version must be the number 1.1");
        }
        if (local.has("@propagate") && !local.get("@propagate").isBoolean()) {
            throw ofSyntaxError("@propagate must be a boolean");
        }
        checkDirection(local);
        ActiveContext result = createChild(active);
        if (local.has("@base") && remoteDepth == 0) {
            byte[] reference = readNullableText(local, "@base");
            result.base = reference == null ? null : new BaseIri(resolveBase(reference, result));
            result.hasBase = true;
        }
        if (local.has("@vocab")) {
            byte[] reference = readNullableText(local, "@vocab");
            result.vocabulary = reference == null ? null : expandVocabulary(reference, result);
        }
        if (local.has("@language")) {
            result.language = readNullableText(local, "@language");
        }
        new TermDefiner(this, result, local, url, scope == Scope.PROPERTY).defineTerms();
        for (JsonNode definition : local) {
            if (definition.has("@context")) {
                // The term keeps the URL, against which its scoped context resolves references.
                contextUrlUseCount++;
                uncachedBytes += unchargedTreeBytes;
                unchargedTreeBytes = 0;
                checkScopedContext(result, definition.get("@context"), url);
            }
        }
        return result;
    }

    /** A scoped context must be valid even if it is never used. A remote one is not fetched only to check that. */
    private void checkScopedContext(ActiveContext active, JsonNode scoped, @Nullable String url) {
        for (JsonNode item : scoped.isArray() ? scoped : List.of(scoped)) {
            if (item.isTextual() || item.has("@import")) {
                return;
            }
        }
        int initialUseCount = documentUrlUseCount;
        applyContext(active, scoped, url, Scope.PROPERTY);
        documentUrlUseCount = initialUseCount;
    }

    static void checkDirection(JsonNode object) {
        if (object.hasNonNull("@direction")
                && !ObjectKeywords.isDirection(object.get("@direction").asText())) {
            throw ofSyntaxError(ObjectKeywords.INVALID_DIRECTION);
        }
    }

    private byte[] resolveBase(byte[] reference, ActiveContext context) {
        if (BaseIri.isAbsolute(reference, 0, reference.length)) {
            chargeBytes(reference.length);
            return reference;
        }
        BaseIri base = useBase(context);
        if (base == null) {
            throw ofSyntaxError("@base is relative, and the enclosing @base is null");
        }
        byte[] resolved = resolveReference(reference, base);
        chargeBytes(resolved.length);
        return resolved;
    }

    private byte[] expandVocabulary(byte[] reference, ActiveContext context) {
        TermBuffer buffer = new TermBuffer();
        context.appendIri(reference, 0, reference.length, true, null, buffer);
        boolean isRelative = !TermDefiner.isIriOrBlankNode(buffer.removeFrom(0));
        context.appendIri(reference, 0, reference.length, true, isRelative ? useBase(context) : null, buffer);
        byte[] vocabulary = buffer.removeFrom(0);
        if (!TermDefiner.isIriOrBlankNode(vocabulary)) {
            throw ofSyntaxError("@vocab must be an IRI, a blank node identifier or null");
        }
        chargeBytes(vocabulary.length);
        return vocabulary;
    }

    /** Returns the base of {@code context}, and records it if that makes the context specific to this document. */
    private @Nullable BaseIri useBase(ActiveContext context) {
        if (!context.hasBase) {
            documentUrlUseCount++;
            context.isDocumentSpecific = true;
        }
        BaseIri base = context.getBase(documentBase);
        collector.chargeWork(base == null ? 0 : base.getExtraWork());
        return base;
    }

    /** Returns the URL of a context without its fragment. */
    private String resolveUrl(String reference, @Nullable String baseUrl) {
        byte[] bytes = reference.getBytes(UTF_8);
        if (!BaseIri.isAbsolute(bytes, 0, bytes.length)) {
            documentUrlUseCount += baseUrl == null ? 1 : 0;
            contextUrlUseCount++;
        }
        byte[] url = resolveReference(bytes, baseUrl == null ? documentBase : new BaseIri(baseUrl.getBytes(UTF_8)));
        chargeBytes(url.length);
        return new String(url, UTF_8).split("#", 2)[0];
    }

    private ActiveContext createChild(ActiveContext parent) {
        ActiveContext child = parent.createChild();
        chargeBytes(child.getTableBytes());
        return child;
    }

    private JsonNode readTree(JsonTape source, int token) {
        unchargedTreeBytes += source.getTreeBytes(token);
        return source.readTree(token);
    }

    /** Returns the member {@code key}, which must be present and a string or null. */
    static byte @Nullable [] readNullableText(JsonNode object, String key) {
        JsonNode value = requireNonNull(object.get(key));
        if (!value.isNull() && !value.isTextual()) {
            throw ofSyntaxError(key + " must be a string or null");
        }
        return value.isNull() ? null : value.textValue().getBytes(UTF_8);
    }

    private byte[] resolveReference(byte[] reference, BaseIri base) {
        collector.chargeWork(base.getExtraWork());
        TermBuffer buffer = new TermBuffer();
        base.resolveReference(reference, 0, reference.length, true, buffer);
        return buffer.removeFrom(0);
    }
}
