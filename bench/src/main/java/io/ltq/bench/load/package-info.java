/** The open-loop load generator. */
@NullMarked
package io.ltq.bench.load;

import org.jspecify.annotations.NullMarked;
