/** Samples how each process and its cores spend their time, and reports where the time of a run went. */
@NullMarked
package io.ltq.bench.machine;

import org.jspecify.annotations.NullMarked;
