/**
 * The data structures of one evaluation, over primitive arrays. All are confined to the query's thread.
 *
 * <p>A <em>row</em> is an {@code int[]} with one <em>slot</em> per variable of the query, which holds a term id, or 0
 * where the variable is unbound. Slot 0 holds the row's supporting documents instead.
 */
@NullMarked
package io.ltq.engine.evaluation.state;

import org.jspecify.annotations.NullMarked;
