/** The {@code ltq} command: its subcommands, settings and exit codes. */
@NullMarked
package io.ltq.cli;

import org.jspecify.annotations.NullMarked;
