/** Reads JSON-LD with Titanium, in time that is linear in the size of a document. */
@NullMarked
package io.ltq.engine.rdf.jsonld;

import org.jspecify.annotations.NullMarked;
