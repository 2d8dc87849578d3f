/** Decides from measured requests and loads which node owns which shards. */
@NullMarked
package io.ltq.cluster.membership.balance;

import org.jspecify.annotations.NullMarked;
