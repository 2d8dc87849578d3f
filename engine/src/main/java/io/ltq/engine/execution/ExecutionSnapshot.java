package io.ltq.engine.execution;

import io.ltq.api.Outcome;
import io.ltq.engine.traversal.graph.DocumentTable;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/**
 * The size of a query after a slice.
 *
 * @param outcomeCounts the number of documents per {@link Outcome} ordinal
 * @param pendingCount the documents without an outcome, as far as the budget allows them to be read
 * @param workingBytes the estimated heap that is released when the query stops
 * @param cpuNanos the time for which the query has run on its thread in this process
 */
record ExecutionSnapshot(int[] outcomeCounts, int urlCount, int pendingCount, long workingBytes, long cpuNanos) {
    static final ExecutionSnapshot EMPTY = ofCounts(Map.of(), 0);

    static ExecutionSnapshot ofCounts(Map<Outcome, Integer> counts, long cpuNanos) {
        int[] outcomeCounts = Arrays.stream(Outcome.values())
                .mapToInt(outcome -> counts.getOrDefault(outcome, 0))
                .toArray();
        return new ExecutionSnapshot(outcomeCounts, Arrays.stream(outcomeCounts).sum(), 0, 0, cpuNanos);
    }

    static ExecutionSnapshot ofDocuments(DocumentTable documents, int maxDocuments, long workingBytes) {
        int[] outcomeCounts = documents.getOutcomeCounts();
        int settledCount = 0;
        for (int count : outcomeCounts) {
            settledCount += count;
        }
        int maxSettledCount = Math.min(documents.getSize(), maxDocuments + outcomeCounts[Outcome.SKIPPED.ordinal()]);
        return new ExecutionSnapshot(
                outcomeCounts, documents.getSize(), maxSettledCount - settledCount, workingBytes, 0);
    }

    ExecutionSnapshot withCpuNanos(long newCpuNanos) {
        return new ExecutionSnapshot(outcomeCounts, urlCount, pendingCount, workingBytes, newCpuNanos);
    }

    int getCount(Outcome outcome) {
        return outcomeCounts[outcome.ordinal()];
    }

    Map<Outcome, Integer> getCounts() {
        Map<Outcome, Integer> counts = new EnumMap<>(Outcome.class);
        for (Outcome outcome : Outcome.values()) {
            counts.put(outcome, getCount(outcome));
        }
        return counts;
    }
}
