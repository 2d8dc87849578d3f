package io.ltq.engine.execution;

import static io.ltq.engine.rdf.TermDictionary.NONE;

import io.ltq.api.QueryEvent;
import io.ltq.api.RdfTerm;
import io.ltq.engine.rdf.TermDictionary;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/** The rows of one query, with a dictionary of their own so that they outlive the query's. Thread-safe. */
final class ResultRows {
    private static final int CELL_BYTES = 32;
    private static final int MIN_LONG_TERM_BYTES = 1024;
    private static final int ESCAPED_CHARACTER_BYTES = 6;

    private final List<String> variables;
    private final TermDictionary dictionary = new TermDictionary();
    /** One term id per variable for each row. */
    private final IntArrayList terms = new IntArrayList();

    private final IntArrayList ranks = new IntArrayList();
    private final Map<Integer, WeakReference<RdfTerm>> decodedLongTerms = new HashMap<>();

    private int maxTermBytes;

    ResultRows(List<String> variables) {
        this.variables = variables;
    }

    /** Adds rows from one dictionary, and hashes a term that recurs in nearby rows only once. Not thread-safe. */
    final class Appender {
        private static final int CACHE_SIZE = 512;

        private final TermDictionary source;
        /** Pairs of a term of {@code source} and its copy. */
        private final int[] copies = new int[2 * CACHE_SIZE];

        private Appender(TermDictionary source) {
            this.source = source;
        }

        void addRow(int rank, int[] sourceTerms) {
            synchronized (ResultRows.this) {
                for (int term : sourceTerms) {
                    terms.add(term == NONE ? NONE : copyTerm(term));
                }
                ranks.add(rank);
            }
        }

        private int copyTerm(int term) {
            int index = 2 * (term % CACHE_SIZE);
            if (copies[index] != term) {
                copies[index] = term;
                maxTermBytes = Math.max(maxTermBytes, source.getLength(term));
                copies[index + 1] =
                        dictionary.internEncoded(source.getArray(term), source.getOffset(term), source.getLength(term));
            }
            return copies[index + 1];
        }
    }

    Appender createAppender(TermDictionary source) {
        return new Appender(source);
    }

    synchronized int getSize() {
        return ranks.size();
    }

    synchronized QueryEvent.Row getRow(int offset) {
        Map<String, RdfTerm> bindings =
                decodeBindings(variables, terms.elements(), offset * variables.size(), this::decodeTerm);
        return new QueryEvent.Row(offset, ranks.getInt(offset), bindings);
    }

    /** See {@link QueryHandle#visitRow}. */
    synchronized boolean visitRow(int offset, int maxBytes, QueryHandle.RowVisitor visitor) {
        int columnCount = variables.size();
        int start = offset * columnCount;
        long byteCount = 0;
        for (int column = 0; column < columnCount; column++) {
            int term = terms.getInt(start + column);
            byteCount += term == NONE ? 0 : CELL_BYTES + dictionary.getLength(term);
        }
        if (byteCount > maxBytes) {
            return false;
        }
        visitor.startRow(offset, ranks.getInt(offset));
        for (int column = 0; column < columnCount; column++) {
            int term = terms.getInt(start + column);
            if (term != NONE) {
                visitor.visitCell(
                        column, dictionary.getArray(term), dictionary.getOffset(term), dictionary.getLength(term));
            }
        }
        return true;
    }

    /** All cells and readers share one copy of a long term, for as long as any of them holds it. */
    private RdfTerm decodeTerm(int term) {
        if (dictionary.getLength(term) < MIN_LONG_TERM_BYTES) {
            return dictionary.decodeTerm(term);
        }
        WeakReference<RdfTerm> reference = decodedLongTerms.get(term);
        RdfTerm decoded = reference == null ? null : reference.get();
        if (decoded == null) {
            decoded = dictionary.decodeTerm(term);
            decodedLongTerms.put(term, new WeakReference<>(decoded));
        }
        return decoded;
    }

    /**
     * Returns the offsets in the order that inserting each row at its rank produces, in O(n log n). In reverse offset
     * order, a row takes the rank-th position that no later row has taken; a Fenwick tree counts the free positions.
     * Requires that no row is added any more, and takes no lock, because other readers must not wait for it.
     */
    int[] sortOffsets() {
        int rowCount = getSize();
        int[] offsets = new int[rowCount];
        int[] freeCounts = new int[rowCount + 1];
        Arrays.setAll(freeCounts, Integer::lowestOneBit);
        for (int offset = rowCount - 1; offset >= 0; offset--) {
            int position = 0;
            int remainingRank = ranks.getInt(offset);
            for (int width = Integer.highestOneBit(rowCount); width > 0; width >>= 1) {
                int node = position + width;
                if (node <= rowCount && freeCounts[node] <= remainingRank) {
                    remainingRank -= freeCounts[node];
                    position = node;
                } else if (node <= rowCount) {
                    freeCounts[node]--;
                }
            }
            offsets[position] = offset;
        }
        return offsets;
    }

    synchronized long getMaxRowBytes() {
        return Math.min((long) maxTermBytes * variables.size(), dictionary.getRetainedBytes());
    }

    synchronized long getRetainedBytes() {
        return dictionary.getRetainedBytes()
                + (long) Integer.BYTES * (terms.elements().length + ranks.elements().length);
    }

    /**
     * Returns about the size of a row as JSON. A reader pays for a term in every cell that has it, whereas the query
     * stores it once.
     */
    static long measureEncodedRow(List<String> variables, int[] terms, TermDictionary dictionary) {
        long byteCount = 0;
        for (int column = 0; column < terms.length; column++) {
            if (terms[column] != NONE) {
                byteCount += CELL_BYTES + variables.get(column).length() + measureTerm(terms[column], dictionary);
            }
        }
        return byteCount;
    }

    private static long measureTerm(int term, TermDictionary dictionary) {
        int length = dictionary.getLength(term);
        if (length < MIN_LONG_TERM_BYTES) {
            return length;
        }
        byte[] bytes = dictionary.getArray(term);
        int offset = dictionary.getOffset(term);
        long byteCount = 0;
        for (int index = offset; index < offset + length; index++) {
            byteCount += bytes[index] >= 0 && bytes[index] < ' ' ? ESCAPED_CHARACTER_BYTES : 1;
        }
        return byteCount;
    }

    /** Decodes the row whose term ids start at index {@code start} of {@code terms}. */
    static Map<String, RdfTerm> decodeBindings(
            List<String> variables, int[] terms, int start, IntFunction<RdfTerm> termDecoder) {
        Map<String, RdfTerm> bindings = new LinkedHashMap<>();
        for (int column = 0; column < variables.size(); column++) {
            if (terms[start + column] != NONE) {
                bindings.put(variables.get(column), termDecoder.apply(terms[start + column]));
            }
        }
        return bindings;
    }
}
