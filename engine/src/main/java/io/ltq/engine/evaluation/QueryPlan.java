package io.ltq.engine.evaluation;

import io.ltq.api.LtqException;
import io.ltq.api.QueryForm;
import io.ltq.api.RdfTerm;
import io.ltq.engine.evaluation.modifier.SortNode;
import io.ltq.engine.evaluation.plan.OperatorContext;
import io.ltq.engine.evaluation.plan.ProbeOrder;
import io.ltq.engine.evaluation.planner.QueryPlanner;
import io.ltq.engine.evaluation.planner.ResultPlan;
import io.ltq.engine.evaluation.syntax.Placeholders;
import io.ltq.engine.evaluation.syntax.QueryParser;
import io.ltq.engine.rdf.TermDictionary;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.apache.jena.query.Query;

/** A parsed and planned SPARQL 1.1 query. It is immutable, and any thread may create evaluators from it. */
public final class QueryPlan {
    private static final List<String> TRIPLE_VARIABLES = List.of("subject", "predicate", "object");

    private final Query syntax;
    private final ResultPlan results;
    private final int slotCount;
    private final boolean isAuxiliary;
    private final Placeholders placeholders;

    QueryPlan(Query syntax) {
        this(syntax, false);
    }

    private QueryPlan(Query syntax, boolean isAuxiliary) {
        QueryPlanner planner = new QueryPlanner(syntax, isAuxiliary);
        this.isAuxiliary = isAuxiliary;
        this.syntax = syntax;
        this.results = planner.planQuery();
        this.slotCount = planner.getSlotCount();
        this.placeholders = Placeholders.NONE;
    }

    private QueryPlan(QueryPlan template, Placeholders placeholders) {
        this.isAuxiliary = template.isAuxiliary;
        this.syntax = template.syntax;
        this.results = template.results;
        this.slotCount = template.slotCount;
        this.placeholders = placeholders;
    }

    /**
     * Compiles untrusted query text.
     *
     * @throws LtqException with {@code invalid_query}, {@code unsupported_query} or {@code request_too_large}
     */
    public static QueryPlan compile(String sparql) throws LtqException {
        return compile(sparql, Map.of());
    }

    /** Compiles {@code sparql} with the terms of {@code parameters} in place of the variables of those names. */
    public static QueryPlan compile(String sparql, Map<String, RdfTerm> parameters) throws LtqException {
        return new QueryPlan(QueryParser.parseQuery(sparql, parameters));
    }

    /**
     * Compiles a query that steers traversal. Its evaluator must run only between whole documents. It declines no preview, and
     * reports neither supporting documents nor unmatched patterns exactly.
     *
     * @throws LtqException as {@link #compile} does
     */
    public static QueryPlan compileAuxiliary(String sparql) throws LtqException {
        return new QueryPlan(QueryParser.parseQuery(sparql), true);
    }

    /** Returns a plan whose evaluators bind {@code values}. Its syntax tree and its description keep the placeholders. */
    public QueryPlan bindPlaceholders(Placeholders values) {
        return new QueryPlan(this, values);
    }

    /** Returns the syntax tree, which must not be modified. */
    public Query getSyntax() {
        return syntax;
    }

    public QueryForm getForm() {
        return QueryForm.valueOf(syntax.queryType().name());
    }

    /** Returns the names of the result variables, in the order of a row's terms. */
    public List<String> getVariables() {
        return switch (getForm()) {
            case SELECT -> List.copyOf(syntax.getResultVars());
            case ASK -> List.of();
            case CONSTRUCT, DESCRIBE -> TRIPLE_VARIABLES;
        };
    }

    /** Returns whether no row waits for the end of the traversal, in which case there are no previews. */
    public boolean streamsAllRows() {
        return results.streamsAllRows();
    }

    /** Describes the operator tree, one operator per line, with whether each streams or waits. */
    public String describeOperators() {
        String ranks = results.rankKeys().isEmpty() ? "" : ", ranked by ORDER BY";
        String limit = results.rowLimit() == SortNode.NO_LIMIT ? "" : ", limit " + results.rowLimit();
        return getForm().name().toLowerCase(Locale.ROOT) + ranks + limit + "\n"
                + results.root().describeTree().indent(2);
    }

    /** Starts an evaluation in which NOW() is {@code nowEpochMillis}. */
    public Evaluator createEvaluator(TermDictionary dictionary, long nowEpochMillis, RowSink sink) {
        return createEvaluator(dictionary, nowEpochMillis, sink, ProbeOrder.ADAPTIVE);
    }

    Evaluator createEvaluator(TermDictionary dictionary, long nowEpochMillis, RowSink sink, ProbeOrder probeOrder) {
        OperatorContext context = new OperatorContext(dictionary, nowEpochMillis, slotCount, probeOrder);
        context.getDataset().setPlaceholders(placeholders);
        return new IncrementalEvaluator(results, context, syntax.getPrefixMapping(), sink, isAuxiliary);
    }
}
