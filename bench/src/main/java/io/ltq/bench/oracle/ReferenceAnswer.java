package io.ltq.bench.oracle;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.jena.graph.Graph;
import org.apache.jena.graph.Node;
import org.apache.jena.query.ARQ;
import org.apache.jena.query.Query;
import org.apache.jena.query.SortCondition;
import org.apache.jena.sparql.ARQConstants;
import org.apache.jena.sparql.algebra.optimize.Optimize;
import org.apache.jena.sparql.algebra.optimize.RewriteFactory;
import org.apache.jena.sparql.core.DatasetGraph;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.engine.binding.BindingComparator;
import org.apache.jena.sparql.engine.main.OpExecutorFactory;
import org.apache.jena.sparql.exec.QueryExec;
import org.apache.jena.sparql.exec.QueryExecBuilder;
import org.apache.jena.sparql.expr.NodeValue;
import org.jspecify.annotations.Nullable;

/**
 * Jena ARQ's answer to a query, in a form that admits every valid order and every valid choice under LIMIT.
 *
 * @param tieGroups all rows before OFFSET and LIMIT, in order, grouped by equal sort keys; one group without ORDER BY
 * @param concatenations the operands of each GROUP_CONCAT, whose canonical terms are in the rows
 */
public record ReferenceAnswer(
        List<List<Map<String, Node>>> tieGroups, long offset, long limit, Set<Concatenation> concatenations) {
    private record SortedRow(Map<String, Node> row, List<@Nullable NodeValue> sortKey) {}

    /** Evaluates {@code query} without network access or property functions. REDUCED is treated as DISTINCT. */
    public static ReferenceAnswer evaluateQuery(Query query, DatasetGraph dataset) {
        Set<Concatenation> concatenations = new HashSet<>();
        QueryExecBuilder executor = createExecutor(dataset, concatenations);
        if (query.isSelectType()) {
            return new ReferenceAnswer(
                    selectTieGroups(query, executor),
                    query.hasOffset() ? query.getOffset() : 0,
                    query.hasLimit() ? query.getLimit() : Long.MAX_VALUE,
                    concatenations);
        }
        try (QueryExec execution = executor.query(query).build()) {
            List<Map<String, Node>> rows = switch (query.queryType()) {
                case ASK -> execution.ask() ? List.of(Map.of()) : List.of();
                case DESCRIBE -> convertTriples(execution.describe());
                default -> convertTriples(execution.construct());
            };
            return new ReferenceAnswer(List.of(rows), 0, Long.MAX_VALUE, concatenations);
        }
    }

    public long countRows() {
        return Math.min(
                limit, Math.max(0, tieGroups.stream().mapToLong(List::size).sum() - offset));
    }

    private static List<List<Map<String, Node>>> selectTieGroups(Query query, QueryExecBuilder executor) {
        List<SortCondition> conditions = query.hasOrderBy() ? query.getOrderBy() : List.of();
        Comparator<SortedRow> order = (left, right) -> compareSortKeys(conditions, left, right);
        List<SortedRow> rows = selectRowsWithSortKeys(query, executor);
        rows.sort(order);
        boolean keepsDuplicates = !query.isDistinct() && !query.isReduced();
        Set<Map<String, Node>> seenRows = new HashSet<>();
        List<List<Map<String, Node>>> groups = new ArrayList<>();
        SortedRow previous = null;
        for (SortedRow current : rows) {
            if (keepsDuplicates || seenRows.add(current.row())) {
                if (previous == null || order.compare(previous, current) != 0) {
                    groups.add(new ArrayList<>());
                }
                groups.get(groups.size() - 1).add(current.row());
                previous = current;
            }
        }
        return groups;
    }

    /** Evaluates the query without DISTINCT, OFFSET and LIMIT, with its sort expressions added to the projection. */
    private static List<SortedRow> selectRowsWithSortKeys(Query query, QueryExecBuilder executor) {
        List<Var> variables = query.getProjectVars();
        Query unsliced = query.cloneQuery();
        unsliced.setLimit(Query.NOLIMIT);
        unsliced.setOffset(Query.NOLIMIT);
        unsliced.setDistinct(false);
        unsliced.setReduced(false);
        List<Var> keyVariables = new ArrayList<>();
        if (unsliced.hasOrderBy()) {
            unsliced.setQueryResultStar(false);
            variables.stream()
                    .filter(variable -> !unsliced.getProject().contains(variable))
                    .forEach(unsliced::addResultVar);
            for (SortCondition condition : unsliced.getOrderBy()) {
                Var keyVariable = Var.alloc("sort-key-" + keyVariables.size());
                keyVariables.add(keyVariable);
                unsliced.addResultVar(keyVariable, condition.getExpression());
            }
            unsliced.getOrderBy().clear();
        }
        List<SortedRow> rows = new ArrayList<>();
        try (QueryExec execution = executor.query(unsliced).build()) {
            execution.select().forEachRemaining(binding -> rows.add(convertBinding(binding, variables, keyVariables)));
        }
        return rows;
    }

    private static SortedRow convertBinding(Binding binding, List<Var> variables, List<Var> keyVariables) {
        Map<String, Node> row = new HashMap<>();
        variables.stream()
                .filter(binding::contains)
                .forEach(variable -> row.put(variable.getName(), binding.get(variable)));
        List<@Nullable NodeValue> sortKey = new ArrayList<>();
        for (Var variable : keyVariables) {
            sortKey.add(binding.contains(variable) ? NodeValue.makeNode(binding.get(variable)) : null);
        }
        return new SortedRow(row, sortKey);
    }

    private static int compareSortKeys(List<SortCondition> conditions, SortedRow left, SortedRow right) {
        for (int index = 0; index < conditions.size(); index++) {
            NodeValue leftValue = left.sortKey().get(index);
            NodeValue rightValue = right.sortKey().get(index);
            if (leftValue != null && rightValue != null && leftValue.isBlank() && rightValue.isBlank()) {
                return 0; // SPARQL leaves the order of blank nodes open, so later keys decide nothing.
            }
            int comparison = leftValue == null || rightValue == null
                    ? BindingComparator.compareNodesRaw(leftValue, rightValue)
                    : ArqCorrections.compareSortKeys(leftValue, rightValue);
            if (comparison != 0) {
                return conditions.get(index).getDirection() == Query.ORDER_DESCENDING ? -comparison : comparison;
            }
        }
        return 0;
    }

    private static List<Map<String, Node>> convertTriples(Graph graph) {
        return graph.stream()
                .map(triple -> Map.of(
                        "subject",
                        triple.getSubject(),
                        "predicate",
                        triple.getPredicate(),
                        "object",
                        triple.getObject()))
                .toList();
    }

    static QueryExecBuilder createExecutor(DatasetGraph dataset, Set<Concatenation> concatenations) {
        OpExecutorFactory recorders = context -> new ConcatenationRecorder(context, concatenations);
        RewriteFactory optimizers = context -> algebra ->
                Optimize.stdOptimizationFactory.create(context).rewrite(ArqCorrections.correctExpressions(algebra));
        return QueryExec.dataset(dataset)
                .set(ARQ.enablePropertyFunctions, false)
                .set(ARQ.propertyFunctions, false)
                .set(ARQ.httpServiceAllowed, false)
                .set(ARQConstants.sysOptimizerFactory, optimizers)
                .set(ARQConstants.sysOpExecutorFactory, recorders);
    }
}
