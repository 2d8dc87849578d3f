/** Checks the promises against the records of clients and pods. */
@NullMarked
package io.ltq.bench.verify;

import org.jspecify.annotations.NullMarked;
