package io.ltq.server.sparql;

import io.ltq.api.RdfTerm;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Replaces the terms of a row before it is written. */
final class RowEscaping {
    private RowEscaping() {}

    /** Cells that share a term also share its escaped copy, since a blocked writer holds its whole row. */
    static Map<String, RdfTerm> escapeTerms(Map<String, RdfTerm> row, UnaryOperator<RdfTerm> escaper) {
        IdentityHashMap<RdfTerm, RdfTerm> escapedTerms = new IdentityHashMap<>(row.size());
        Map<String, RdfTerm> escapedRow = new HashMap<>(row);
        escapedRow.replaceAll((variable, term) -> escapedTerms.computeIfAbsent(term, escaper));
        return escapedRow;
    }
}
