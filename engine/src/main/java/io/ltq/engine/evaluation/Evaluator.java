package io.ltq.engine.evaluation;

import io.ltq.api.LtqException;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates one query while its documents arrive. Confined to the query's thread.
 *
 * <p>Call order: {@link #restoreRow} for the rows of earlier executors; then documents, triples and {@link #runSlice}
 * interleaved; then {@link #closeInput}, and {@link #runSlice} until it returns false. Rows reach the sink only inside
 * {@link #runSlice}, each as soon as no later document can invalidate it.
 */
public interface Evaluator {
    /** Returns selectors that together cover every triple that can affect the answer. */
    List<TripleSelector> getSelectors();

    /**
     * Declares, in offset order, a row that an earlier executor emitted. It is not emitted again, and it counts
     * toward ranks, DISTINCT and LIMIT.
     *
     * @return the index of the row among the rows so far
     */
    int restoreRow(int[] terms, int[] sortKey);

    /**
     * Lets a restored row stand for a derived one whose hidden sort keys have the same values in another spelling. Call
     * it before {@link #restoreRow}.
     */
    void matchRestoredKeysByValue();

    /** Returns whether the documents so far have given every restored row again. */
    boolean hasDerivedRestoredRows();

    /** Declares a document, even an empty one, as the named graph {@code urlTerm}. Indexes are small but sparse. */
    void addDocument(int documentIndex, int urlTerm);

    /** Adds a triple of a declared document in amortized constant time. Repeated and irrelevant triples are allowed. */
    void addTriple(int subject, int predicate, int object, int documentIndex);

    /**
     * Returns whether a triple with {@code predicate} may be withheld until the subject loader is called with its subject.
     * Once true, it stays true.
     */
    boolean isDeferrable(int predicate);

    /**
     * Sets the function that {@link #runSlice} calls, perhaps repeatedly, with each subject whose triples it needs from
     * then on. {@code loader} must {@linkplain #addTriple add} the withheld ones, and returns the steps that it took.
     */
    void setSubjectLoader(IntUnaryOperator loader);

    /**
     * Does about {@code stepBudget} steps of pending work, a step being one index probe or one solution.
     *
     * @return whether work remains
     * @throws LtqException if an expression exceeds its CPU or memory limit
     */
    boolean runSlice(int stepBudget) throws LtqException;

    /**
     * Returns whether further documents cannot add a row: a LIMIT without ORDER BY is reached or an ASK is true. Rows
     * may still be waiting for {@link #closeInput}.
     */
    boolean isSatisfied();

    /**
     * Returns whether the triples of {@code predicate} that have {@code term} at one end match only patterns of an
     * OPTIONAL whose required side has no solution with {@code term} so far. A hint: later documents may change it.
     */
    boolean isUnjoined(int term, int predicate);

    /** Makes the following slices compute a preview, unless all rows stream or the answer cannot have changed. */
    void requestPreview(int rowLimit);

    /**
     * Returns the rows of the requested preview once, when it is ready, and null otherwise. A preview that equals the
     * previous one is not returned, nor is an empty first one.
     */
    @Nullable
    List<int[]> pollPreview();

    /** Closes the document set, which releases the rows that had to wait. */
    void closeInput();

    /** Returns the number of steps done so far. */
    long getStepCount();

    /** Estimates, in constant time, the heap held by indexes and buffered solutions, the dictionary aside. */
    long getRetainedBytes();

    /** Returns the query's triple patterns that no triple has matched, in SPARQL syntax. */
    List<String> listUnmatchedPatterns();

    /** Describes the probe orders chosen so far, with their counts. */
    String describeExecution();
}
