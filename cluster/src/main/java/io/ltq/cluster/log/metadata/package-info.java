/** What the query log keeps in ZooKeeper, and the adapters through which BookKeeper uses it. */
@NullMarked
package io.ltq.cluster.log.metadata;

import org.jspecify.annotations.NullMarked;
