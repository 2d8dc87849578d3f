/** Parses untrusted SPARQL text within limits that keep every later recursion over the query shallow. */
@NullMarked
package io.ltq.engine.evaluation.syntax;

import org.jspecify.annotations.NullMarked;
