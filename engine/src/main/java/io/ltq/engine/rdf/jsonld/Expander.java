package io.ltq.engine.rdf.jsonld;

import static io.ltq.engine.rdf.jsonld.ItemSink.FREE_FLOATING;
import static io.ltq.engine.rdf.jsonld.JsonTape.NO_TOKEN;
import static io.ltq.engine.rdf.jsonld.ObjectKeywords.toMask;
import static io.ltq.engine.rdf.jsonld.TermDefinition.UNDEFINED;

import io.ltq.engine.rdf.BaseIri;
import io.ltq.engine.rdf.TermDictionary;
import io.ltq.engine.rdf.Vocabulary;
import io.ltq.engine.rdf.jsonld.ContextProcessor.Scope;
import io.ltq.engine.rdf.jsonld.TermStack.ItemKind;
import io.ltq.engine.rdf.jsonld.TermStack.Relativity;
import io.ltq.engine.rdf.jsonld.TermStack.Term;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/**
 * The Expansion algorithm for one document, fused with the conversion to RDF: where that algorithm would add an item to
 * its result, this passes the item's term to an {@link ItemSink}. Confined to one thread.
 */
final class Expander {
    private static final int VALUE_KEYS =
            toMask(Keyword.VALUE, Keyword.TYPE, Keyword.LANGUAGE, Keyword.DIRECTION, Keyword.INDEX);
    private static final int LIST_KEYS = toMask(Keyword.LIST, Keyword.INDEX);
    private static final int SET_KEYS = toMask(Keyword.SET, Keyword.INDEX);
    private static final int GRAPH_KEYS = toMask(Keyword.GRAPH, Keyword.ID, Keyword.INDEX);
    private static final int LANGUAGE_KEY = toMask(Keyword.LANGUAGE);

    private final JsonTape tape;
    private final TermStack terms;
    private final ContextProcessor processor;
    private final ContainerExpander containers;
    private final int typePredicate;

    Expander(JsonTape tape, TermStack terms, ContextProcessor processor) {
        this.tape = tape;
        this.terms = terms;
        this.processor = processor;
        containers = new ContainerExpander(tape, terms, processor, this);
        typePredicate = terms.findPredicate(Vocabulary.RDF_TYPE);
    }

    /** Passes the items of {@code token}, a value of {@code property}, to {@code sink}. */
    void expandElement(ActiveContext context, TermDefinition property, int token, ItemSink sink) {
        expandElement(context, property, token, sink, false);
    }

    /** {@code isInMap} is true for the values of an index, id or type map, which keep a context that does not propagate. */
    void expandElement(ActiveContext context, TermDefinition property, int token, ItemSink sink, boolean isInMap) {
        if (tape.isArray(token)) {
            for (int item = token + 1, end = tape.skipToken(token); item < end; item = tape.skipToken(item)) {
                if (isNestedList(property, item)) {
                    expandList(context, property, item, sink);
                } else {
                    expandElement(context, property, item, sink, isInMap);
                }
            }
        } else if (tape.isObject(token)) {
            expandObject(enterObject(context, property, token, isInMap), property, token, sink);
        } else if (!tape.isNull(token) && sink != FREE_FLOATING) {
            ActiveContext scoped = processor.applyScoped(context, property, Scope.PROPERTY, token);
            TermDefinition definition =
                    property.scopedContext == null ? property : processor.findRedefinition(scoped, property);
            passItem(terms.pushScalar(scoped, definition, token), token, sink);
        }
    }

    void expandList(ActiveContext context, TermDefinition property, int token, ItemSink sink) {
        ListBuilder list = new ListBuilder(terms, sink);
        expandElement(context, property, token, list);
        list.finishList(token);
    }

    /** Passes {@code item}, which is on top of the stack, to {@code sink} and pops it. */
    void passItem(Term item, int token, ItemSink sink) {
        sink.acceptItem(item, token);
        terms.popTerm(item);
    }

    /** An array within the value of a list container is a list. Any other is flattened. */
    private boolean isNestedList(TermDefinition property, int token) {
        return tape.isArray(token) && property.hasContainer(Keyword.LIST);
    }

    /** Returns the context of {@code object} before the scoped contexts of its types. */
    private ActiveContext enterObject(ActiveContext outer, TermDefinition property, int object, boolean isInMap) {
        ActiveContext context =
                outer.previous != null && !isInMap && !isValueOrReference(outer, object) ? outer.previous : outer;
        context = processor.applyScoped(context, property, Scope.PROPERTY, object);
        int embedded = tape.findContext(object);
        return embedded == NO_TOKEN ? context : processor.applyEmbedded(context, embedded);
    }

