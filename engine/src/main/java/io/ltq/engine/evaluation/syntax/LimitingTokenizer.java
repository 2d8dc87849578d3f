package io.ltq.engine.evaluation.syntax;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.engine.evaluation.expression.MeteredRegex;
import io.ltq.engine.rdf.TermEncoding;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.jena.sparql.lang.sparql_11.SPARQLParser11TokenManager;
import org.apache.jena.sparql.lang.sparql_11.Token;

/**
 * Refuses a query while it is being tokenized, before the parser can build a tree that is too deep to traverse.
 *
 * <p>Depth comes from brackets and from chains such as {@code a + b + c} or consecutive OPTIONALs. Each link of a chain
 * needs an operator or an opening bracket, so those are counted. The data of VALUES is flat and does not count.
 */
final class LimitingTokenizer extends SPARQLParser11TokenManager {
    private static final int MAX_NESTING_DEPTH = 64;
    private static final int MAX_OPERATOR_COUNT = 500;
    /** The parser recurses once per triple pattern, and takes quadratic time for a list of variables. */
    private static final int MAX_TOKEN_COUNT = 10_000;

    private static final Set<Integer> CHAINING_OPERATORS = Set.of(SC_OR, SC_AND, PLUS, MINUS, STAR, SLASH, VBAR);
    /** The grammar reads {@code ?x +1} as an addition. */
    private static final Set<Integer> SIGNED_NUMBERS = Set.of(
            INTEGER_POSITIVE, DECIMAL_POSITIVE, DOUBLE_POSITIVE, INTEGER_NEGATIVE, DECIMAL_NEGATIVE, DOUBLE_NEGATIVE);

    private static final Set<Integer> UPDATE_KEYWORDS = Set.of(
            INSERT, DELETE, INSERT_DATA, DELETE_DATA, DELETE_WHERE, LOAD, CLEAR, CREATE, ADD, MOVE, COPY, DROP, WITH);

    /** Per open bracket: the kind of the token before it, and the number of commas directly inside it so far. */
    private final int[] kindBeforeBracket = new int[MAX_NESTING_DEPTH + 1];

    private final int[] commaCounts = new int[MAX_NESTING_DEPTH + 1];
    private final Supplier<Token> source;
    private int depth;
    private int operatorCount;
    private int tokenCount;
    private int previousKind;
    private boolean isInValues;

    LimitingTokenizer(Supplier<Token> source) {
        super(null);
        this.source = source;
    }

    static boolean isUpdateKeyword(Token token) {
        return UPDATE_KEYWORDS.contains(token.kind);
    }

    /** Refuses a number or typed literal at {@code token} whose value would be slow to parse. */
    static void checkValueLength(Token token, String lexicalForm) {
        if (lexicalForm.length() > TermEncoding.MAX_VALUE_LENGTH) {
            throw createRefusal(
                    token, "a number or typed literal has more than " + TermEncoding.MAX_VALUE_LENGTH + " characters");
        }
    }

    @Override
    public Token getNextToken() {
        Token token = source.get();
        if (token.kind >= INTEGER && token.kind <= DOUBLE_NEGATIVE) {
            checkValueLength(token, token.image);
        }
        if ((!isInValues || token.kind == VAR1 || token.kind == VAR2) && ++tokenCount > MAX_TOKEN_COUNT) {
            throw createRefusal(token, "the query has more than " + MAX_TOKEN_COUNT + " tokens outside VALUES");
        }
        if (isInValues || token.kind == VALUES) {
            isInValues = token.kind != RBRACE;
        } else {
            checkToken(token);
        }
        previousKind = token.kind;
        return token;
    }

    private void checkToken(Token token) {
        switch (token.kind) {
            case LPAREN, LBRACE, LBRACKET -> openBracket(token);
            case RPAREN, RBRACE, RBRACKET -> depth = Math.max(0, depth - 1);
            case COMMA -> commaCounts[depth]++;
            default -> {
                if (CHAINING_OPERATORS.contains(token.kind)
                        || token.kind == NIL
                        || (SIGNED_NUMBERS.contains(token.kind) && previousKind != COMMA)) {
                    countOperator(token);
                }
                checkPatternLength(token);
            }
        }
    }

    private void openBracket(Token token) {
        if (++depth > MAX_NESTING_DEPTH) {
            throw createRefusal(token, "brackets are nested more than " + MAX_NESTING_DEPTH + " deep");
        }
        kindBeforeBracket[depth] = previousKind;
        commaCounts[depth] = 0;
        countOperator(token);
    }

    private void countOperator(Token token) {
        if (++operatorCount > MAX_OPERATOR_COUNT) {
            throw createRefusal(
                    token,
                    "the query has more than " + MAX_OPERATOR_COUNT + " operators and bracket pairs outside VALUES");
        }
    }

    /** Jena compiles a constant pattern while parsing, which can take quadratic time. */
    private void checkPatternLength(Token token) {
        if (token.image.length() <= MeteredRegex.MAX_PATTERN_LENGTH + 2) {
            return;
        }
        for (int level = depth; level > 0; level--) {
            if ((kindBeforeBracket[level] == REGEX || kindBeforeBracket[level] == REPLACE) && commaCounts[level] == 1) {
                throw createRefusal(
                        token, "a regular expression has more than " + MeteredRegex.MAX_PATTERN_LENGTH + " characters");
            }
        }
    }

    private static LtqException createRefusal(Token token, String cause) {
        return SyntaxErrors.createRefusal(ErrorCode.REQUEST_TOO_LARGE, token, cause);
    }
}
