/** Containers that hold a query's state without an object per element. */
@NullMarked
package io.ltq.engine.storage;

import org.jspecify.annotations.NullMarked;
