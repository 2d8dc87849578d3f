package io.ltq.engine.traversal.graph;

import io.ltq.api.Access;
import io.ltq.engine.traversal.graph.DocumentOutcome.Read;
import it.unimi.dsi.fastutil.ints.IntArrays;

/**
 * Stores the outcomes and triples of one query's read documents in shared arrays. A young collection takes time per live
 * object, and this leaves one per document instead of three; see journal/overload.md. An entry is the outcome, followed
 * by the triples. Confined to the query's thread.
 */
final class ContentArena {
    /** Five longs and the access with its flag. */
    private static final int OUTCOME_LENGTH = 11;

    private static final int ANONYMOUS_COPY_FLAG = 1 << 8;
    private static final int MAX_CHUNK_LENGTH = 8192;
    private static final Access[] ACCESSES = Access.values();

    private int[] chunk = IntArrays.EMPTY_ARRAY;
    private int size;

    /** Returns the outcome that {@link #storeContent} stored for {@code document}. */
    static Read loadOutcome(Document document) {
        int[] content = document.content;
        int offset = document.triplesStart - OUTCOME_LENGTH;
        return new Read(
                readLong(content, offset),
                readLong(content, offset + 2),
                readLong(content, offset + 4),
                readLong(content, offset + 6),
                ACCESSES[content[offset + 8] & ~ANONYMOUS_COPY_FLAG],
                readLong(content, offset + 9),
                (content[offset + 8] & ANONYMOUS_COPY_FLAG) != 0);
    }

    void storeContent(Document document, Read outcome, int[] triples) {
        int length = OUTCOME_LENGTH + triples.length;
        if (length > chunk.length - size) {
            chunk = new int[Math.max(length, Math.min(2 * chunk.length, MAX_CHUNK_LENGTH))];
            size = 0;
        }
        appendLong(outcome.hash0());
        appendLong(outcome.hash1());
        appendLong(outcome.hash2());
        appendLong(outcome.hash3());
        chunk[size++] = outcome.access().ordinal() | (outcome.isAnonymousCopy() ? ANONYMOUS_COPY_FLAG : 0);
        appendLong(outcome.fetchedAtMillis());
        System.arraycopy(triples, 0, chunk, size, triples.length);
        document.content = chunk;
        document.triplesStart = size;
        size += triples.length;
        document.triplesEnd = size;
    }

    private void appendLong(long value) {
        chunk[size++] = (int) (value >>> Integer.SIZE);
        chunk[size++] = (int) value;
    }

    private static long readLong(int[] content, int offset) {
        return ((long) content[offset] << Integer.SIZE) | Integer.toUnsignedLong(content[offset + 1]);
    }
}
