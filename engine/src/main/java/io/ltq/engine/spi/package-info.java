/** What the engine needs from its host: documents, a durable log and time. */
@NullMarked
package io.ltq.engine.spi;

import org.jspecify.annotations.NullMarked;
