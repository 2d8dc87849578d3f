/** The documents that a query has reached, the derivation of each, and the extraction of links from them. */
@NullMarked
package io.ltq.engine.traversal.graph;

import org.jspecify.annotations.NullMarked;
