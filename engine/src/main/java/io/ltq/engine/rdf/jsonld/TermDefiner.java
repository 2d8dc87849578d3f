package io.ltq.engine.rdf.jsonld;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ltq.engine.rdf.BaseIri;
import io.ltq.engine.rdf.ByteSearch;
import io.ltq.engine.rdf.ParseAbortedException;
import io.ltq.engine.rdf.TermBuffer;
import io.ltq.engine.rdf.TripleCollector;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The Create Term Definition algorithm, for the terms of one context object. Confined to one thread. */
final class TermDefiner {
    private static final int BYTES_PER_TERM = 160;
    private static final Set<String> CONTEXT_KEYS =
            Set.of("@base", "@direction", "@import", "@language", "@propagate", "@protected", "@version", "@vocab");
    private static final Set<String> DEFINITION_KEYS = Set.of(
            "@container",
            "@context",
            "@direction",
            "@id",
            "@index",
            "@language",
            "@nest",
            "@prefix",
            "@protected",
            "@reverse",
            "@type");
    private static final Set<Keyword> TYPE_KEYWORDS = EnumSet.of(Keyword.ID, Keyword.VOCAB, Keyword.JSON, Keyword.NONE);

    /** The valid container mappings, apart from {@code @set}, which may accompany all but {@code @list}. */
    private static final Set<Set<Keyword>> CONTAINERS = Set.of(
            Set.of(),
            Set.of(Keyword.LIST),
            Set.of(Keyword.LANGUAGE),
            Set.of(Keyword.INDEX),
            Set.of(Keyword.ID),
            Set.of(Keyword.TYPE),
            Set.of(Keyword.GRAPH),
            Set.of(Keyword.GRAPH, Keyword.ID),
            Set.of(Keyword.GRAPH, Keyword.INDEX));

    private final ContextProcessor processor;
    private final ActiveContext context;
    private final ObjectNode local;
    private final @Nullable String url;
    private final boolean overridesProtected;
    private final TermBuffer buffer = new TermBuffer();
    /** False while a term is being defined, true afterwards. */
    private final Map<String, Boolean> isDefined = new HashMap<>();

    private int depth;

    /** {@code url} is that of the remote context that contains {@code local}, or null if the document does. */
    TermDefiner(
            ContextProcessor processor,
            ActiveContext context,
            ObjectNode local,
            @Nullable String url,
            boolean overridesProtected) {
        this.processor = processor;
        this.context = context;
        this.local = local;
        this.url = url;
        this.overridesProtected = overridesProtected;
    }

    static boolean isIriOrBlankNode(byte[] text) {
        return BaseIri.isAbsolute(text, 0, text.length) || isBlankNode(text);
    }

    /** Adds the terms of {@code local} to {@code context}. */
    void defineTerms() {
        local.fieldNames().forEachRemaining(this::defineIfLocal);
    }

    private void defineIfLocal(String term) {
        if (!local.has(term) || CONTEXT_KEYS.contains(term)) {
            return;
        }
        Boolean isFinished = isDefined.putIfAbsent(term, false);
        if (isFinished == null) {
            TripleCollector.checkNestingDepth(++depth);
            defineTerm(term, local.get(term));
            isDefined.put(term, true);
            depth--;
        } else if (!isFinished) {
            throw createError(term, "its definition depends on itself");
        }
    }

