package io.ltq.engine.reachability.demand;

import io.ltq.engine.evaluation.expression.ExpressionTrees;
import io.ltq.engine.evaluation.syntax.AlgebraTranslator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.apache.jena.atlas.iterator.Iter;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.Triple;
import org.apache.jena.query.Query;
import org.apache.jena.query.SortCondition;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.algebra.Table;
import org.apache.jena.sparql.algebra.op.Op1;
import org.apache.jena.sparql.algebra.op.Op2;
import org.apache.jena.sparql.algebra.op.OpBGP;
import org.apache.jena.sparql.algebra.op.OpExtend;
import org.apache.jena.sparql.algebra.op.OpFilter;
import org.apache.jena.sparql.algebra.op.OpGraph;
import org.apache.jena.sparql.algebra.op.OpGroup;
import org.apache.jena.sparql.algebra.op.OpJoin;
import org.apache.jena.sparql.algebra.op.OpLeftJoin;
import org.apache.jena.sparql.algebra.op.OpMinus;
import org.apache.jena.sparql.algebra.op.OpModifier;
import org.apache.jena.sparql.algebra.op.OpOrder;
import org.apache.jena.sparql.algebra.op.OpPath;
import org.apache.jena.sparql.algebra.op.OpProject;
import org.apache.jena.sparql.algebra.op.OpSequence;
import org.apache.jena.sparql.algebra.op.OpSlice;
import org.apache.jena.sparql.algebra.op.OpTable;
import org.apache.jena.sparql.algebra.op.OpUnion;
import org.apache.jena.sparql.core.TriplePath;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.core.VarExprList;
import org.apache.jena.sparql.engine.binding.Binding;
import org.apache.jena.sparql.expr.E_LogicalNot;
import org.apache.jena.sparql.expr.E_NotExists;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprAggregator;
import org.apache.jena.sparql.expr.ExprFunction;
import org.apache.jena.sparql.expr.ExprFunctionOp;
import org.apache.jena.sparql.expr.ExprList;
import org.apache.jena.sparql.expr.Unstable;
import org.jspecify.annotations.Nullable;

/**
 * Finds, for each pattern of a query, the conditions that every solution using it satisfies under SPARQL's scoping.
 *
 * <p>Invariant: if a triple can affect the answer through a pattern, its solution extends to one of all conditions in
 * some conjunction of that pattern. A condition that cannot be proven necessary is left out.
 */
final class ScopeAnalysis {
    /** Where an operator stands: the names of its variables, the active graph or null, and whether a negation encloses it. */
    private record Environment(
            VariableScope scope, @Nullable Node graph, boolean isNegated) {
        Environment withSharedVariables(Collection<Var> variables) {
            return new Environment(scope.createChild(variables), graph, isNegated);
        }

        Environment negateIf(boolean condition) {
            return new Environment(scope, graph, isNegated || condition);
        }
    }

    private final ConditionTable table = new ConditionTable();
    private final VariableScope rootScope = new VariableScope();
    private final Map<Integer, Set<Conjunction>> conjunctionsByPattern = new TreeMap<>();
    private final Set<Var> seedVariables = new LinkedHashSet<>();
    private final BitSet positivePatterns = new BitSet();
    private final Set<Node> seeds;
    private boolean isDeterministic = true;

    /**
     * Analyzes {@code query}.
     *
     * @param sortKey the variable that a top-k threshold restricts, or null
     */
    ScopeAnalysis(Query query, Set<Node> seeds, @Nullable Var sortKey) {
        this.seeds = seeds;
        Op op = new AlgebraTranslator().compile(query);
        // The outermost modifiers pass no condition down, and nothing outside them could see a variable.
        while (op instanceof OpModifier modifier && !(op instanceof OpOrder)) {
            op = modifier.getSubOp();
            if (modifier instanceof OpProject) {
                break;
            }
        }
        Operand root = translateOperator(op, new Environment(rootScope, null, false));
        if (sortKey != null && isDeterministic && root.boundVariables().contains(rootScope.renameVariable(sortKey))) {
            root = root.joinWith(createFilter(new Condition.Threshold(rootScope.renameVariable(sortKey))));
        }
        root.collectConjunctions(List.of(Conjunction.EMPTY));
    }

    ConditionTable getTable() {
        return table;
    }

    /** Returns the conjunctions of each pattern and graph name, by its id. */
    Map<Integer, Set<Conjunction>> getConjunctions() {
        return conjunctionsByPattern;
    }

