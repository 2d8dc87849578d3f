package io.ltq.engine.reachability.demand;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.jena.graph.Node;
import org.apache.jena.sparql.core.Var;
import org.jspecify.annotations.Nullable;

/** Writes guards as SPARQL graph patterns. */
final class GuardWriter {
    /**
     * A guard as text, without its threshold.
     *
     * @param reducedLines an equivalent form for the link plan, which is cheaper to evaluate incrementally
     * @param key the variable that the threshold restricts, or null
     * @param isKeyListed whether the key comes from the listing, and is unbound where that has none
     * @param linkPredicate the predicate of a pattern whose subject is the link, or null
     */
    record GuardText(
            Var link,
            List<String> lines,
            List<String> reducedLines,
            @Nullable Var key,
            boolean isKeyListed,
            @Nullable Node linkPredicate) {}

    private final ConditionTable table;
    private final SparqlWriter writer;
    private final Map<Integer, String> textsById = new HashMap<>();

    GuardWriter(ConditionTable table, SparqlWriter writer) {
        this.table = table;
        this.writer = writer;
    }

    /** Returns about the number of characters of {@code guard}. It writes each condition once, whatever its uses. */
    long measureGuard(Guard guard) {
        return collectConditions(guard).stream()
                .mapToLong(id -> formatCondition(id).length())
                .sum();
    }

    /** Conditions that share no variable with the link go into EXISTS, because joining them would form a product. */
    GuardText formatGuard(Guard guard) {
        BitSet remaining = collectConditions(guard);
        int thresholdId = remaining.stream()
                .filter(id -> table.getCondition(id) instanceof Condition.Threshold)
                .findFirst()
                .orElse(-1);
        Var key = thresholdId < 0 ? null : ((Condition.Threshold) table.getCondition(thresholdId)).key();
        BitSet connected = removeComponent(remaining, key == null ? List.of(guard.link()) : List.of(guard.link(), key));
        connected.and(guard.conditions());

        Guard.Listing listing = guard.listing();
        if (listing != null) {
            connected.clear(listing.linkPattern());
        }
        List<String> lines = new ArrayList<>(formatConditions(connected));
        List<String> reducedLines = formatReduced(guard, connected);
        if (listing != null) {
            List<String> listingLines = formatListing(listing);
            lines.addAll(listingLines);
            reducedLines.addAll(listingLines);
        }
        while (!remaining.isEmpty()) {
            BitSet component = removeFirstComponent(remaining);
            lines.add("FILTER EXISTS " + formatGroup(component));
            // The variable is unbound there, so this has at most one row, and joins without storing the links.
            reducedLines.add("{ SELECT DISTINCT " + VariableScope.LINK_THRESHOLD + " " + formatGroup(component) + " }");
        }
        boolean isKeyListed = key != null && !guard.conditions().get(thresholdId);
        return new GuardText(guard.link(), lines, reducedLines, key, isKeyListed, findLinkPredicate(guard));
    }

    private @Nullable Node findLinkPredicate(Guard guard) {
        for (int id : guard.conditions().stream().toArray()) {
            if (table.getCondition(id) instanceof Condition.Pattern pattern
                    && pattern.getSubject().equals(guard.link())
                    && pattern.triple().isTriple()
                    && pattern.triple().getPredicate().isURI()) {
                return pattern.triple().getPredicate();
            }
        }
        return null;
    }

