/** The division of the heap among the parts of a node. See journal/memory-pool.md. */
@NullMarked
package io.ltq.engine.memory;

import org.jspecify.annotations.NullMarked;
