/** The replicated query log on BookKeeper, and the bookie that every node embeds. */
@NullMarked
package io.ltq.cluster.log;

import org.jspecify.annotations.NullMarked;
