package io.ltq.engine.rdf;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Interns terms in batches, and hands out negative placeholders meanwhile. A lookup in a large dictionary is up to three
 * dependent cache misses; the processor overlaps those of different terms only if they are issued in one short loop.
 */
final class TermBatch {
    private static final int MAX_PENDING_TERMS = 128;
    private static final int MAX_PENDING_BYTES = 8192;

    private final TermDictionary dictionary;
    private final TermBuffer pendingBytes = new TermBuffer();
    private final int[] pendingEnds = new int[MAX_PENDING_TERMS];
    private final int[] pendingHashes = new int[MAX_PENDING_TERMS];
    /** The id of placeholder {@code ~index}, for the terms that are no longer pending. */
    private final IntArrayList ids = new IntArrayList();

    private int pendingCount;

    TermBatch(TermDictionary dictionary) {
        this.dictionary = dictionary;
    }

    /** Returns a placeholder for the encoded term, valid until {@link #resolvePlaceholders}. */
    int addTerm(byte[] bytes, int offset, int length) {
        if (pendingCount == MAX_PENDING_TERMS || pendingBytes.getSize() >= MAX_PENDING_BYTES) {
            internPendingTerms();
        }
        pendingBytes.appendRange(bytes, offset, offset + length);
        pendingEnds[pendingCount] = pendingBytes.getSize();
        pendingHashes[pendingCount] = ByteStringTable.hashBytes(bytes, offset, length);
        return ~(ids.size() + pendingCount++);
    }

    /** Replaces each placeholder in {@code terms}, from index {@code start} on, with its term's id. */
    void resolvePlaceholders(IntArrayList terms, int start) {
        internPendingTerms();
        int[] elements = terms.elements();
        for (int index = start; index < terms.size(); index++) {
            if (elements[index] < 0) {
                elements[index] = ids.getInt(~elements[index]);
            }
        }
        ids.clear();
    }

    private void internPendingTerms() {
        ByteStringTable table = dictionary.getTable();
        table.prefetchEntries(pendingHashes, pendingCount);
        int start = 0;
        for (int index = 0; index < pendingCount; index++) {
            ids.add(table.internBytes(
                    pendingHashes[index], pendingBytes.getArray(), start, pendingEnds[index] - start));
            start = pendingEnds[index];
        }
        pendingCount = 0;
        pendingBytes.truncateTo(0);
    }
}
