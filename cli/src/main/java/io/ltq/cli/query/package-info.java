/** The commands that run a query or read its manifest. */
@NullMarked
package io.ltq.cli.query;

import org.jspecify.annotations.NullMarked;
