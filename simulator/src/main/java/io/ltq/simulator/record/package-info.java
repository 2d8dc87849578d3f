/** The record of what each pod received, and the online check of the request limit. */
@NullMarked
package io.ltq.simulator.record;

import org.jspecify.annotations.NullMarked;
