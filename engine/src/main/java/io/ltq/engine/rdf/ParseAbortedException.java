package io.ltq.engine.rdf;

/** Unwinds a parser with its result. Pods can cause it at will, so it has no stack trace. */
public final class ParseAbortedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    private final transient ParseResult result;

    public ParseAbortedException(ParseResult result) {
        super(null, null, false, false);
        this.result = result;
    }

    public static ParseAbortedException ofSyntaxError(String detail) {
        return new ParseAbortedException(new ParseResult.Malformed(detail));
    }

    public static ParseAbortedException ofLimit(String quantity, long limit) {
        return new ParseAbortedException(new ParseResult.TooLarge(quantity + " exceeds the limit of " + limit));
    }

    public ParseResult getResult() {
        return result;
    }
}