    private boolean isValueOrReference(ActiveContext context, int object) {
        int end = tape.skipToken(object);
        for (int key = object + 1; key < end; key = tape.skipMember(key)) {
            Keyword keyword = tape.findKey(context, key).keyword;
            if (keyword == Keyword.VALUE
                    || (keyword == Keyword.ID && key == object + 1 && tape.skipMember(key) == end)) {
                return true;
            }
        }
        return false;
    }

    private void expandObject(ActiveContext typeContext, TermDefinition property, int object, ItemSink sink) {
        ActiveContext context = typeContext;
        ObjectKeywords keywords = new ObjectKeywords(tape, processor, context, object);
        if (keywords.hasScopedType()) {
            context = applyTypeScopes(typeContext, object);
            keywords = new ObjectKeywords(tape, processor, context, object);
        }
        if (keywords.value != NO_TOKEN) {
            requireOnly(keywords, VALUE_KEYS, object, "@value allows only @type, @language, @direction and @index");
            expandValue(typeContext, keywords, sink);
        } else if (keywords.list != NO_TOKEN && sink != FREE_FLOATING) {
            requireOnly(keywords, LIST_KEYS, object, "@list allows only @index");
            expandList(context, processor.findRedefinition(context, property), keywords.list, sink);
        } else if (keywords.set != NO_TOKEN) {
            requireOnly(keywords, SET_KEYS, object, "@set allows only @index");
            if (isNestedList(property, keywords.set)) {
                expandList(context, processor.findRedefinition(context, property), keywords.set, sink);
            } else {
                expandElement(context, processor.findRedefinition(context, property), keywords.set, sink);
            }
        } else if (!keywords.hasKeyword(Keyword.LANGUAGE) || !keywords.hasOnly(LANGUAGE_KEY)) {
            Term node = pushNode(context, keywords, sink);
            expandMembers(context, typeContext, object, node);
            passItem(node, object, sink);
        }
    }

    /** Applies the scoped contexts of the object's types, in the lexicographic order of the types. */
    private ActiveContext applyTypeScopes(ActiveContext typeContext, int object) {
        Map<byte[], IntArrayList> tokensByType = new TreeMap<>(Arrays::compareUnsigned);
        for (int key = object + 1, end = tape.skipToken(object); key < end; key = tape.skipMember(key)) {
            if (tape.findKey(typeContext, key).keyword == Keyword.TYPE) {
                for (int type = tape.getFirstItem(key + 1); type < tape.skipMember(key); type++) {
                    if (tape.findKey(typeContext, type).scopedContext != null) {
                        tokensByType
                                .computeIfAbsent(tape.copyText(type), text -> new IntArrayList())
                                .add(type);
                    }
                }
            }
        }
        ActiveContext context = typeContext;
        for (IntArrayList repetitions : tokensByType.values()) {
            for (int type : repetitions) {
                context = processor.applyScoped(context, tape.findKey(typeContext, type), Scope.TYPE, type);
            }
        }
        return context;
    }

    private void expandValue(ActiveContext context, ObjectKeywords keywords, ItemSink sink) {
        int value = keywords.value;
        byte[] datatype = null;
        if (keywords.type != NO_TOKEN) {
            if (tape.isArray(keywords.type) || keywords.language != NO_TOKEN) {
                throw tape.createError(keywords.type, "a value may have either one @type or a @language");
            }
            datatype = terms.expandDatatype(context, keywords.type);
            if (Keyword.findByText(datatype, 0, datatype.length) == Keyword.JSON) {
                passItem(terms.pushJsonLiteral(value), value, sink);
                return;
            }
        }
        if (tape.isNull(value)) {
            return;
        }
        if (tape.isContainer(value) || (keywords.language != NO_TOKEN && !tape.isString(value))) {
            throw tape.createError(value, "@value must be a scalar, and a string if it has a @language");
        }
        if (datatype != null && !BaseIri.isValidIri(datatype, 0, datatype.length)) {
            throw tape.createError(keywords.type, "the @type of a value must be an IRI");
        }
        byte[] language = keywords.language == NO_TOKEN ? null : tape.copyText(keywords.language);
        passItem(terms.pushLiteral(value, datatype, language), value, sink);
    }

