/**
 * Starts a query from what an earlier one has read: retention, reuse, prefetching and changed documents. All of it lies
 * between the traversal and its fetch session, so the rule alone decides which documents count. See journal/refresh.md.
 */
@NullMarked
package io.ltq.engine.traversal.refresh;

import org.jspecify.annotations.NullMarked;