    private void defineTerm(String term, JsonNode value) {
        byte[] name = term.getBytes(UTF_8);
        processor.chargeBytes(BYTES_PER_TERM + 2L * name.length);
        if (Keyword.hasKeywordForm(name, 0, name.length)) {
            boolean isTypeContainer = term.equals("@type") && (value.has("@container") || value.has("@protected"));
            if (!isTypeContainer && !Keyword.isReserved(term)) {
                throw createError(term, "a keyword cannot be redefined");
            }
            return;
        }
        if (term.isEmpty() || !(value.isNull() || value.isTextual() || value.isObject())) {
            throw createError(term, "expected a non-empty term with an IRI, an object or null");
        }
        TermDefinition previous = context.findTerm(name, 0, name.length);
        context.putTerm(name, 0, name.length, TermDefinition.UNDEFINED);
        JsonNode entries =
                value.isObject() ? value : JsonNodeFactory.instance.objectNode().set("@id", value);
        if (Keyword.isReserved(
                entries.path(entries.has("@reverse") ? "@reverse" : "@id").asText())) {
            return;
        }
        TermDefinition definition = createDefinition(term, entries, value.isTextual());
        definition.name = name;
        if (previous.isProtected && !overridesProtected) {
            if (!definition.hasSameMeaning(previous)) {
                throw createError(term, "a protected term cannot be redefined");
            }
            definition = previous;
        }
        context.putTerm(name, 0, name.length, definition);
    }

    private TermDefinition createDefinition(String term, JsonNode entries, boolean isSimple) {
        entries.fieldNames().forEachRemaining(key -> {
            if (!DEFINITION_KEYS.contains(key)) {
                throw createError(term, "a definition cannot have the key " + key);
            }
        });
        TermDefinition definition = new TermDefinition();
        definition.isProtected = readBoolean(term, entries.has("@protected") ? entries : local, "@protected");
        if (entries.has("@type")) {
            setType(term, readText(term, entries, "@type"), definition);
        }
        setIri(term, entries, definition);
        if (entries.hasNonNull("@container")) {
            setContainers(term, entries.get("@container"), definition);
        }
        if (entries.has("@index")) {
            String property = readText(term, entries, "@index");
            if (!definition.hasContainer(Keyword.INDEX) || !isIriOrBlankNode(expandIri(property))) {
                throw createError(term, "@index must be a property, and needs the container @index");
            }
            definition.indexProperty = property.getBytes(UTF_8);
        }
        ContextProcessor.checkDirection(entries);
        if (entries.has("@nest")) {
            Keyword nest = Keyword.findByText(readText(term, entries, "@nest"));
            if (nest != null && nest != Keyword.NEST) {
                throw createError(term, "@nest must be a term or @nest");
            }
        }
        definition.scopedContext = entries.get("@context");
        definition.scopedContextUrl = url;
        if (entries.has("@language") && !entries.has("@type")) {
            definition.hasLanguage = true;
            definition.language = ContextProcessor.readNullableText(entries, "@language");
        }
        boolean mayBePrefix = term.indexOf(':') < 0 && term.indexOf('/') < 0 && definition.keyword == null;
        if (entries.has("@prefix")) {
            definition.isPrefix = readBoolean(term, entries, "@prefix");
            if (definition.isPrefix && !mayBePrefix) {
                throw createError(term, "an IRI or the alias of a keyword cannot be a prefix");
            }
        } else if (isSimple && mayBePrefix && definition.iri != null) {
            byte[] iri = definition.iri;
            definition.isPrefix = isBlankNode(iri) || ":/?#[]@".indexOf(iri[iri.length - 1]) >= 0;
        }
        return definition;
    }

    private void setType(String term, String type, TermDefinition definition) {
        byte[] expanded = expandIri(type);
        Keyword keyword = Keyword.findByText(expanded, 0, expanded.length);
        if (keyword != null && TYPE_KEYWORDS.contains(keyword)) {
            definition.typeKeyword = keyword;
        } else if (BaseIri.isValidIri(expanded, 0, expanded.length)) {
            definition.datatype = expanded;
        } else {
            throw createError(term, "@type must be an IRI, @id, @vocab, @json or @none");
        }
    }

