package io.ltq.engine.traversal.graph;

/**
 * The version of a document on which a logged row depends, in the form in which a later executor needs it.
 *
 * @param triples subject, predicate and object ids of every triple that can affect the query's rule or answer
 */
public record PinnedDocument(int urlTerm, DocumentOutcome outcome, int[] triples) {}
