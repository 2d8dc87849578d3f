package io.ltq.engine.rdf;

/** Gives numbers to the terms that a parser finds. Each term is passed in {@link TermEncoding}. */
interface TermSink {
    /** Returns the number of the predicate, or {@link TermDictionary#NONE} if its triples are dropped. */
    int findPredicate(byte[] bytes, int offset, int length);

    /** Returns a number for a subject or object. */
    int addTerm(byte[] bytes, int offset, int length);
}
