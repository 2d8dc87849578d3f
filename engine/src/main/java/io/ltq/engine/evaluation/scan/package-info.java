/** The leaves of a plan: triple patterns, documents and VALUES. */
@NullMarked
package io.ltq.engine.evaluation.scan;

import org.jspecify.annotations.NullMarked;
