package io.ltq.bench.oracle;

import io.ltq.api.RdfTerm;
import java.util.HashMap;
import java.util.Map;
import org.apache.jena.graph.Node;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.syntax.syntaxtransform.QueryTransformOps;
import org.apache.jena.sys.JenaSystem;
import org.jspecify.annotations.Nullable;

/** Applies a request's {@code parameters} to Jena's syntax tree of its query. */
public final class QueryParameters {
    static {
        // Every verification starts here. Jena's class initializers can deadlock when several threads trigger them.
        JenaSystem.init();
    }

    private QueryParameters() {}

    /** Parses {@code sparql} as SPARQL 1.1, and replaces each parameter's variable everywhere by its term. */
    public static Query parseQuery(String sparql, @Nullable Map<String, RdfTerm> parameters) {
        Query query = ScopingParser.parseQuery(sparql);
        if (parameters == null || parameters.isEmpty()) {
            return query;
        }
        Map<Var, Node> terms = new HashMap<>();
        parameters.forEach((name, term) -> terms.put(Var.alloc(name), RowComparison.convertTerm(term)));
        return QueryTransformOps.replaceVars(query, terms);
    }
}
