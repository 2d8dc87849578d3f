/** Runnable examples of the Java API; see docs/apps/clients.md. */
@NullMarked
package io.ltq.examples;

import org.jspecify.annotations.NullMarked;
