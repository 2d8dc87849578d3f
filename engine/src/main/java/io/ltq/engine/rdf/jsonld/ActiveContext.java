package io.ltq.engine.rdf.jsonld;

import static io.ltq.engine.rdf.jsonld.TermDefinition.UNDEFINED;

import io.ltq.engine.rdf.BaseIri;
import io.ltq.engine.rdf.ByteSearch;
import io.ltq.engine.rdf.ByteStringTable;
import io.ltq.engine.rdf.TermBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A compiled context. It holds only the terms that it adds to its parent, so extending a large vocabulary costs as much
 * as the extension. {@link ContextProcessor} fills it; from then on it is immutable and shared by documents and threads.
 */
final class ActiveContext {
    static final ActiveContext INITIAL = new ActiveContext();

    /** Bounds the cost of a lookup. A longer chain of parents is copied into one. */
    private static final int MAX_LAYER_COUNT = 8;

    private final ByteStringTable terms = new ByteStringTable();
    private final List<TermDefinition> definitions = new ArrayList<>();
    private @Nullable ActiveContext parent;
    private int layerCount = 1;

    /** Whether {@link #base}, even if null, replaces the document's URL. */
    boolean hasBase;

    @Nullable
    BaseIri base;

    byte @Nullable [] vocabulary;
    byte @Nullable [] language;

    /** The context to which a nested node returns, if this one does not propagate. */
    @Nullable
    ActiveContext previous;

    boolean hasProtectedTerms;

    /** Whether the URL of the document that was being parsed is part of this context. */
    boolean isDocumentSpecific;

    /** The size with all parents if this is in the {@link SharedContexts}, and otherwise 0. */
    long sharedBytes;

    /** Returns whether other queries can have this instance, and so apply their contexts to it. */
    boolean isShared() {
        return sharedBytes > 0 || equals(INITIAL);
    }

    /** Returns an equal context that may be modified. */
    ActiveContext createChild() {
        ActiveContext child = new ActiveContext();
        if (layerCount == MAX_LAYER_COUNT) {
            copyTermsTo(child);
        } else {
            child.parent = definitions.isEmpty() ? parent : this;
            child.layerCount = definitions.isEmpty() ? layerCount : layerCount + 1;
        }
        child.hasBase = hasBase;
        child.base = base;
        child.vocabulary = vocabulary;
        child.language = language;
        child.previous = previous;
        child.hasProtectedTerms = hasProtectedTerms;
        child.isDocumentSpecific = isDocumentSpecific;
        return child;
    }

    /** Returns the size of this context without its parent and its definitions. */
    long getTableBytes() {
        return terms.getRetainedBytes() + (long) Long.BYTES * definitions.size();
    }

    void putTerm(byte[] bytes, int offset, int length, TermDefinition definition) {
        int index = terms.internBytes(bytes, offset, length) - 1;
        if (index < definitions.size()) {
            definitions.set(index, definition);
        } else {
            definitions.add(definition);
        }
        hasProtectedTerms |= definition.isProtected;
    }

    /** Returns the definition of a term, or {@link TermDefinition#UNDEFINED}. */
    TermDefinition findTerm(byte[] bytes, int start, int end) {
        for (ActiveContext layer = this; layer != null; layer = layer.parent) {
            int id = layer.definitions.isEmpty() ? 0 : layer.terms.findBytes(bytes, start, end - start);
            if (id != ByteStringTable.ABSENT) {
                return layer.definitions.get(id - 1);
            }
        }
        return UNDEFINED;
    }

    /** Works like {@link #findTerm}, and also finds keywords. */
    TermDefinition findKey(byte[] bytes, int start, int end) {
        Keyword keyword = Keyword.findByText(bytes, start, end);
        return keyword == null ? findTerm(bytes, start, end) : TermDefinition.ofKeyword(keyword);
    }

    @Nullable
    BaseIri getBase(BaseIri documentBase) {
        return hasBase ? base : documentBase;
    }

    /**
     * Appends the result of the IRI Expansion algorithm, which is nothing where that is null.
     *
     * @param usesVocabulary whether the text may be a term or relative to {@code @vocab}
     * @param relativeBase the base of a relative reference, or null to leave it as it is
     */
    void appendIri(
            byte[] bytes,
            int start,
            int end,
            boolean usesVocabulary,
            @Nullable BaseIri relativeBase,
            TermBuffer target) {
        TermDefinition term = findKey(bytes, start, end);
        if (term.keyword != null || (usesVocabulary && term != UNDEFINED)) {
            if (term.iri != null) {
                target.appendBytes(term.iri);
            }
            return;
        }
        if (Keyword.hasKeywordForm(bytes, start, end) || tryAppendWithColon(bytes, start, end, target)) {
            return;
        }
        if (usesVocabulary && vocabulary != null) {
            target.appendBytes(vocabulary);
            target.appendRange(bytes, start, end);
        } else if (relativeBase != null) {
            relativeBase.resolveReference(bytes, start, end, true, target);
        } else {
            target.appendRange(bytes, start, end);
        }
    }

    /** Appends an absolute IRI, a compact IRI or a blank node identifier, and returns whether the text is one. */
    private boolean tryAppendWithColon(byte[] bytes, int start, int end, TermBuffer target) {
        int colon = ByteSearch.findEither(bytes, start, end, ':', ':');
        if (colon == start || colon == end) {
            return false;
        }
        boolean isVerbatim = (colon == start + 1 && bytes[start] == '_')
                || (end - colon > 2 && bytes[colon + 1] == '/' && bytes[colon + 2] == '/');
        TermDefinition prefix = isVerbatim ? UNDEFINED : findTerm(bytes, start, colon);
        if (prefix.isPrefix && prefix.iri != null) {
            target.appendBytes(prefix.iri);
            target.appendRange(bytes, colon + 1, end);
        } else if (isVerbatim || BaseIri.isAbsolute(bytes, start, end)) {
            target.appendRange(bytes, start, end);
        } else {
            return false;
        }
        return true;
    }

    private void copyTermsTo(ActiveContext target) {
        if (parent != null) {
            parent.copyTermsTo(target);
        }
        for (int id = 1; id <= definitions.size(); id++) {
            target.putTerm(terms.getArray(id), terms.getOffset(id), terms.getLength(id), definitions.get(id - 1));
        }
    }
}
