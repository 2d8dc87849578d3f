package io.ltq.engine.rdf.jsonld;

import io.ltq.engine.rdf.jsonld.ContextProcessor.Scope;
import io.ltq.engine.rdf.jsonld.TermStack.ItemKind;
import io.ltq.engine.rdf.jsonld.TermStack.Relativity;
import io.ltq.engine.rdf.jsonld.TermStack.Term;
import org.jspecify.annotations.Nullable;

/** Expands the value of a property as the {@code @container} of its term directs. Confined to one thread. */
final class ContainerExpander {
    private final JsonTape tape;
    private final TermStack terms;
    private final ContextProcessor processor;
    private final Expander expander;

    ContainerExpander(JsonTape tape, TermStack terms, ContextProcessor processor, Expander expander) {
        this.tape = tape;
        this.terms = terms;
        this.processor = processor;
        this.expander = expander;
    }

    void expandValue(ActiveContext context, TermDefinition term, int value, ItemSink sink) {
        boolean isMap =
                term.hasContainer(Keyword.INDEX) || term.hasContainer(Keyword.ID) || term.hasContainer(Keyword.TYPE);
        if (term.typeKeyword == Keyword.JSON) {
            expandJson(term, value, sink);
        } else if (term.hasContainer(Keyword.LANGUAGE) && tape.isObject(value)) {
            expandLanguageMap(context, value, sink);
        } else if (isMap && tape.isObject(value)) {
            expandMap(context, term, value, sink);
        } else if (term.hasContainer(Keyword.LIST)) {
            expandListContainer(context, term, value, sink);
        } else if (term.hasContainer(Keyword.GRAPH) && !isMap) {
            expander.expandElement(
                    context,
                    term,
                    value,
                    (item, token) -> expander.passItem(terms.pushAnonymousNode(ItemKind.GRAPH), token, sink));
        } else {
            expander.expandElement(context, term, value, sink);
        }
    }

    private void expandJson(TermDefinition term, int value, ItemSink sink) {
        if (term.hasContainer(Keyword.LIST)) {
            ListBuilder list = new ListBuilder(terms, sink);
            expander.passItem(terms.pushJsonLiteral(value), value, list);
            list.finishList(value);
        } else {
            expander.passItem(terms.pushJsonLiteral(value), value, sink);
        }
    }

    /** A value that expands to a list is not wrapped in another, and one that expands to null makes no list. */
    private void expandListContainer(ActiveContext context, TermDefinition term, int value, ItemSink sink) {
        boolean isWrapped = !tape.isNull(value);
        if (tape.isObject(value)) {
            ObjectKeywords keywords = new ObjectKeywords(tape, processor, context, value);
            isWrapped = keywords.list == JsonTape.NO_TOKEN
                    && (keywords.set == JsonTape.NO_TOKEN || !tape.isArray(keywords.set))
                    && (keywords.value == JsonTape.NO_TOKEN || !tape.isNull(keywords.value));
        }
        if (isWrapped) {
            expander.expandList(context, term, value, sink);
        } else {
            expander.expandElement(context, term, value, sink);
        }
    }

    private void expandLanguageMap(ActiveContext context, int map, ItemSink sink) {
        for (int key = map + 1, end = tape.skipToken(map); key < end; key = tape.skipMember(key)) {
            byte[] language = isNone(context, key) ? null : tape.copyText(key);
            for (int item = tape.getFirstItem(key + 1); item < tape.skipMember(key); item++) {
                if (tape.isString(item)) {
                    expander.passItem(terms.pushLiteral(item, null, language), item, sink);
                } else if (!tape.isNull(item)) {
                    throw tape.createError(item, "a language map must contain strings");
                }
            }
        }
    }

    private void expandMap(ActiveContext context, TermDefinition term, int map, ItemSink sink) {
        ActiveContext mapContext =
                context.previous == null || term.hasContainer(Keyword.INDEX) ? context : context.previous;
        for (int key = map + 1, end = tape.skipToken(map); key < end; key = tape.skipMember(key)) {
            ActiveContext entryContext = term.hasContainer(Keyword.TYPE)
                    ? processor.applyScoped(mapContext, tape.findKey(mapContext, key), Scope.EMBEDDED, key)
                    : mapContext;
            expander.expandElement(entryContext, term, key + 1, new MapEntrySink(context, term, key, sink), true);
        }
    }

    private boolean isNone(ActiveContext context, int key) {
        return tape.findKey(context, key).keyword == Keyword.NONE;
    }

    /** Gives the key of a map entry to its items: as their identifier, their type or the value of a property. */
    private final class MapEntrySink implements ItemSink {
        private final ActiveContext context;
        private final TermDefinition term;
        private final int key;
        private final boolean hasKey;
        private final ItemSink owner;

        MapEntrySink(ActiveContext context, TermDefinition term, int key, ItemSink owner) {
            this.context = context;
            this.term = term;
            this.key = key;
            this.owner = owner;
            hasKey = !isNone(context, key);
        }

        @Override
        public void acceptItem(Term item, int token) {
            if (needsGraph(item.kind)) {
                Term name = pushImpliedId(ItemKind.GRAPH);
                expander.passItem(name != null ? name : terms.pushAnonymousNode(ItemKind.GRAPH), token, this);
                return;
            }
            if (hasKey && (term.indexProperty != null || term.hasContainer(Keyword.TYPE))) {
                if (!item.isNode()) {
                    throw tape.createError(token, "a map by type or by property must contain nodes");
                }
                addKey(item);
            }
            owner.acceptItem(item, token);
        }

        @Override
        public boolean isAsserted() {
            return owner.isAsserted() && !term.hasContainer(Keyword.GRAPH);
        }

        @Override
        public @Nullable Term pushImpliedId(ItemKind kind) {
            return hasKey && term.hasContainer(Keyword.ID) && !needsGraph(kind)
                    ? terms.pushResource(kind, context, key, Relativity.BASE)
                    : null;
        }

        private boolean needsGraph(ItemKind kind) {
            return term.hasContainer(Keyword.GRAPH) && kind != ItemKind.GRAPH;
        }

        private void addKey(Term node) {
            byte[] property = term.indexProperty;
            if (property == null) {
                expander.addType(context, key, Relativity.VOCABULARY, node);
                return;
            }
            int predicate = terms.findPredicate(context, property, 0, property.length);
            Term value = terms.pushScalar(context, context.findTerm(property, 0, property.length), key);
            terms.addTriple(node, predicate, value);
            terms.popTerm(value);
        }
    }
}
