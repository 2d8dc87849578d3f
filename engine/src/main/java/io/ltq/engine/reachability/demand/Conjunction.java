package io.ltq.engine.reachability.demand;

import java.util.BitSet;
import java.util.function.IntPredicate;

/**
 * Conditions that all hold for some of the solutions that can affect the answer. A pattern has one conjunction for each
 * combination of UNION branches around it. The bit sets are not modified.
 *
 * @param outer inside OPTIONAL, EXISTS or MINUS, the conditions of the left operand and its surroundings. Other
 *     conjunctions demand their documents, so a guard can use all of them
 * @param local the other conditions
 */
record Conjunction(BitSet outer, BitSet local) {
    static final Conjunction EMPTY = new Conjunction(new BitSet(), new BitSet());

    BitSet collectConditions() {
        return ConditionTable.createUnion(outer, local);
    }

    Conjunction withLocal(BitSet conditions) {
        return new Conjunction(outer, ConditionTable.createUnion(local, conditions));
    }

    Conjunction retainConditions(IntPredicate predicate) {
        return new Conjunction(ConditionTable.selectIds(outer, predicate), ConditionTable.selectIds(local, predicate));
    }
}
