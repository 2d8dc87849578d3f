/** The bookie that every node embeds, and the checks on its disk. */
@NullMarked
package io.ltq.cluster.log.bookie;

import org.jspecify.annotations.NullMarked;
