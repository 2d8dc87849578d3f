/** Retention and the repair of lost copies. Every node does both for its share of the cluster's ledgers. */
@NullMarked
package io.ltq.cluster.log.maintenance;

import org.jspecify.annotations.NullMarked;
