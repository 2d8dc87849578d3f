package io.ltq.engine.traversal.graph;

import it.unimi.dsi.fastutil.ints.IntList;

/** The triples of a document that have {@code subject} and one of {@code predicates}, all of which are term ids. */
public record OutgoingLinks(int subject, IntList predicates) {}
