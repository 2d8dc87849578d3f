package io.ltq.engine.evaluation.syntax;

import org.apache.commons.lang3.StringUtils;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Var;

/** Names for the variables that a subquery does not project, which differ from all others in the query. */
public final class LocalVariables {
    /** No variable of a query's text has this character. */
    private static final char SEPARATOR = '/';

    private LocalVariables() {}

    /** Returns the local name of {@code term} in the subquery {@code subqueryIndex}, or {@code term} if it is no variable. */
    public static Node toLocalTerm(Node term, int subqueryIndex) {
        return term.isVariable() ? Var.alloc(term.getName() + SEPARATOR + subqueryIndex) : term;
    }

    /** Returns {@code term} as the query's text has it. */
    public static Node toWrittenTerm(Node term) {
        return term.isVariable() ? Var.alloc(StringUtils.substringBefore(term.getName(), SEPARATOR)) : term;
    }
}
