/** Fetching through the cluster: each request goes to the node that owns its pod. */
@NullMarked
package io.ltq.cluster.peer;

import org.jspecify.annotations.NullMarked;
