/** Compiles a request's seeds and reachability rule into an immutable form that traversal interprets. */
@NullMarked
package io.ltq.engine.reachability;

import org.jspecify.annotations.NullMarked;
