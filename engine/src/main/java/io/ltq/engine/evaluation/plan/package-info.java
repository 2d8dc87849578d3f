/**
 * The contract between operators. A query compiles to an immutable tree of {@link
 * io.ltq.engine.evaluation.plan.PlanNode}s, from which each evaluation creates a tree of pull-based {@link
 * io.ltq.engine.evaluation.plan.Operator}s.
 *
 * <p>No row is ever retracted. While the document set is open, an operator returns only rows that hold over every
 * superset of it; once it is closed, the operator returns the rest. A preview saves a checkpoint, closes the set,
 * collects those remaining rows and restores the checkpoint, so previews and final answers come from the same code.
 */
@NullMarked
package io.ltq.engine.evaluation.plan;

import org.jspecify.annotations.NullMarked;
