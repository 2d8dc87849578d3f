package io.ltq.bench.oracle;

import java.io.StringReader;
import org.apache.jena.irix.IRIs;
import org.apache.jena.query.Query;
import org.apache.jena.query.QueryException;
import org.apache.jena.query.QueryFactory;
import org.apache.jena.query.Syntax;
import org.apache.jena.sparql.lang.sparql_11.ParseException;
import org.apache.jena.sparql.lang.sparql_11.SPARQLParser11;

/** Jena's parser, except that a {@code SELECT *} subquery lists its variables. ARQ would give it no scope otherwise. */
final class ScopingParser extends SPARQLParser11 {
    private ScopingParser(String sparql) {
        super(new StringReader(sparql));
    }

    /** Throws {@link QueryException} unless {@code sparql} is a SPARQL 1.1 query. */
    static Query parseQuery(String sparql) {
        Query validated = QueryFactory.create(sparql, Syntax.syntaxSPARQL_11);
        Query query = new Query();
        query.setSyntax(validated.getSyntax());
        query.setBase(IRIs.getSystemBase());
        ScopingParser parser = new ScopingParser(sparql);
        parser.setQuery(query);
        try {
            parser.QueryUnit();
        } catch (ParseException exception) {
            throw new QueryException(exception);
        }
        query.resetResultVars();
        return query;
    }

    @Override
    protected Query endSubSelect(int line, int column) {
        Query subquery = super.endSubSelect(line, column);
        subquery.setQueryResultStar(subquery.getProjectVars().isEmpty());
        return subquery;
    }
}
