/** The pod simulator: its command, its in-process API, and the options that a cluster needs to read from it. */
@NullMarked
package io.ltq.simulator;

import org.jspecify.annotations.NullMarked;
