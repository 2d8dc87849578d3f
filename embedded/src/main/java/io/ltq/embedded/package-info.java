/** The engine as a library. Start at {@link io.ltq.embedded.EmbeddedEngine}. */
@NullMarked
package io.ltq.embedded;

import org.jspecify.annotations.NullMarked;
