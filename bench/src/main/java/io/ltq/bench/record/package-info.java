/** What clients sent and received during a run, and its files. */
@NullMarked
package io.ltq.bench.record;

import org.jspecify.annotations.NullMarked;
