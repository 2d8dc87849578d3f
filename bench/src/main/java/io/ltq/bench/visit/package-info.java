/** The load of visits to a feed, whose queries build on each other, and its report. */
@NullMarked
package io.ltq.bench.visit;

import org.jspecify.annotations.NullMarked;
