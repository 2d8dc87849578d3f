/** Decides which request a pod receives and when. It performs no I/O, so it also runs on a simulated clock. */
@NullMarked
package io.ltq.fetch.schedule;

import org.jspecify.annotations.NullMarked;
