/** The reference world and its queries, as pure functions of a seed. No document is stored. */
@NullMarked
package io.ltq.simulator.world;

import org.jspecify.annotations.NullMarked;
