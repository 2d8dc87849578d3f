/** What the parts of a cluster node share: its identity and its certificates. */
@NullMarked
package io.ltq.cluster;

import org.jspecify.annotations.NullMarked;
