/** The pod owner: a rate-limited, caching fetcher that knows nothing of SPARQL and whose state may be lost. */
@NullMarked
package io.ltq.fetch;

import org.jspecify.annotations.NullMarked;
