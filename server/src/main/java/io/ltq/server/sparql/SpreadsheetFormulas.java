package io.ltq.server.sparql;

import io.ltq.api.RdfTerm;
import java.util.Map;
import java.util.regex.Pattern;

/** Keeps text from pods from being evaluated when a spreadsheet opens a CSV or TSV result. */
public final class SpreadsheetFormulas {
    /** Matches the start of a formula, also in full-width characters. A signed number is not a formula. */
    private static final Pattern FORMULA_START =
            Pattern.compile("(?![+-][\\d.]+([eE][+-]?\\d+)?\\z)\\s*[-=+@\\uFF0D\\uFF1D\\uFF0B\\uFF20]");

    private SpreadsheetFormulas() {}

    /** Returns {@code row} for CSV, with an apostrophe before each value that is a formula. */
    public static Map<String, RdfTerm> escapeRow(Map<String, RdfTerm> row) {
        return RowEscaping.escapeTerms(
                row, term -> isFormula(term.value()) ? RdfTerm.ofLiteral("'" + term.value(), null, null) : term);
    }

    static boolean isFormula(String cell) {
        return FORMULA_START.matcher(cell).lookingAt();
    }
}