    private Term pushNode(ActiveContext context, ObjectKeywords keywords, ItemSink sink) {
        ItemKind kind =
                keywords.hasKeyword(Keyword.GRAPH) && keywords.hasOnly(GRAPH_KEYS) ? ItemKind.GRAPH : ItemKind.NODE;
        if (keywords.id != NO_TOKEN) {
            return terms.pushResource(kind, context, keywords.id, Relativity.BASE);
        }
        Term impliedId = sink.pushImpliedId(kind);
        return impliedId != null ? impliedId : terms.pushAnonymousNode(kind);
    }

    private void expandMembers(ActiveContext context, ActiveContext typeContext, int object, Term node) {
        for (int key = object + 1, end = tape.skipToken(object); key < end; key = tape.skipMember(key)) {
            TermDefinition term = tape.findKey(context, key);
            if (term.keyword == null) {
                expandProperty(context, term, key, node, term.isReverse);
                continue;
            }
            int value = key + 1;
            switch (term.keyword) {
                case TYPE -> addTypes(typeContext, value, node);
                case REVERSE -> expandReverseMap(context, value, node);
                case INCLUDED -> expandElement(context, UNDEFINED, value, this::requireIncludedNode);
                case GRAPH -> {
                    terms.enterGraph(node);
                    expandElement(context, UNDEFINED, value, FREE_FLOATING);
                    terms.leaveGraph(node);
                }
                case NEST -> {
                    ActiveContext nestContext = processor.applyScoped(context, term, Scope.PROPERTY, key);
                    for (int item = tape.getFirstItem(value);
                            item < tape.skipToken(value);
                            item = tape.skipToken(item)) {
                        expandMembers(nestContext, typeContext, item, node);
                    }
                }
                default -> {}
            }
        }
    }

    private void addTypes(ActiveContext context, int value, Term node) {
        for (int item = tape.getFirstItem(value); item < tape.skipToken(value); item++) {
            addType(context, item, Relativity.VOCABULARY_OR_BASE, node);
        }
    }

    /** Gives {@code node} the type that the string {@code token} names. */
    void addType(ActiveContext context, int token, Relativity relativity, Term node) {
        if (typePredicate != TermDictionary.NONE) {
            Term type = terms.pushResource(ItemKind.NODE, context, token, relativity);
            terms.addTriple(node, typePredicate, type);
            terms.popTerm(type);
        }
    }

    private void expandReverseMap(ActiveContext outer, int map, Term node) {
        if (!tape.isObject(map)) {
            throw tape.createError(map, "@reverse must be an object");
        }
        ActiveContext context = enterObject(outer, UNDEFINED, map, false);
        for (int key = map + 1, end = tape.skipToken(map); key < end; key = tape.skipMember(key)) {
            TermDefinition term = tape.findKey(context, key);
            if (term.keyword == null) {
                expandProperty(context, term, key, node, !term.isReverse);
            } else if (term.keyword != Keyword.CONTEXT) {
                throw tape.createError(key, "@reverse cannot contain a keyword");
            }
        }
    }

    private void expandProperty(ActiveContext context, TermDefinition term, int key, Term node, boolean isReverse) {
        int predicate = terms.findPredicate(context, tape.getArray(key), tape.getStart(key), tape.getEnd(key));
        int value = key + 1;
        // Only a scalar that can cause no error is skipped, so that a document's outcome is the same for all queries.
        boolean isIrrelevant = predicate == TermDictionary.NONE
                && !tape.isContainer(value)
                && !isReverse
                && term.scopedContext == null;
        if (predicate != TermStack.NO_PROPERTY && !isIrrelevant) {
            containers.expandValue(context, term, value, new PropertySink(node, predicate, isReverse));
        }
    }

    private void requireIncludedNode(Term item, int token) {
        if (!item.isNode()) {
            throw tape.createError(token, "@included must contain nodes");
        }
    }

    private void requireOnly(ObjectKeywords keywords, int allowedMask, int object, String problem) {
        if (!keywords.hasOnly(allowedMask)) {
            throw tape.createError(object, problem);
        }
    }

    private final class PropertySink implements ItemSink {
        private final Term node;
        private final int predicate;
        private final boolean isReverse;

        PropertySink(Term node, int predicate, boolean isReverse) {
            this.node = node;
            this.predicate = predicate;
            this.isReverse = isReverse;
        }

        @Override
        public void acceptItem(Term item, int token) {
            if (!isReverse) {
                terms.addTriple(node, predicate, item);
            } else if (item.isNode()) {
                terms.addTriple(item, predicate, node);
            } else {
                throw tape.createError(token, "the value of a reverse property must be a node");
            }
        }

        @Override
        public boolean isAsserted() {
            return node.isWellFormed() && predicate != TermStack.ILL_FORMED_PREDICATE;
        }
    }
}
