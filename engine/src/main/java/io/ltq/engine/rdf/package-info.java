/** RDF terms as integers, and the parsers that turn response bodies into them. */
@NullMarked
package io.ltq.engine.rdf;

import org.jspecify.annotations.NullMarked;
