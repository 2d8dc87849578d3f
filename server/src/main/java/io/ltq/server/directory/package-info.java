/** Starts queries, finds them by id anywhere in the cluster, and takes over those that lost their node. */
@NullMarked
package io.ltq.server.directory;

import org.jspecify.annotations.NullMarked;
