/** Keeps an owner's recent results, and replays them to a query that another node has taken over. */
@NullMarked
package io.ltq.cluster.peer.replay;

import org.jspecify.annotations.NullMarked;
