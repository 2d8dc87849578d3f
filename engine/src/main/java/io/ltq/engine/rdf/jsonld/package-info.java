/**
 * Converts JSON-LD 1.1 to triples in one walk over the body's tokens, without an expanded document or a node map. It
 * follows the algorithms of <a href="https://www.w3.org/TR/json-ld11-api/">JSON-LD 1.1 Processing</a>, with these
 * differences: a scoped context is validated when it is applied, {@code @index} and {@code @direction} are not
 * validated because no triple has them, and dot segments are removed from absolute IRIs as in the other syntaxes.
 */
@NullMarked
package io.ltq.engine.rdf.jsonld;

import org.jspecify.annotations.NullMarked;
