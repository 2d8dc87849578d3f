/** Decides whether this node has room for a new query. */
@NullMarked
package io.ltq.server.admission;

import org.jspecify.annotations.NullMarked;
