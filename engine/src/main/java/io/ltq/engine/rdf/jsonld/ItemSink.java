package io.ltq.engine.rdf.jsonld;

import io.ltq.engine.rdf.jsonld.TermStack.ItemKind;
import io.ltq.engine.rdf.jsonld.TermStack.Term;
import org.jspecify.annotations.Nullable;

/** Receives the items that a JSON value expands to: the objects of a property, or the members of a list. */
@FunctionalInterface
interface ItemSink {
    /** Ignores the items of a document or graph, which nothing refers to. Their values and lists are not expanded. */
    ItemSink FREE_FLOATING = (item, token) -> {};

    /** Receives {@code item}, which is on top of the stack and came from {@code token}. */
    void acceptItem(Term item, int token);

    /** Returns false if no query keeps the triple that refers to an item, so that a list has no triples either. */
    default boolean isAsserted() {
        return true;
    }

    /** Pushes the identifier that an enclosing map gives to a node without {@code @id}, or returns null. */
    default @Nullable Term pushImpliedId(ItemKind kind) {
        return null;
    }
}
