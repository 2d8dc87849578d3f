package io.ltq.engine.evaluation.syntax;

import io.ltq.api.ErrorCode;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.lang.sparql_11.Token;
import org.apache.jena.sparql.path.P_NegPropSet;
import org.apache.jena.sparql.path.P_Path0;
import org.apache.jena.sparql.path.P_Path1;
import org.apache.jena.sparql.path.P_Path2;
import org.apache.jena.sparql.path.Path;

/**
 * Bounds the size that a query has with its abbreviations written out. Prefixes, BASE, parameters, paths and the
 * separators {@code ;} and {@code ,} all repeat a term at the cost of a few characters, and every later stage spends
 * time or memory on each repetition. The parser charges as it goes, so a refusal costs no more than the limit.
 */
final class ExpansionBudget {
    private static final int MAX_CHARACTERS = 2 << 20;

    private long termCharacters;
    private long patternCharacters;

    /** Charges for an expanded IRI or a parameter's value at {@code position}. */
    void chargeTerm(Token position, int length) {
        termCharacters += length;
        checkLimit(position, termCharacters, "IRIs and parameters", "PREFIX and BASE applied");
    }

    /** Charges for a triple pattern. Each step of a path becomes a pattern that may have both ends. */
    void chargePattern(Token position, Node subject, Path path, Node object) {
        patternCharacters += measurePath(path, measureTerm(subject) + measureTerm(object));
        checkLimit(position, patternCharacters, "triple patterns", "every subject, predicate and object written out");
    }

    private static long measurePath(Path path, long endsLength) {
        if (path instanceof P_Path0 link) {
            return endsLength + measureTerm(link.getNode());
        }
        if (path instanceof P_Path1 unary) {
            return measurePath(unary.getSubPath(), endsLength);
        }
        if (path instanceof P_Path2 binary) {
            return measurePath(binary.getLeft(), endsLength) + measurePath(binary.getRight(), endsLength);
        }
        return endsLength
                + ((P_NegPropSet) path)
                        .getNodes().stream()
                                .mapToLong(link -> measurePath(link, 0))
                                .sum();
    }

    private static long measureTerm(Node term) {
        if (term.isLiteral()) {
            return (long) term.getLiteralLexicalForm().length()
                    + term.getLiteralLanguage().length()
                    + term.getLiteralDatatypeURI().length();
        }
        return term.isURI() ? term.getURI().length() : term.toString().length();
    }

    private static void checkLimit(Token position, long characterCount, String parts, String condition) {
        if (characterCount > MAX_CHARACTERS) {
            throw SyntaxErrors.createRefusal(
                    ErrorCode.REQUEST_TOO_LARGE,
                    position,
                    "the " + parts + " have more than " + MAX_CHARACTERS + " characters in all, with " + condition);
        }
    }
}