    private void setIri(String term, JsonNode entries, TermDefinition definition) {
        if (entries.path("@id").isNull() && !entries.has("@reverse")) {
            return;
        }
        byte[] iri;
        if (entries.has("@reverse")) {
            if (entries.has("@id") || entries.has("@nest")) {
                throw createError(term, "@reverse excludes @id and @nest");
            }
            definition.isReverse = true;
            iri = expandIri(readText(term, entries, "@reverse"));
        } else if (entries.has("@id") && !readText(term, entries, "@id").equals(term)) {
            iri = expandIri(entries.get("@id").textValue());
            definition.keyword = Keyword.findByText(iri, 0, iri.length);
            int colon = term.indexOf(':', 1);
            boolean looksLikeIri = (colon > 0 && colon < term.length() - 1) || term.indexOf('/') >= 0;
            if (looksLikeIri && !Arrays.equals(iri, expandUndefinedTerm(term))) {
                throw createError(term, "a term in the form of an IRI must be mapped to that IRI");
            }
        } else {
            iri = deriveIri(term);
        }
        if (definition.keyword == null ? !isIriOrBlankNode(iri) : definition.keyword == Keyword.CONTEXT) {
            throw createError(term, "it is not mapped to an absolute IRI, a blank node or a keyword");
        }
        definition.iri = iri;
    }

    private void setContainers(String term, JsonNode value, TermDefinition definition) {
        Set<Keyword> containers = EnumSet.noneOf(Keyword.class);
        for (JsonNode item : value.isArray() ? value : List.of(value)) {
            Keyword keyword = Keyword.findByText(item.asText());
            containers.add(keyword == null ? Keyword.NONE : keyword);
        }
        boolean isSet = containers.remove(Keyword.SET);
        if (!CONTAINERS.contains(containers)
                || (isSet && containers.contains(Keyword.LIST))
                || (definition.isReverse && !Set.of(Keyword.INDEX).containsAll(containers))) {
            throw createError(term, "invalid @container");
        }
        definition.containers = containers;
        if (containers.contains(Keyword.TYPE)) {
            if (definition.datatype != null
                    || definition.typeKeyword == Keyword.JSON
                    || definition.typeKeyword == Keyword.NONE) {
                throw createError(term, "the container @type needs the type @id or @vocab");
            }
            definition.typeKeyword = definition.typeKeyword == null ? Keyword.ID : definition.typeKeyword;
        }
    }

    /** Returns the IRI of a term without {@code @id}. Its prefix counts even without the prefix flag. */
    private byte[] deriveIri(String term) {
        byte[] expanded = expandUndefinedTerm(term);
        byte[] name = term.getBytes(UTF_8);
        int colon = ByteSearch.findEither(name, 0, name.length, ':', ':');
        byte[] namespace = colon < name.length ? context.findTerm(name, 0, colon).iri : null;
        if (namespace == null || term.contains("://")) {
            return expanded;
        }
        processor.chargeBytes(namespace.length);
        buffer.appendBytes(namespace);
        buffer.appendRange(name, colon + 1, name.length);
        return buffer.removeFrom(0);
    }

    /** Expands {@code text} after defining the local terms that it uses. Null is the empty array. */
    private byte[] expandIri(String text) {
        if (Keyword.findByText(text) == null) {
            defineIfLocal(text);
        }
        return expandUndefinedTerm(text);
    }

    private byte[] expandUndefinedTerm(String text) {
        int colon = text.indexOf(':');
        if (colon > 0 && !text.startsWith("_:") && !text.startsWith("//", colon + 1)) {
            defineIfLocal(text.substring(0, colon));
        }
        byte[] bytes = text.getBytes(UTF_8);
        context.appendIri(bytes, 0, bytes.length, true, null, buffer);
        processor.chargeBytes(buffer.getSize());
        return buffer.removeFrom(0);
    }

    private static boolean isBlankNode(byte[] text) {
        return text.length >= 2 && text[0] == '_' && text[1] == ':';
    }

    private static String readText(String term, JsonNode entries, String key) {
        if (!entries.path(key).isTextual()) {
            throw createError(term, key + " must be a string");
        }
        return entries.get(key).textValue();
    }

    private static boolean readBoolean(String term, JsonNode entries, String key) {
        if (entries.has(key) && !entries.get(key).isBoolean()) {
            throw createError(term, key + " must be a boolean");
        }
        return entries.path(key).booleanValue();
    }

    private static ParseAbortedException createError(String term, String problem) {
        return ParseAbortedException.ofSyntaxError("the term \"" + term + "\" is invalid: " + problem);
    }
}
