/** Chooses which reachable documents a query requests, and when, within {@code maxDocuments}. */
@NullMarked
package io.ltq.engine.traversal.frontier;

import org.jspecify.annotations.NullMarked;
