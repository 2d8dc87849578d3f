/** The node process: its command line, its configuration and the wiring of its parts. */
@NullMarked
package io.ltq.server;

import org.jspecify.annotations.NullMarked;
