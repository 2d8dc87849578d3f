package io.ltq.engine.reachability.demand;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.jena.query.Query;
import org.apache.jena.query.SortCondition;
import org.apache.jena.sparql.core.Var;
import org.apache.jena.sparql.expr.ExprVar;
import org.apache.jena.sparql.syntax.Element;
import org.apache.jena.sparql.syntax.ElementData;
import org.apache.jena.sparql.syntax.ElementFilter;
import org.apache.jena.sparql.syntax.ElementGroup;
import org.apache.jena.sparql.syntax.ElementOptional;
import org.apache.jena.sparql.syntax.ElementPathBlock;
import org.apache.jena.sparql.syntax.PatternVars;
import org.jspecify.annotations.Nullable;

/**
 * The query for the first sort keys of the first OFFSET + LIMIT rows, which are the <em>leaders</em>. The last of these
 * keys is the threshold.
 *
 * @param key the first sort key, as the query names it
 */
record LeaderQuery(Query query, Var key, boolean isDescending, int rowCount) {
    private static final int MAX_ROW_COUNT = 10_000;

    /** Returns null unless {@code query} has a LIMIT and sorts first by a variable whose threshold SPARQL can express. */
    static @Nullable LeaderQuery findLeaderQuery(Query query) {
        if (!query.hasOrderBy() || !query.hasLimit() || query.hasDatasetDescription() || query.isReduced()) {
            return null;
        }
        long offset = Math.max(0, query.getOffset());
        SortCondition condition = query.getOrderBy().get(0);
        if (!(condition.getExpression() instanceof ExprVar key)
                || query.getLimit() == 0
                || query.getLimit() > MAX_ROW_COUNT - offset
                || (query.isDistinct() && !query.getProjectVars().contains(key.asVar()))) {
            return null;
        }
        boolean isDescending = condition.getDirection() == Query.ORDER_DESCENDING;
        return new LeaderQuery(query, key.asVar(), isDescending, (int) (offset + query.getLimit()));
    }

    /** Returns the query without its prologue, OFFSET, LIMIT and trailing VALUES, and without what cannot move a key. */
    String formatHead(SparqlWriter writer) {
        StringBuilder text = new StringBuilder(query.isDistinct() ? "SELECT DISTINCT " : "SELECT ");
        boolean needsProjection = query.isSelectType() && (query.isDistinct() || query.hasHaving());
        if (needsProjection) {
            text.append(writer.formatBindings(query.getProject())).append(' ');
        }
        if (!needsProjection || !query.getProjectVars().contains(key)) {
            text.append(key).append(' ');
        }
        text.append("WHERE\n").append(writer.formatElement(needsProjection ? getGroup() : removeTrailingOptionals()));
        if (query.hasGroupBy()) {
            text.append("\nGROUP BY ").append(writer.formatBindings(query.getGroupBy()));
        }
        if (query.hasHaving()) {
            text.append("\nHAVING");
            query.getHavingExprs().forEach(condition -> text.append(' ').append(writer.formatExpression(condition)));
        }
        return text.append(isDescending ? "\nORDER BY DESC(" : "\nORDER BY ASC(")
                .append(key)
                .append(')')
                .toString();
    }

    /** Returns the trailing VALUES clause, or the empty string. */
    String formatTail(SparqlWriter writer) {
        return query.hasValues()
                ? "\n" + writer.formatElement(new ElementData(query.getValuesVariables(), query.getValuesData()))
                : "";
    }

    private ElementGroup getGroup() {
        if (query.getQueryPattern() instanceof ElementGroup group) {
            return group;
        }
        ElementGroup group = new ElementGroup();
        group.addElement(query.getQueryPattern());
        return group;
    }

    /** An OPTIONAL that binds no grouping key and that no filter reads changes only the aggregates. */
    private ElementGroup removeTrailingOptionals() {
        List<Element> elements = getGroup().getElements();
        int keptCount = elements.size();
        while (keptCount > 0 && elements.get(keptCount - 1) instanceof ElementOptional) {
            keptCount--;
        }
        ElementGroup kept = new ElementGroup();
        Set<Var> boundVariables = new HashSet<>();
        for (Element element : elements.subList(0, keptCount)) {
            kept.addElement(element);
            if (element instanceof ElementPathBlock) {
                PatternVars.vars(boundVariables, element);
            }
        }
        boolean isRemovable = query.hasGroupBy()
                && query.getGroupBy().getExprs().isEmpty()
                && boundVariables.containsAll(query.getGroupBy().getVars())
                && elements.stream().noneMatch(ElementFilter.class::isInstance);
        return isRemovable ? kept : getGroup();
    }
}
