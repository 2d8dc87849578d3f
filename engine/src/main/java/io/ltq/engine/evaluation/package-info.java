/** Incremental SPARQL evaluation over a growing set of documents. It knows nothing of links, pods or logs. */
@NullMarked
package io.ltq.engine.evaluation;

import org.jspecify.annotations.NullMarked;
