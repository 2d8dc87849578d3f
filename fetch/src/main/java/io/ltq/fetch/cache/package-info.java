/** The rules by which a response may serve other queries, and the credential-scoped cache. */
@NullMarked
package io.ltq.fetch.cache;

import org.jspecify.annotations.NullMarked;
