package io.ltq.engine.evaluation.dataset;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.engine.evaluation.TripleSelector;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.StateRegistry;
import io.ltq.engine.rdf.TermDictionary;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/** The distinct solutions of one triple pattern. Each is supported by the first document that supplied it. */
public final class PatternTable {
    private final TriplePattern pattern;
    private final RowTable table;
    private final int[] slots;
    /** For subject, predicate and object: the constant's id, or {@code NONE} for a variable. */
    private final int[] constants;

    private final int graphSlot;
    private final IntPredicate includesUrl;

    /** For each variable shared with the required side of an enclosing OPTIONAL, the terms that it has had there. */
    private final List<IntSet> requiredTermSets = new ArrayList<>(0);

    PatternTable(TriplePattern pattern, IntPredicate includesUrl, TermDictionary dictionary, StateRegistry registry) {
        this.pattern = pattern;
        this.table = new RowTable(pattern.getSlots(), registry);
        this.slots = pattern.slotOfPosition();
        this.constants = TriplePattern.listNodes(pattern.triple()).stream()
                .mapToInt(node -> node.isVariable() ? NONE : dictionary.internNode(node))
                .toArray();
        this.graphSlot = pattern.graph().slot();
        this.includesUrl = includesUrl;
    }

    public TriplePattern getPattern() {
        return pattern;
    }

    public RowTable getTable() {
        return table;
    }

    public TripleSelector getSelector() {
        return new TripleSelector(constants[0], constants[1], constants[2]);
    }

    /** Declares that this pattern is in an OPTIONAL whose required side binds one of its variables to {@code terms}. */
    public void addRequiredTerms(IntSet terms) {
        requiredTermSets.add(terms);
    }

    /** Returns whether this pattern shares variables with a required side, and none has had {@code term} there. */
    boolean isUnjoined(int term) {
        for (int index = 0; index < requiredTermSets.size(); index++) {
            if (requiredTermSets.get(index).contains(term)) {
                return false;
            }
        }
        return !requiredTermSets.isEmpty();
    }

    /** Adds the triple's solution, built in {@code row}, and returns whether there was one and it was new. */
    boolean addTriple(int subject, int predicate, int object, int url, int[] row) {
        bindSlot(slots[0], subject, row);
        bindSlot(slots[1], predicate, row);
        bindSlot(slots[2], object, row);
        bindSlot(graphSlot, url, row);
        // Reading the slots back also detects a repeated variable with different terms.
        return hasTerm(0, subject, row)
                && hasTerm(1, predicate, row)
                && hasTerm(2, object, row)
                && includesUrl.test(url)
                && table.addRowIfAbsent(row);
    }

    private static void bindSlot(int slot, int term, int[] row) {
        if (slot > 0) {
            row[slot] = term;
        }
    }

    private boolean hasTerm(int position, int term, int[] row) {
        return term == (slots[position] == TriplePattern.CONSTANT ? constants[position] : row[slots[position]]);
    }
}
