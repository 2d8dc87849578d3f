/** Computes the score of a run from its records and the model of the world. */
@NullMarked
package io.ltq.bench.score;

import org.jspecify.annotations.NullMarked;