    /** Returns whether the pattern with {@code id} occurs only under NOT EXISTS or on the right of MINUS. */
    boolean isNegated(int id) {
        return !positivePatterns.get(id);
    }

    /** Returns the variables that VALUES binds to a seed. */
    Set<Var> getSeedVariables() {
        return seedVariables;
    }

    Var createVariable(String stem) {
        return rootScope.createVariable(stem);
    }

    private Operand translateOperator(Op op, Environment environment) {
        if (op instanceof OpBGP patterns) {
            List<Condition> conditions = new ArrayList<>();
            patterns.getPattern().forEach(triple -> addPattern(new TriplePath(triple), environment, conditions));
            return createPatterns(conditions, environment);
        }
        if (op instanceof OpPath path) {
            List<Condition> conditions = new ArrayList<>();
            addPattern(path.getTriplePath(), environment, conditions);
            return createPatterns(conditions, environment);
        }
        if (op instanceof OpSequence sequence) {
            return sequence.getElements().stream()
                    .map(element -> translateOperator(element, environment))
                    .reduce(Operand.UNIT, Operand::joinWith);
        }
        if (op instanceof Op2 binary) {
            return translateBinary(binary, environment);
        }
        if (op instanceof Op1 unary) {
            return translateUnary(unary, environment);
        }
        return op instanceof OpTable values ? translateValues(values.getTable(), environment) : Operand.UNIT;
    }

    private Operand translateBinary(Op2 op, Environment environment) {
        Operand left = translateOperator(op.getLeft(), environment);
        Operand right = translateOperator(op.getRight(), environment.negateIf(op instanceof OpMinus));
        if (op instanceof OpJoin) {
            return left.joinWith(right);
        }
        if (op instanceof OpUnion) {
            return left.unionWith(right);
        }
        if (op instanceof OpLeftJoin optional && optional.getExprs() != null) {
            right = addFilters(right.withBoundVariables(left.boundVariables()), optional.getExprs(), environment);
        }
        return left.withNested(right, table);
    }

    private Operand translateUnary(Op1 op, Environment environment) {
        if (op instanceof OpGraph graph) {
            return translateGraph(graph, environment);
        }
        if (op instanceof OpGroup group) {
            return translateGroup(group, environment);
        }
        if (op instanceof OpProject project) {
            return translateOperator(op.getSubOp(), environment.withSharedVariables(project.getVars()));
        }
        Operand input = translateOperator(op.getSubOp(), environment);
        if (op instanceof OpFilter filter) {
            return addFilters(input, filter.getExprs(), environment);
        }
        if (op instanceof OpExtend extend) {
            return addExpressions(input, extend.getVarExprList().getExprs().values(), environment);
        }
        if (op instanceof OpOrder order) {
            List<Expr> keys = order.getConditions().stream()
                    .map(SortCondition::getExpression)
                    .toList();
            return addExpressions(input, keys, environment);
        }
        if (op instanceof OpSlice) {
            // Which rows a slice keeps may depend on their arrival order.
            isDeterministic = false;
            return input.withoutSurroundings();
        }
        return input;
    }

    private Operand translateGraph(OpGraph op, Environment environment) {
        Node name = environment.scope().renameNode(op.getNode());
        Operand input =
                translateOperator(op.getSubOp(), new Environment(environment.scope(), name, environment.isNegated()));
        IntPredicate needsTriple =
                id -> table.getCondition(id) instanceof Condition.Pattern pattern && name.equals(pattern.graph());
        boolean matchesEmptyGraph =
                input.alternatives().stream().anyMatch(ids -> ids.stream().noneMatch(needsTriple));
        return input.joinWith(createPatterns(List.of(new Condition.GraphName(name, matchesEmptyGraph)), environment));
    }

    /** Only the grouping keys are visible outside, and a condition on those keeps or drops whole groups. */
    private Operand translateGroup(OpGroup op, Environment environment) {
        VarExprList keys = op.getGroupVars();
        Environment inner = environment.withSharedVariables(
                keys.getVars().stream().filter(key -> !keys.hasExpr(key)).toList());
        List<Expr> expressions = new ArrayList<>(keys.getExprs().values());
        for (ExprAggregator aggregate : op.getAggregators()) {
            ExprList arguments = aggregate.getAggregator().getExprList();
            expressions.addAll(arguments == null ? List.of() : arguments.getList());
        }
        Operand groups = addExpressions(translateOperator(op.getSubOp(), inner), expressions, inner);
        return keys.isEmpty() ? groups.withoutConditions() : groups;
    }

