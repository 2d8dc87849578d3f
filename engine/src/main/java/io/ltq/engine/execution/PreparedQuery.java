package io.ltq.engine.execution;

import io.ltq.api.QueryForm;
import io.ltq.api.QueryRequest;
import io.ltq.api.Reachability;
import io.ltq.engine.evaluation.QueryPlan;
import io.ltq.engine.evaluation.syntax.Placeholders;
import io.ltq.engine.reachability.CompiledRule;
import io.ltq.engine.reachability.PathAutomaton;
import io.ltq.engine.reachability.RuleCompiler;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A validated request with its compiled plan and rule. Immutable; it may be started any number of times. */
public final class PreparedQuery {
    /** The syntax tree and plan of the densest text, a VALUES block of digits, take this much. */
    private static final long BYTES_PER_CHARACTER = 100;

    private final QueryRequest request;
    private final QueryPlan plan;
    private final CompiledRule rule;
    private final String description;

    PreparedQuery(QueryRequest request) {
        this.request = request;
        plan = QueryPlan.compile(request.query(), Objects.requireNonNullElse(request.parameters(), Map.of()));
        rule = RuleCompiler.compileRule(request, plan.getSyntax());
        description = rule.describeRule() + "\nOperators:\n"
                + plan.describeOperators().indent(2);
    }

    private PreparedQuery(PreparedQuery shape, QueryRequest request, Placeholders placeholders) {
        this.request = request;
        plan = shape.plan.bindPlaceholders(placeholders);
        rule = shape.rule.bindPlaceholders(placeholders);
        description = placeholders.bindText(shape.description);
    }

    /** Returns the query of {@code instance}, whose shape this one was compiled from. */
    PreparedQuery bindPlaceholders(QueryRequest instance, Placeholders placeholders) {
        return new PreparedQuery(this, instance, placeholders);
    }

    public QueryRequest getRequest() {
        return request;
    }

    public QueryForm getForm() {
        return plan.getForm();
    }

    public List<String> getVariables() {
        return plan.getVariables();
    }

    public boolean isOrdered() {
        return plan.getSyntax().hasOrderBy();
    }

    /** Returns the seeds in effect, which may be the default ones. */
    public List<String> getSeeds() {
        return rule.seeds();
    }

    /** Returns the rule in effect, which may be the default one. */
    public Reachability getReachability() {
        return rule.reachability();
    }

    /** Returns how many links in sequence the rule names, at most {@code maxDepth}. A rule that tests each triple alone names one. */
    public int computeLinkDepth(int maxDepth) {
        return rule.links() instanceof PathAutomaton automaton ? automaton.computeDepth(maxDepth) : 1;
    }

    /** Describes the compiled rule, and which operators stream or wait. */
    public String describePlan() {
        return description;
    }

    /** Estimates the heap of the syntax tree, the plan and the rule. */
    long estimateRetainedBytes() {
        return BYTES_PER_CHARACTER * request.query().length();
    }

    QueryPlan getPlan() {
        return plan;
    }

    CompiledRule getRule() {
        return rule;
    }
}
