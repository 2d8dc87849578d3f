package io.ltq.engine.traversal.graph;

import it.unimi.dsi.fastutil.ints.IntList;

/**
 * The triples of a document that have {@code subject} and one of {@code predicates}; none unless the document gives that
 * subject each of {@code requiredPredicates}. All are term ids.
 */
public record OutgoingLinks(int subject, IntList predicates, IntList requiredPredicates) {}
