package io.ltq.engine.reachability.demand;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.ltq.engine.evaluation.QueryPlan;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.apache.jena.graph.Node;
import org.apache.jena.graph.NodeFactory;
import org.apache.jena.graph.Triple;
import org.apache.jena.sparql.core.TriplePath;

/**
 * Compiles the link plans of one query. Their text has placeholders for the constant subjects and objects of triple
 * patterns, so the users of an application share one plan. Not thread-safe.
 *
 * <p>Invariant: a shared plan has no term but predicates, so the time to compile reveals no other term of an earlier query.
 */
final class LinkPlanCompiler {
    private static final int MAX_CACHED_CHARACTERS = 250_000;

    /** Random per process and never published, so no query contains it. */
    private static final String PLACEHOLDER_PREFIX = "urn:uuid:" + UUID.randomUUID() + "#";

    private static final LoadingCache<String, QueryPlan> SHARED_PLANS = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(MAX_CACHED_CHARACTERS)
            .weigher((String text, QueryPlan plan) -> text.length())
            .build(QueryPlan::compileAuxiliary);

    private final Map<Node, Node> placeholdersByTerm = new HashMap<>();
    private final Map<Node, Node> termsByPlaceholder = new HashMap<>();
    private boolean isShareable = true;

    /** Returns {@code condition} as it is written in the text of a plan. Every condition in that text must pass here. */
    Condition insertPlaceholders(Condition condition) {
        if (condition instanceof Condition.Pattern pattern && pattern.triple().isTriple()) {
            Triple triple = Triple.create(
                    replaceConstant(pattern.getSubject()),
                    pattern.triple().getPredicate(),
                    replaceConstant(pattern.getObject()));
            return new Condition.Pattern(new TriplePath(triple), pattern.graph());
        }
        isShareable &= condition instanceof Condition.Pattern path
                && path.getSubject().isVariable()
                && path.getObject().isVariable();
        return condition;
    }

    QueryPlan compilePlan(String text) {
        QueryPlan plan = isShareable ? SHARED_PLANS.get(text) : QueryPlan.compileAuxiliary(text);
        return plan.bindPlaceholders(termsByPlaceholder);
    }

    private Node replaceConstant(Node node) {
        if (node.isVariable()) {
            return node;
        }
        Node placeholder = placeholdersByTerm.computeIfAbsent(
                node, unused -> NodeFactory.createURI(PLACEHOLDER_PREFIX + termsByPlaceholder.size()));
        termsByPlaceholder.put(placeholder, node);
        return placeholder;
    }
}