    private Operand translateValues(Table values, Environment environment) {
        List<Binding> rows = Iter.toList(values.rows());
        for (Var column : values.getVars()) {
            if (rows.stream().anyMatch(row -> seeds.contains(row.get(column)))) {
                seedVariables.add(environment.scope().renameVariable(column));
            }
        }
        List<Var> columns = values.getVars().stream()
                .filter(column -> rows.stream().allMatch(row -> row.contains(column)))
                .toList();
        if (columns.isEmpty()) {
            return Operand.UNIT;
        }
        Condition condition = new Condition.Values(
                columns.stream().map(environment.scope()::renameVariable).toList(),
                rows.stream()
                        .map(row -> columns.stream().map(row::get).toList())
                        .toList());
        return createFilter(condition).withBoundVariables(condition.listVariables());
    }

    /** A filter that reads a variable which {@code input} may leave unbound is no condition: it may test for just that. */
    private Operand addFilters(Operand input, ExprList filters, Environment environment) {
        Operand result = input;
        for (Expr filter : ExprList.splitConjunction(filters)) {
            if (ExpressionTrees.isPure(filter)) {
                Expr renamed = environment.scope().renameExpression(filter);
                if (input.boundVariables().containsAll(renamed.getVarsMentioned())) {
                    result = result.joinWith(createFilter(new Condition.Filter(renamed)));
                }
            }
        }
        return addExpressions(result, filters.getList(), environment);
    }

    /** Adds the pattern of each EXISTS in {@code expressions}, which are evaluated on the solutions of {@code input}. */
    private Operand addExpressions(Operand input, Collection<Expr> expressions, Environment environment) {
        Operand result = input;
        for (Expr expression : expressions) {
            isDeterministic &= !(expression instanceof Unstable);
            if (expression instanceof ExprFunctionOp exists) {
                result = result.withNested(
                        translateExists(
                                exists, input.boundVariables(), environment.negateIf(exists instanceof E_NotExists)),
                        table);
            } else if (expression instanceof ExprFunction call) {
                result = addExpressions(result, call.getArgs(), environment.negateIf(call instanceof E_LogicalNot));
            }
        }
        return result;
    }

    private Operand translateExists(ExprFunctionOp exists, Set<Var> outerVariables, Environment environment) {
        Op op = new AlgebraTranslator().compile(exists.getElement());
        if (op instanceof OpFilter filter) {
            Operand input = translateOperator(filter.getSubOp(), environment);
            return addFilters(input.withBoundVariables(outerVariables), filter.getExprs(), environment);
        }
        return translateOperator(op, environment);
    }

    private void addPattern(TriplePath pattern, Environment environment, List<Condition> conditions) {
        VariableScope scope = environment.scope();
        Node subject = scope.renameNode(pattern.getSubject());
        Node object = scope.renameNode(pattern.getObject());
        List<TriplePath> steps = pattern.isTriple()
                ? List.of(new TriplePath(Triple.create(subject, scope.renameNode(pattern.getPredicate()), object)))
                : PathShapes.splitPath(subject, pattern.getPath(), object, () -> createVariable("node"));
        steps.forEach(step -> conditions.add(new Condition.Pattern(step, environment.graph())));
    }

    /** Returns the operand of conditions to which chains continue. */
    private Operand createPatterns(List<Condition> conditions, Environment environment) {
        BitSet ids = new BitSet();
        conditions.forEach(condition -> ids.set(table.internCondition(condition)));
        if (!environment.isNegated()) {
            positivePatterns.or(ids);
        }
        Set<Var> variables = table.collectVariables(ids);
        return new Operand(
                List.of(ids),
                variables,
                variables,
                surroundings -> ids.stream().forEach(id -> {
                    Set<Conjunction> conjunctions =
                            conjunctionsByPattern.computeIfAbsent(id, unused -> new LinkedHashSet<>());
                    surroundings.forEach(conjunction -> conjunctions.add(conjunction.withLocal(ids)));
                }));
    }

    /** Returns the operand of a condition that needs no document. */
    private Operand createFilter(Condition condition) {
        BitSet ids = new BitSet();
        ids.set(table.internCondition(condition));
        return new Operand(List.of(ids), Set.of(), condition.listVariables(), Operand.UNIT.collector());
    }
}
