/** Translates Jena's algebra into a plan. It fixes no join order: joins choose theirs as data arrives. */
@NullMarked
package io.ltq.engine.evaluation.planner;

import org.jspecify.annotations.NullMarked;
