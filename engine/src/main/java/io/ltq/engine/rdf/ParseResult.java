package io.ltq.engine.rdf;

/** How parsing a document ended. Only {@link Parsed} yields triples. */
public sealed interface ParseResult {
    ParseResult PARSED = new Parsed();

    /** The whole body is well-formed. */
    record Parsed() implements ParseResult {}

    /** The body violates its syntax. */
    record Malformed(String detail) implements ParseResult {}

    /** The body exceeds a limit on nesting, triples or expanded size. */
    record TooLarge(String detail) implements ParseResult {}

    /** The body is JSON-LD and can be parsed once the remote context at {@code url} is supplied. */
    record NeedsContext(String url) implements ParseResult {}
}
