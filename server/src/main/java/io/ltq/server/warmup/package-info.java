/** Compiles the hot paths of a node before it joins its cluster. */
@NullMarked
package io.ltq.server.warmup;

import org.jspecify.annotations.NullMarked;
