package io.ltq.engine.reachability.demand;

import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.jena.sparql.core.Var;

/**
 * A part of the query's algebra, reduced to what guards need. Conditions flow up as {@code alternatives} and down
 * through {@code collector}.
 *
 * @param alternatives a disjunctive normal form of conditions that every solution satisfies
 * @param boundVariables the variables that every solution binds
 * @param mentionedVariables the variables of all conditions inside, also in nested operands
 * @param collector passes the conjunctions that surround this operand down to its patterns
 */
record Operand(
        List<BitSet> alternatives,
        Set<Var> boundVariables,
        Set<Var> mentionedVariables,
        Consumer<List<Conjunction>> collector) {
    static final Operand UNIT = new Operand(List.of(new BitSet()), Set.of(), Set.of(), surroundings -> {});

    private static final int MAX_ALTERNATIVES = 64;

    void collectConjunctions(List<Conjunction> surroundings) {
        collector.accept(surroundings);
    }

    /** Each side can rely on the conditions of the other. */
    Operand joinWith(Operand other) {
        return new Operand(
                extendConjunctions(other.extendConjunctions(List.of(Conjunction.EMPTY))).stream()
                        .map(Conjunction::local)
                        .toList(),
                createUnion(boundVariables, other.boundVariables),
                createUnion(mentionedVariables, other.mentionedVariables),
                surroundings -> {
                    collectConjunctions(other.extendConjunctions(surroundings));
                    other.collectConjunctions(extendConjunctions(surroundings));
                });
    }

    Operand unionWith(Operand other) {
        return new Operand(
                Stream.concat(alternatives.stream(), other.alternatives.stream())
                        .toList(),
                boundVariables.stream().filter(other.boundVariables::contains).collect(Collectors.toSet()),
                createUnion(mentionedVariables, other.mentionedVariables),
                collector.andThen(other.collector));
    }

    /**
     * Adds the right operand of OPTIONAL, EXISTS or MINUS. It contributes no condition. It sees the surroundings only
     * through the variables that this operand always binds: a solution of it that fails any other condition still
     * decides whether a solution of this operand has a match.
     */
    Operand withNested(Operand nested, ConditionTable table) {
        Set<Var> privateVariables = new HashSet<>(nested.mentionedVariables);
        privateVariables.removeAll(boundVariables);
        UnaryOperator<Conjunction> toOuter =
                conjunction -> new Conjunction(conjunction.collectConditions(), new BitSet())
                        .retainConditions(id -> Collections.disjoint(table.getVariables(id), privateVariables));
        return new Operand(
                alternatives,
                boundVariables,
                createUnion(mentionedVariables, nested.mentionedVariables),
                collector.andThen(surroundings -> nested.collectConjunctions(
                        extendConjunctions(surroundings).stream().map(toOuter).toList())));
    }

    /** Returns this operand behind a barrier that no surrounding condition crosses. */
    Operand withoutSurroundings() {
        return new Operand(
                alternatives,
                boundVariables,
                mentionedVariables,
                surroundings -> collectConjunctions(List.of(Conjunction.EMPTY)));
    }

    /** Returns this operand with the guarantees of one that has a solution whatever its input. */
    Operand withoutConditions() {
        return new Operand(UNIT.alternatives, Set.of(), mentionedVariables, collector);
    }

    Operand withBoundVariables(Set<Var> variables) {
        return new Operand(alternatives, createUnion(boundVariables, variables), mentionedVariables, collector);
    }

    private List<Conjunction> extendConjunctions(List<Conjunction> conjunctions) {
        UnguardableException.requireAtMost(
                (long) conjunctions.size() * alternatives.size(), MAX_ALTERNATIVES, "combinations of UNION branches");
        return conjunctions.stream()
                .flatMap(conjunction -> alternatives.stream().map(conjunction::withLocal))
                .distinct()
                .toList();
    }

    private static Set<Var> createUnion(Set<Var> first, Set<Var> second) {
        Set<Var> union = new HashSet<>(first);
        union.addAll(second);
        return union;
    }
}
