/** Evaluates the link queries of the {@code demand} rule while documents arrive, and schedules the links of top-k. */
@NullMarked
package io.ltq.engine.traversal.demand;

import org.jspecify.annotations.NullMarked;
