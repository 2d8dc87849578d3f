package io.ltq.engine.reachability.demand;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.apache.jena.sparql.core.Var;

/** Numbers the conditions of one query, so that a conjunction is a bit set. */
final class ConditionTable {
    private static final int MAX_CONDITIONS = 256;

    private final List<Condition> conditions = new ArrayList<>();
    private final List<Set<Var>> variablesById = new ArrayList<>();
    private final Map<Condition, Integer> idsByCondition = new HashMap<>();

    static BitSet createUnion(BitSet first, BitSet second) {
        BitSet union = (BitSet) first.clone();
        union.or(second);
        return union;
    }

    static boolean isSubset(BitSet subset, BitSet superset) {
        return createUnion(subset, superset).equals(superset);
    }

    int internCondition(Condition condition) {
        return idsByCondition.computeIfAbsent(condition, unused -> {
            UnguardableException.requireAtMost(conditions.size() + 1, MAX_CONDITIONS, "patterns and filters");
            conditions.add(condition);
            variablesById.add(condition.listVariables());
            return conditions.size() - 1;
        });
    }

    Condition getCondition(int id) {
        return conditions.get(id);
    }

    Set<Var> getVariables(int id) {
        return variablesById.get(id);
    }

    int getSize() {
        return conditions.size();
    }

    Set<Var> collectVariables(BitSet ids) {
        Set<Var> variables = new HashSet<>();
        ids.stream().forEach(id -> variables.addAll(getVariables(id)));
        return variables;
    }

    /** Returns the members of {@code ids} that satisfy {@code predicate}. */
    static BitSet selectIds(BitSet ids, IntPredicate predicate) {
        return ids.stream().filter(predicate).collect(BitSet::new, BitSet::set, BitSet::or);
    }

    /** Returns whether the condition {@code id} only tests variables that others bind. */
    boolean isFilter(int id) {
        return getCondition(id) instanceof Condition.Filter || getCondition(id) instanceof Condition.Threshold;
    }
}
