/** One framed, batched, duplex connection between every two nodes. */
@NullMarked
package io.ltq.cluster.peer.transport;

import org.jspecify.annotations.NullMarked;
