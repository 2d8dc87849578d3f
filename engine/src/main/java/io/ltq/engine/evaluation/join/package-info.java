/** Operators that combine inputs: joins, OPTIONAL, MINUS, EXISTS, UNION and the closure of a property path. */
@NullMarked
package io.ltq.engine.evaluation.join;

import org.jspecify.annotations.NullMarked;