    /**
     * Writes the conditions before the link as DISTINCT subqueries. An n-way join stores no partial solutions, so it
     * would otherwise repeat their probes for each of the many links that fail them.
     */
    private List<String> formatReduced(Guard guard, BitSet ids) {
        BitSet earlier = ConditionTable.selectIds(
                ids, id -> !table.isFilter(id) && !table.getVariables(id).contains(guard.link()));
        Set<Var> earlierVariables = table.collectVariables(earlier);
        earlier.or(ConditionTable.selectIds(
                ids,
                id -> table.getCondition(id) instanceof Condition.Filter
                        && earlierVariables.containsAll(table.getVariables(id))));
        BitSet unreduced = (BitSet) ids.clone();
        List<String> lines = new ArrayList<>();
        while (!earlier.isEmpty()) {
            BitSet component = removeFirstComponent(earlier);
            BitSet others = collectConditions(guard);
            others.andNot(component);
            Set<Var> otherVariables = table.collectVariables(others);
            if (component.cardinality() > 1) {
                unreduced.andNot(component);
                lines.add(table.collectVariables(component).stream()
                        .filter(otherVariables::contains)
                        .map(Var::toString)
                        .sorted()
                        .collect(Collectors.joining(" ", "{ SELECT DISTINCT ", " " + formatGroup(component) + " }")));
            }
        }
        lines.addAll(formatConditions(unreduced));
        return lines;
    }

    private BitSet removeFirstComponent(BitSet ids) {
        int first = ids.nextSetBit(0);
        ids.clear(first);
        BitSet component = removeComponent(ids, table.getVariables(first));
        component.set(first);
        return component;
    }

    private static BitSet collectConditions(Guard guard) {
        Guard.Listing listing = guard.listing();
        return ConditionTable.createUnion(guard.conditions(), listing == null ? new BitSet() : listing.conditions());
    }

    /** Removes and returns the members of {@code ids} that shared variables connect to {@code startVariables}. */
    private BitSet removeComponent(BitSet ids, Collection<Var> startVariables) {
        Set<Var> variables = new HashSet<>(startVariables);
        BitSet component = new BitSet();
        BitSet added;
        do {
            added = ConditionTable.selectIds(ids, id -> !Collections.disjoint(table.getVariables(id), variables));
            variables.addAll(table.collectVariables(added));
            component.or(added);
            ids.andNot(added);
        } while (!added.isEmpty());
        return component;
    }

    /** A document is read as a whole, so these OPTIONALs are monotone in the set of documents. */
    private List<String> formatListing(Guard.Listing listing) {
        List<String> lines = new ArrayList<>();
        BitSet properties = ConditionTable.selectIds(listing.conditions(), id -> !table.isFilter(id));
        List<Node> values = properties.stream()
                .mapToObj(id -> ((Condition.Pattern) table.getCondition(id)).getObject())
                .toList();
        lines.add(properties.stream()
                .mapToObj(id -> " OPTIONAL { " + formatCondition(id) + " }")
                .collect(Collectors.joining(
                        "",
                        "GRAPH " + VariableScope.LINK_SOURCE + " { " + formatCondition(listing.linkPattern()),
                        " }")));
        listing.conditions().stream()
                .filter(id -> table.getCondition(id) instanceof Condition.Filter)
                .forEach(id -> lines.add(values.stream()
                        .filter(table.getVariables(id)::contains)
                        .map(value -> "!BOUND(" + value + ") || ")
                        .collect(Collectors.joining("", "FILTER (", formatCondition(id) + ")"))));
        return lines;
    }

    private String formatGroup(BitSet ids) {
        return "{ " + String.join(" ", formatConditions(ids)) + " }";
    }

    private List<String> formatConditions(BitSet ids) {
        return ids.stream()
                .filter(id -> !(table.getCondition(id) instanceof Condition.Threshold))
                .mapToObj(id -> (table.isFilter(id) ? "FILTER " : "") + formatCondition(id))
                .distinct()
                .toList();
    }

    private String formatCondition(int id) {
        return textsById.computeIfAbsent(id, unused -> writeCondition(table.getCondition(id)));
    }

    private String writeCondition(Condition condition) {
        if (condition instanceof Condition.Pattern pattern) {
            return writer.formatPattern(pattern.triple());
        }
        if (condition instanceof Condition.Values values) {
            return writer.formatValues(values.variables(), values.rows());
        }
        return condition instanceof Condition.Filter filter ? writer.formatExpression(filter.expression()) : "";
    }
}
