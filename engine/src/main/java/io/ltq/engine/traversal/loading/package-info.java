/** Turns requested URLs into outcomes and the triples that matter to one query. No body outlives its parse. */
@NullMarked
package io.ltq.engine.traversal.loading;

import org.jspecify.annotations.NullMarked;
