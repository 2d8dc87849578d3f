/** Routes arriving triples and documents into one table of matches per pattern. Other triples are not stored. */
@NullMarked
package io.ltq.engine.evaluation.dataset;

import org.jspecify.annotations.NullMarked;
