/** The replicated description of the cluster, and the permits that follow from it. No I/O and no clock. */
@NullMarked
package io.ltq.cluster.membership.view;

import org.jspecify.annotations.NullMarked;
