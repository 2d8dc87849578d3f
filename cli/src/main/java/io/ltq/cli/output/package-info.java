/** Query results for a terminal or a pipe. */
@NullMarked
package io.ltq.cli.output;

import org.jspecify.annotations.NullMarked;
