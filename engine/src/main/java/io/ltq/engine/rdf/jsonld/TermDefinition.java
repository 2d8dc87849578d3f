package io.ltq.engine.rdf.jsonld;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a context says about one term. Text is in UTF-8. Only {@link TermDefiner} sets the fields, before the context is
 * published. Equality is identity, because a definition is the cache key of its scoped context.
 */
final class TermDefinition {
    /** Stands for a key that no context defines. */
    static final TermDefinition UNDEFINED = new TermDefinition();

    private static final List<TermDefinition> KEYWORDS =
            Stream.of(Keyword.values()).map(TermDefinition::createForKeyword).toList();

    /** The term itself; null for {@link #UNDEFINED} and for keywords. */
    byte @Nullable [] name;

    /** An IRI, a blank node identifier or a keyword; null if the term is mapped to null. */
    byte @Nullable [] iri;

    /** The keyword that {@link #iri} spells. */
    @Nullable
    Keyword keyword;

    /** The type mapping if it is {@code @id}, {@code @vocab}, {@code @json} or {@code @none}. */
    @Nullable
    Keyword typeKeyword;

    /** Any other type mapping. */
    byte @Nullable [] datatype;

    /** Whether {@link #language}, even if null, replaces the default language. */
    boolean hasLanguage;

    byte @Nullable [] language;
    Set<Keyword> containers = Set.of();

    /** The property that receives the keys of an index map. */
    byte @Nullable [] indexProperty;

    @Nullable
    JsonNode scopedContext;

    /** The base of relative URLs in {@link #scopedContext}; null for the current document's URL. */
    @Nullable
    String scopedContextUrl;

    boolean isReverse;
    boolean isPrefix;
    boolean isProtected;

    static TermDefinition ofKeyword(Keyword keyword) {
        return KEYWORDS.get(keyword.ordinal());
    }

    boolean hasContainer(Keyword container) {
        return !containers.isEmpty() && containers.contains(container);
    }

    /** Compares everything but protection. */
    boolean hasSameMeaning(TermDefinition other) {
        return Arrays.equals(iri, other.iri)
                && typeKeyword == other.typeKeyword
                && Arrays.equals(datatype, other.datatype)
                && hasLanguage == other.hasLanguage
                && Arrays.equals(language, other.language)
                && containers.equals(other.containers)
                && Arrays.equals(indexProperty, other.indexProperty)
                && Objects.equals(scopedContext, other.scopedContext)
                && isReverse == other.isReverse
                && isPrefix == other.isPrefix;
    }

    private static TermDefinition createForKeyword(Keyword keyword) {
        TermDefinition definition = new TermDefinition();
        definition.keyword = keyword;
        definition.iri = keyword.text.getBytes(UTF_8);
        return definition;
    }
}
