/** The SPARQL 1.1 Protocol endpoint, for clients that know nothing of link traversal. */
@NullMarked
package io.ltq.server.sparql;

import org.jspecify.annotations.NullMarked;
