/**
 * Compiles the guards of the {@code demand} rule to SPARQL link queries, in the manner of magic sets. {@link
 * io.ltq.engine.reachability.demand.DemandCompiler} names the steps; journal/demand-rule.md has the argument for their
 * soundness.
 *
 * <p>A link's guard has only conditions that every solution using the link satisfies:
 *
 * <ul>
 *   <li>Each branch of a UNION has a guard of its own.
 *   <li>OPTIONAL, EXISTS and MINUS add nothing outside. Inside, they add the left operand's required patterns, and
 *       outer conditions through the variables that the left operand always binds.
 *   <li>A filter on a variable that may be unbound, or that BIND binds, adds nothing. So {@code !BOUND} is safe.
 *   <li>Outer conditions enter a subquery through projected variables and GROUP BY keys, but never across its LIMIT or
 *       OFFSET.
 * </ul>
 */
@NullMarked
package io.ltq.engine.reachability.demand;

import org.jspecify.annotations.NullMarked;
