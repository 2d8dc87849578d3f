/** The clients, pods, issuer, membership and log of the private cluster in which a node warms up. */
@NullMarked
package io.ltq.server.warmup;

import org.jspecify.annotations.NullMarked;
