/**
 * Compiles the guards of the {@code demand} rule to SPARQL link queries, in the manner of magic sets. {@link
 * io.ltq.engine.reachability.demand.DemandCompiler} names the steps; journal/demand-rule.md has the argument for their
 * soundness.
 */
@NullMarked
package io.ltq.engine.reachability.demand;

import org.jspecify.annotations.NullMarked;
