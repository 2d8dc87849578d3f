/**
 * Maps each {@code Idempotency-Key} to the id of its query, without a call to the coordinators per key. See journal/idempotency-keys.md.
 *
 * <p>A binding is only a pointer. The query's log decides whether the query exists, whose it is and what its request
 * was, so a stale binding costs a lookup, a lost one a second traversal, and neither a wrong answer.
 */
@NullMarked
package io.ltq.server.idempotency;

import org.jspecify.annotations.NullMarked;
