package io.ltq.engine.evaluation.dataset;

import static io.ltq.engine.evaluation.state.SupportGraph.SUPPORT_SLOT;
import static io.ltq.engine.rdf.TermDictionary.NONE;
import static java.util.Objects.requireNonNull;

import io.ltq.engine.evaluation.TripleSelector;
import io.ltq.engine.evaluation.state.RowTable;
import io.ltq.engine.evaluation.state.StateRegistry;
import io.ltq.engine.evaluation.state.SupportGraph;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import org.apache.jena.graph.Node;
import org.jspecify.annotations.Nullable;

/** The distinct solutions of one triple pattern. Each is supported by one document that supplied it. */
public final class PatternTable {
    private final TriplePattern pattern;
    private final RowTable table;
    private final int[] slots;
    /** For subject, predicate and object: the constant's id, or {@code NONE} for a variable. */
    private final int[] constants;

    /** Whether every triple with the pattern's predicate matches. */
    private final boolean isUnconditional;

    private final int subjectSlot;
    private final int objectSlot;
    private final int graphSlot;
    private final IntPredicate includesUrl;

    /** For each variable shared with the required side of an enclosing OPTIONAL, the terms that it has had there. */
    private final List<IntSet> requiredTermSets = new ArrayList<>(0);

    private final @Nullable DeferredTriples deferredTriples;
    private boolean hasMatch;

    /** With {@code deferredTriples}, a solution enters the table only once its subject is admitted. */
    PatternTable(
            TriplePattern pattern,
            IntPredicate includesUrl,
            @Nullable DeferredTriples deferredTriples,
            ToIntFunction<Node> interner,
            StateRegistry registry) {
        this.deferredTriples = deferredTriples;
        this.pattern = pattern;
        this.table = new RowTable(pattern.getSlots(), registry);
        this.slots = pattern.slotOfPosition();
        this.constants = TriplePattern.listNodes(pattern.triple()).stream()
                .mapToInt(node -> node.isVariable() ? NONE : interner.applyAsInt(node))
                .toArray();
        this.graphSlot = pattern.graph().slot();
        this.includesUrl = includesUrl;
        this.subjectSlot = slots[0];
        this.objectSlot = slots[2];
        this.isUnconditional = constants[0] == NONE
                && constants[1] != NONE
                && constants[2] == NONE
                && subjectSlot != objectSlot
                && graphSlot == GraphScope.MERGED
                && pattern.graph().documentUrls() == null;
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

    /** Returns whether any triple has matched, even one that is deferred. */
    public boolean hasMatch() {
        return hasMatch;
    }

    boolean isDeferring() {
        return deferredTriples != null;
    }

    /** Stops deferring the triples of {@code subject}. Requires no {@link #hasTriplesToReplay}. */
    void admitSubject(int subject) {
        requireNonNull(deferredTriples).admitSubject(subject);
    }

    /** Returns whether the last admitted subject has triples that are still deferred. */
    public boolean hasTriplesToReplay() {
        return requireNonNull(deferredTriples).hasTriplesToReplay();
    }

    /** Takes one step, which adds the solution of at most one of those triples, built in {@code row}. */
    public void replayTriple(int[] row) {
        requireNonNull(deferredTriples).replayTriple((subject, object, documentIndex) -> {
            bindSlot(subjectSlot, subject, row);
            bindSlot(objectSlot, object, row);
            addRow(row, documentIndex);
        });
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

    /** Adds the triple's solution, built in {@code row}, and returns whether the table has a new row. */
    boolean addTriple(int subject, int predicate, int object, int url, int documentIndex, int[] row) {
        if (isUnconditional) {
            row[subjectSlot] = subject;
            row[objectSlot] = object;
        } else if (!matchTriple(subject, predicate, object, url, row)) {
            return false;
        }
        hasMatch = true;
        return (deferredTriples == null || !deferredTriples.deferTriple(subject, object, documentIndex))
                && addRow(row, documentIndex);
    }

    private boolean matchTriple(int subject, int predicate, int object, int url, int[] row) {
        bindSlot(subjectSlot, subject, row);
        bindSlot(slots[1], predicate, row);
        bindSlot(objectSlot, object, row);
        bindSlot(graphSlot, url, row);
        // Reading the slots back also detects a repeated variable with different terms.
        return hasTerm(0, subject, row)
                && hasTerm(1, predicate, row)
                && hasTerm(2, object, row)
                && includesUrl.test(url);
    }

    private boolean addRow(int[] row, int documentIndex) {
        row[SUPPORT_SLOT] = SupportGraph.ofDocument(documentIndex);
        return table.addRowIfAbsent(row);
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
