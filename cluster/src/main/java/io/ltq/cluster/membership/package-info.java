/** Who is in the cluster, which node owns which pods, and the lease under which it may send to them. */
@NullMarked
package io.ltq.cluster.membership;

import org.jspecify.annotations.NullMarked;
