package io.ltq.engine.evaluation;

/** The triples that have the given term ids; {@code TermDictionary.NONE} in a position matches every term. */
public record TripleSelector(int subject, int predicate, int object) {}
