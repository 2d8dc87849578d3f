package io.ltq.engine.evaluation.expression;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.sparql.expr.ExprEvalException;

/** A token of a pattern in Java's syntax. A character class is one token. */
record RegexToken(Kind kind, String text) {
    /** The name of each kind but the last is that of a group of {@link #SYNTAX}, without underscores. */
    enum Kind {
        /** An anchor, a boundary or a back reference. */
        ZERO_WIDTH,
        /** {@code (?i)}, or the start of a group such as {@code (?i:} and {@code (?:}. */
        FLAGS,
        COUNT,
        CLASS,
        /** The start of another group, a bar, or a quantifier of one character. */
        OPERATOR,
        OTHER
    }

    private static final Pattern SYNTAX = Pattern.compile("""
            (?<ZEROWIDTH> [$^] | \\\\b\\{g} | \\\\[bBAGZz] | \\\\[1-9][0-9]* | \\\\k<\\w+> )
            | \\\\Q.*?(?:\\\\E|\\z) | \\\\[pPxN]\\{[^}]*} | \\\\[pP]\\w | \\\\x\\w\\w | \\\\0(?:[0-3]?[0-7])?[0-7]
            | \\\\u[dD][89abAB]\\w\\w\\\\u[dD][c-fC-F]\\w\\w | \\\\u\\w{4} | \\\\c?.
            | (?<FLAGS> \\(\\?[a-zA-Z-]*[:)] )
            | (?<COUNT> \\{[0-9,]*} )
            | (?<CLASS> \\[\\^?]? )
            | (?<OPERATOR> \\(\\?(?:<?[=!]|>|<\\w+>) | [(|*+?] )
            | .
            """, Pattern.COMMENTS | Pattern.DOTALL);

    private static final Pattern PREDEFINED_CLASS = Pattern.compile("\\.|\\\\[dDhHsSvVwW]|\\\\[pP].*");

    /** Returns whether this token, which is no quotation, stands for one given character. */
    boolean isLiteral() {
        return kind == Kind.OTHER
                && !text.equals(")")
                && !PREDEFINED_CLASS.matcher(text).matches();
    }

    boolean isQuantifier() {
        return kind == Kind.COUNT || (kind == Kind.OPERATOR && "*+?".contains(text));
    }

    static List<RegexToken> splitPattern(String source, boolean ignoresWhitespace) {
        List<RegexToken> tokens = new ArrayList<>();
        for (Matcher token = SYNTAX.matcher(source); token.find(); ) {
            Kind kind = classifyToken(token);
            int startIndex = token.start();
            int endIndex = token.end();
            for (int depth = kind == Kind.CLASS ? 1 : 0; depth > 0; endIndex = token.end()) {
                if (!token.find()) {
                    throw new ExprEvalException(
                            "the character class at index " + startIndex + " of the pattern is not closed");
                }
                depth += classifyToken(token) == Kind.CLASS ? 1 : 0;
                depth -= token.group().equals("]") ? 1 : 0;
            }
            String text = source.substring(startIndex, endIndex);
            if (!(ignoresWhitespace && text.isBlank())) {
                tokens.add(new RegexToken(kind, text));
            }
        }
        // The removal of whitespace can join tokens, as in "{4, 5}".
        return ignoresWhitespace
                ? splitPattern(tokens.stream().map(RegexToken::text).collect(Collectors.joining()), false)
                : tokens;
    }

    private static Kind classifyToken(Matcher token) {
        return Stream.of(Kind.values())
                .filter(kind -> kind == Kind.OTHER || token.group(kind.name().replace("_", "")) != null)
                .findFirst()
                .orElseThrow();
    }
}
