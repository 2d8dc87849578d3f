package io.ltq.engine.rdf;

/** Unwinds a parser with its result. Pods can cause it at will, so it has no stack trace. */
final class ParseAbortedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final transient ParseResult result;

    ParseAbortedException(ParseResult result) {
        super(null, null, false, false);
        this.result = result;
    }

    static ParseAbortedException ofLimit(String quantity, long limit) {
        return new ParseAbortedException(new ParseResult.TooLarge(quantity + " exceeds the limit of " + limit));
    }

    ParseResult getResult() {
        return result;
    }
}
