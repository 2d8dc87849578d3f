/** Builds pods and queries in the layout of SolidBench from an LDBC social network and SolidBench's templates. */
@NullMarked
package io.ltq.bench.solidbench;

import org.jspecify.annotations.NullMarked;
