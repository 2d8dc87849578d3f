/** The life cycle of a query: it connects traversal, evaluation and the log, and recovers from that log. */
@NullMarked
package io.ltq.engine.execution;

import org.jspecify.annotations.NullMarked;
