/** The embedded ZooKeeper server, and the clients that connect to it. */
@NullMarked
package io.ltq.cluster.coordinator;

import org.jspecify.annotations.NullMarked;
