package io.ltq.engine.evaluation.planner;

import io.ltq.engine.evaluation.dataset.TriplePattern;
import io.ltq.engine.evaluation.join.ClosureNode;
import io.ltq.engine.evaluation.join.UnionNode;
import io.ltq.engine.evaluation.modifier.DistinctNode;
import io.ltq.engine.evaluation.modifier.TemplateNode;
import io.ltq.engine.evaluation.plan.PlanNode;
import io.ltq.engine.evaluation.scan.ValuesNode;
import io.ltq.engine.evaluation.syntax.AlgebraTranslator;
import java.util.List;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.query.Query;
import org.apache.jena.sparql.algebra.Op;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.E_IsBlank;
import org.apache.jena.sparql.expr.E_IsIRI;
import org.apache.jena.sparql.expr.E_IsLiteral;
import org.apache.jena.sparql.expr.E_LogicalAnd;
import org.apache.jena.sparql.expr.E_LogicalNot;
import org.apache.jena.sparql.expr.Expr;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.graph.NodeTransformLib;

/** Plans one query of any of the four forms. */
public final class QueryPlanner {
    private final Query query;
    private final PlanningContext context;
    private final PatternPlanner patterns;
    private final Scope scope;

    /** With {@code isAuxiliary}, the plan may assume that a document has all of its triples or none, and omit supports. */
    public QueryPlanner(Query query, boolean isAuxiliary) {
        this.query = query;
        this.context = new PlanningContext(query, isAuxiliary);
        this.patterns = new PatternPlanner(context);
        this.scope = Scope.ofGraph(context.getDefaultGraph());
    }

    /**
     * Returns the plan.
     *
     * @throws LtqException if the query uses an unsupported feature or its plan is too large
     */
    public ResultPlan planQuery() {
        Op op = new AlgebraTranslator().compile(query);
        if (query.isSelectType()) {
            return new SelectPlanner(patterns, op, scope).planResults(context.listSlots(query.getProjectVars()));
        }
        PlanNode solutions = patterns.planPattern(op, scope);
        if (query.isAskType()) {
            return new ResultPlan(solutions, new int[0], List.of(), 1);
        }
        List<Var> triple = List.of(context.createVariable(), context.createVariable(), context.createVariable());
        PlanNode triples = query.isConstructType() ? planConstruct(solutions, triple) : planDescribe(solutions, triple);
        return ResultPlan.ofSequence(new DistinctNode(triples, context.getSlots(triple)), context.listSlots(triple));
    }

    /** Returns the length of the planned query's rows. */
    public int getSlotCount() {
        return context.getSlotCount();
    }

    private PlanNode planConstruct(PlanNode solutions, List<Var> triple) {
        List<List<Node>> template = query.getConstructTemplate().getTriples().stream()
                .map(pattern -> NodeTransformLib.transform(QueryPlanner::toTemplateNode, pattern))
                .map(TriplePattern::listNodes)
                .toList();
        Expr isValidTriple = new E_LogicalAnd(
                new E_LogicalNot(new E_IsLiteral(new ExprVar(triple.get(0)))), new E_IsIRI(new ExprVar(triple.get(1))));
        return new TemplateNode(solutions, template, context::getSlot, context.listSlots(triple))
                .addFilter(context.compileExpression(isValidTriple));
    }

    /** The template of CONSTRUCT WHERE is the pattern, in which Jena has replaced each blank node by a variable. */
    private static Node toTemplateNode(Node node) {
        return Var.isBlankNodeVar(node) ? NodeFactory.createBlankNode(node.getName()) : node;
    }

    /** Plans the concise bounded description: the triples of each resource and of the blank nodes it leads to. */
    private PlanNode planDescribe(PlanNode solutions, List<Var> triple) {
        int resourceSlot = context.createSlot();
        List<List<Node>> variables =
                query.getProjectVars().stream().map(List::<Node>of).toList();
        PlanNode resources = new UnionNode(
                ValuesNode.ofColumn(resourceSlot, query.getResultURIs()),
                new TemplateNode(solutions, variables, context::getSlot, new int[] {resourceSlot}));
        PlanNode triples =
                context.createPattern(Triple.create(triple.get(0), triple.get(1), triple.get(2)), scope.graph(), null);
        int subjectSlot = context.getSlot(triple.get(0));
        ClosureNode.Edges edgesToBlankNodes = new ClosureNode.Edges(
                triples.addFilter(context.compileExpression(new E_IsBlank(new ExprVar(triple.get(2))))),
                new ClosureNode.Endpoints(subjectSlot, context.getSlot(triple.get(2))),
                scope.graph());
        PlanNode subjects = new ClosureNode(
                ClosureNode.Repetition.ZERO_OR_MORE,
                edgesToBlankNodes,
                resources,
                new ClosureNode.Endpoints(resourceSlot, subjectSlot));
        return JoinBuilder.joinPlans(List.of(subjects, triples));
    }
}
