package io.ltq.engine.rdf;

/**
 * How parsing a document ended. Only {@link Parsed} yields triples. A detail may quote the document, so it is for the
 * manifest of a query that was served this body, and never for a node's log.
 */
public sealed interface ParseResult {
    ParseResult PARSED = new Parsed();
    ParseResult OVER_BUDGET = new OverBudget();

    /** The whole body is well-formed. */
    record Parsed() implements ParseResult {}

    /** The body violates its syntax; {@code detail} starts with the line, if there is one. */
    record Malformed(String detail) implements ParseResult {}

    /** The body exceeds a limit that holds for every document. */
    record TooLarge(String detail) implements ParseResult {}

    /** The body is XML or JSON of another kind than RDF. */
    record NotRdf(String contentType) implements ParseResult {}

    /** The body is JSON-LD, and at {@code position} it needs the remote context at {@code url}. */
    record NeedsContext(String url, String position) implements ParseResult {}

    /** This attempt exceeded its {@link ParseBudget} or was cancelled. One with a larger budget may succeed. */
    record OverBudget() implements ParseResult {}
}
