/**
 * The binary format of a query's log. A record is a version byte followed by items, and is durable whole or not at all.
 *
 * <pre>
 * request  JSON of the query's header; the first item of the log
 * resume   the time at which a later executor took over
 * row      rank, terms, sort key
 * pin      URL, outcome and relevant triples of a document on which a row of this record depends
 * reuse    URL and fetch time of the next pin, if that document was reused
 * path     JSON of the critical path, before the ending
 * ending   JSON of the end or error event, time, explanation, manifest; the last item of the log
 * </pre>
 *
 * Integers are LEB128. A term is its id in the writer's dictionary, followed on its first use by its bytes, front-coded
 * against the term defined before it. A later executor defines each of its own ids before use, replacing earlier ones.
 */
@NullMarked
package io.ltq.engine.record;

import org.jspecify.annotations.NullMarked;
