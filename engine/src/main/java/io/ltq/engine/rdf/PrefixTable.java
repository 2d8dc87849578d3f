package io.ltq.engine.rdf;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * The prefixes of the document being parsed. A query's documents declare the same few names again and again, so names
 * stay in the table between documents, and declaring one allocates nothing.
 */
final class PrefixTable {
    private static final int MAX_RETAINED_NAMES = 64;
    private static final int SLOT_BITS = 5;

    private final TermBuffer namespaces = new TermBuffer();
    private ByteStringTable names = new ByteStringTable();

    /** Start and end in {@code namespaces} per name id. An end of 0 marks an undeclared name: no namespace is empty. */
    private int[] bounds = new int[32];

    // A direct-mapped cache of the ids of names shorter than a word.
    private final long[] cachedKeys = new long[1 << SLOT_BITS];
    private final int[] cachedIds = new int[1 << SLOT_BITS];

    void clearDeclarations() {
        if (names.getSize() > MAX_RETAINED_NAMES) {
            names = new ByteStringTable();
            bounds = new int[32];
            Arrays.fill(cachedKeys, 0);
        }
        Arrays.fill(bounds, 0);
        namespaces.truncateTo(0);
    }

    /** Binds the name in {@code source} to the IRI that fills {@code namespace}. */
    void declarePrefix(byte[] source, int start, int end, TermBuffer namespace) {
        int boundsIndex = 2 * names.internBytes(source, start, end - start);
        bounds = IntArrays.grow(bounds, boundsIndex + 2);
        bounds[boundsIndex] = namespaces.getSize();
        namespaces.appendRange(namespace.getArray(), 0, namespace.getSize());
        bounds[boundsIndex + 1] = namespaces.getSize();
    }

    boolean isDeclared(byte[] source, int start, int end) {
        return bounds[2 * findName(source, start, end) + 1] != 0;
    }

    /** Appends the namespace of the name in {@code source} to {@code target}, and returns whether it is declared. */
    boolean appendNamespace(byte[] source, int start, int end, TermBuffer target) {
        int boundsIndex = 2 * findName(source, start, end);
        target.appendRange(namespaces.getArray(), bounds[boundsIndex], bounds[boundsIndex + 1]);
        return bounds[boundsIndex + 1] != 0;
    }

    private int findName(byte[] source, int start, int end) {
        if (end - start >= Long.BYTES || start + Long.BYTES > source.length) {
            return names.findBytes(source, start, end - start);
        }
        // The key includes the colon, so it is never 0 and names of different lengths have different keys.
        long key = ByteSearch.readLong(source, start) & (-1L >>> (Byte.SIZE * (Long.BYTES - 1 - (end - start))));
        int slot = (int) ((key * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
        if (cachedKeys[slot] != key || cachedIds[slot] == ByteStringTable.ABSENT) {
            cachedKeys[slot] = key;
            cachedIds[slot] = names.findBytes(source, start, end - start);
        }
        return cachedIds[slot];
    }
}
