/** Follows a compiled rule from its seeds, within a budget, and records the outcome of every URL that it reaches. */
@NullMarked
package io.ltq.engine.traversal;

import org.jspecify.annotations.NullMarked;
