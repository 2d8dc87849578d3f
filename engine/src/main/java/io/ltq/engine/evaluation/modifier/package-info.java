/** Operators over one sequence of solutions: BIND, projection, DISTINCT, grouping, ordering, slicing and templates. */
@NullMarked
package io.ltq.engine.evaluation.modifier;

import org.jspecify.annotations.NullMarked;
