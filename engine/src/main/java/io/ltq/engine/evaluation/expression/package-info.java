/** SPARQL expressions and term ordering: Jena's functions over rows of term ids, within limits on time and size. */
@NullMarked
package io.ltq.engine.evaluation.expression;

import org.jspecify.annotations.NullMarked;
