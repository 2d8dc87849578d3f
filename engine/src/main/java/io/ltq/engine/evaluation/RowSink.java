package io.ltq.engine.evaluation;

import it.unimi.dsi.fastutil.ints.IntList;

/** Receives final rows in offset order. The arguments are valid only during the call. */
@FunctionalInterface
public interface RowSink {
    /**
     * Accepts the next row.
     *
     * @param terms a term id per result variable; {@code TermDictionary.NONE} where it is unbound
     * @param sortKey the term ids that {@link Evaluator#restoreRow} needs beside {@code terms}; often empty
     * @param rank the index of this row among the rows so far, restored rows included
     * @param supportingDocuments indexes of documents, possibly repeated. The query has this row over any superset
     *     of them and of those passed with earlier rows; empty after {@link Evaluator#closeInput}
     */
    void acceptRow(int[] terms, int[] sortKey, int rank, IntList supportingDocuments);
}
