package io.ltq.engine.evaluation.syntax;

import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.EOF;
import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.IRIref;
import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.LT;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.lang3.StringUtils;
import org.apache.jena.sparql.lang.sparql_11.ParseException;
import org.apache.jena.sparql.lang.sparql_11.Token;
import org.jspecify.annotations.Nullable;

/** Words the parser's refusals. Each has one position, that of the offending text, followed by the cause. */
final class SyntaxErrors {
    private static final int MAX_QUOTED_TOKEN_LENGTH = 40;
    private static final int MAX_LISTED_ALTERNATIVES = 8;
    private static final int MAX_CAUSE_LENGTH = 500;

    private SyntaxErrors() {}

    static LtqException createRefusal(ErrorCode code, Token token, String cause) {
        return createRefusal(code, token.beginLine, token.beginColumn, cause);
    }

    static LtqException createSyntaxError(int line, int column, @Nullable String cause) {
        String text = String.valueOf(cause).replaceFirst("^Line \\d+, column \\d+: ", "");
        return createRefusal(ErrorCode.INVALID_QUERY, line, column, text);
    }

    static LtqException describeUnexpectedToken(String text, ParseException failure) {
        Token unexpected = failure.currentToken.next;
        if (StringUtils.isAlpha(unexpected.image)
                && findLine(text, unexpected.endLine)
                        .chars()
                        .skip(unexpected.endColumn)
                        .limit(1)
                        .anyMatch(Character::isLetter)) {
            return describeInvalidToken(text, unexpected.beginLine, unexpected.beginColumn);
        }
        if (LimitingTokenizer.isUpdateKeyword(unexpected)) {
            return createRefusal(
                    ErrorCode.UNSUPPORTED_QUERY,
                    unexpected,
                    unexpected.image + " belongs to SPARQL Update, which is not supported");
        }
        List<Integer> expectedKinds = Arrays.stream(failure.expectedTokenSequences)
                .map(sequence -> sequence[0])
                .distinct()
                .toList();
        String cause = unexpected.kind == EOF ? "unexpected end of the query" : describeText(unexpected.image);
        if (unexpected.kind == LT && expectedKinds.contains(IRIref)) {
            cause = "the IRI has no closing \">\", or contains a space or one of <\"{}|^`\\";
        } else if (expectedKinds.size() <= MAX_LISTED_ALTERNATIVES) {
            cause += "; expected "
                    + String.join(
                            " or ",
                            expectedKinds.stream()
                                    .map(kind -> failure.tokenImage[kind])
                                    .toList());
        }
        return createRefusal(ErrorCode.INVALID_QUERY, unexpected, cause);
    }

    /** Describes why no token starts at {@code line} and {@code column} of {@code text}. */
    static LtqException describeInvalidToken(String text, int line, int column) {
        String lineText = findLine(text, line);
        int start = column - 1;
        if (start < 0 || start >= lineText.length()) {
            return createSyntaxError(line, column, "unexpected end of the query");
        }
        int character = lineText.codePointAt(start);
        if (character == '"' || character == '\'') {
            return createSyntaxError(line, column, "the string has no closing quote, or an invalid escape sequence");
        }
        if (!Character.isLetter(lineText.charAt(start))) {
            return createSyntaxError(line, column, describeCharacter(character));
        }
        // The tokenizer has taken a keyword off the front of a word such as "ASKK".
        while (start > 0 && Character.isLetter(lineText.charAt(start - 1))) {
            start--;
        }
        int end = start;
        while (end < lineText.length() && Character.isLetterOrDigit(lineText.charAt(end))) {
            end++;
        }
        return createSyntaxError(
                line,
                start + 1,
                describeText(lineText.substring(start, end)) + ", which is no keyword, variable or prefixed name");
    }

    private static String findLine(String text, int line) {
        return text.lines().skip(Math.max(0, line - 1)).findFirst().orElse("");
    }

    private static String describeCharacter(int character) {
        return character > ' ' && character <= '~'
                ? describeText(Character.toString(character))
                : "unexpected character U+%04X (%s)"
                        .formatted(character, StringUtils.defaultIfEmpty(Character.getName(character), "unassigned"));
    }

    private static String describeText(String text) {
        return "unexpected \"" + StringUtils.abbreviate(text, MAX_QUOTED_TOKEN_LENGTH) + "\"";
    }

    private static LtqException createRefusal(ErrorCode code, int line, int column, String cause) {
        return new LtqException(
                code,
                "line " + Math.max(line, 1) + ", column " + Math.max(column, 1) + ": "
                        + StringUtils.abbreviateMiddle(cause, "...", MAX_CAUSE_LENGTH));
    }
}
