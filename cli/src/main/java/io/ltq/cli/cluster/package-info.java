/** The commands that start a cluster on this machine and operate a running one. */
@NullMarked
package io.ltq.cli.cluster;

import org.jspecify.annotations.NullMarked;
