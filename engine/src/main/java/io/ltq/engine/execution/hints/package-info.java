/** Shortens the traversal after a takeover with what the earlier executor logged about slow requests. */
@NullMarked
package io.ltq.engine.execution.hints;

import org.jspecify.annotations.NullMarked;
