package io.ltq.engine.evaluation.syntax;

import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.AS;
import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.BOUND;
import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.BY;
import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.EOF;
import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.LBRACE;
import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.LPAREN;
import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.RBRACE;
import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.RPAREN;
import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.SELECT;
import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.TRUE;
import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.VALUES;
import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.VAR1;
import static org.apache.jena.sparql.lang.sparql_11.SPARQLParser11Constants.VAR2;

import io.ltq.api.ErrorCode;
import io.ltq.api.LtqException;
import io.ltq.api.RdfTerm;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.commons.lang3.StringUtils;
import org.apache.jena.sparql.lang.sparql_11.Token;

/**
 * Replaces the variables of a valid query by terms, in its sequence of tokens. A value is never tokenized, so it cannot
 * become syntax, and the result passes the same grammar and limits as any query. See journal/parameters.md.
 *
 * <pre>
 * SELECT ?p               SELECT (term AS ?p)
 * GROUP BY ?p             GROUP BY (term), and likewise ORDER BY
 * BOUND(?p)               (true)
 * AS ?p, VALUES ?p        refused
 * ?p anywhere else        term
 * </pre>
 */
final class ParameterSubstitution {
    private static final int MAX_QUOTED_NAME_LENGTH = 100;

    private final Map<String, List<Token>> tokensByName = new HashMap<>();
    private final Set<String> usedNames = new HashSet<>();
    private final ExpansionBudget budget = new ExpansionBudget();
    private final List<Token> output = new ArrayList<>();

    /** Per open bracket, the last of SELECT, BY and VALUES directly inside it, or EOF. */
    private final Deque<Integer> clauses = new ArrayDeque<>(List.of(EOF));

    private ParameterSubstitution() {}

    /** Returns {@code tokens} with each of {@code parameters} in place of its variable, or throws {@code invalid_request}. */
    static List<Token> substituteParameters(List<Token> tokens, Map<String, RdfTerm> parameters) {
        ParameterSubstitution substitution = new ParameterSubstitution();
        parameters.forEach(
                (name, term) -> substitution.tokensByName.put(name, TermTokens.createTokens(formatField(name), term)));
        tokens.forEach(substitution::addToken);
        for (String name : parameters.keySet()) {
            if (!substitution.usedNames.contains(name)) {
                throw new LtqException(
                        ErrorCode.INVALID_REQUEST,
                        formatField(name) + " names no variable of the query; a name has no leading ? or $");
            }
        }
        return substitution.output;
    }

    private static String formatField(String name) {
        return "parameters." + StringUtils.abbreviate(name, MAX_QUOTED_NAME_LENGTH);
    }

    private void addToken(Token token) {
        List<Token> term = token.kind == VAR1 || token.kind == VAR2 ? tokensByName.get(token.image.substring(1)) : null;
        if (term != null) {
            usedNames.add(token.image.substring(1));
            replaceVariable(token, term);
            return;
        }
        output.add(token);
        trackClause(token.kind);
    }

    private void trackClause(int kind) {
        switch (kind) {
            case SELECT, BY, VALUES -> replaceClause(kind);
            // The variables of VALUES may be in parentheses, and end at its brace.
            case LPAREN -> clauses.push(clauses.element() == VALUES ? VALUES : EOF);
            case LBRACE -> {
                replaceClause(clauses.element() == VALUES ? EOF : clauses.element());
                clauses.push(EOF);
            }
            case RPAREN, RBRACE -> clauses.pop();
            default -> {}
        }
    }

    private void replaceClause(int keyword) {
        clauses.pop();
        clauses.push(keyword);
    }

    private void replaceVariable(Token variable, List<Token> term) {
        int clause = clauses.element();
        if (clause == VALUES || output.get(output.size() - 1).kind == AS) {
            throw SyntaxErrors.createRefusal(
                    ErrorCode.INVALID_REQUEST,
                    variable,
                    variable.image + " is a parameter, so " + (clause == VALUES ? "VALUES" : "AS") + " cannot bind it");
        }
        if (output.size() > 1 && output.get(output.size() - 2).kind == BOUND) {
            output.remove(output.size() - 2);
            insertToken(variable, TRUE, "true");
            return;
        }
        boolean needsParentheses = clause == SELECT || clause == BY;
        if (needsParentheses) {
            insertToken(variable, LPAREN, "(");
        }
        for (Token part : term) {
            budget.chargeTerm(variable, part.image.length());
            insertToken(variable, part.kind, part.image);
        }
        if (clause == SELECT) {
            insertToken(variable, AS, "AS");
            output.add(variable);
        }
        if (needsParentheses) {
            insertToken(variable, RPAREN, ")");
        }
    }

    private void insertToken(Token position, int kind, String image) {
        Token token = new Token(kind, image);
        token.beginLine = position.beginLine;
        token.beginColumn = position.beginColumn;
        token.endLine = position.endLine;
        token.endColumn = position.endColumn;
        output.add(token);
    }
}
