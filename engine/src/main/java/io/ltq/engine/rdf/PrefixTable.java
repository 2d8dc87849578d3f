package io.ltq.engine.rdf;

import it.unimi.dsi.fastutil.ints.IntArrays;
import java.util.Arrays;

/**
 * The prefixes of the document being parsed. A query's documents declare the same few names again and again, so names
 * stay in the table between documents, and declaring one allocates nothing.
 */
final class PrefixTable {
    private static final int MAX_RETAINED_NAMES = 64;

    private final TermBuffer namespaces = new TermBuffer();
    private ByteStringTable names = new ByteStringTable();

    /** Start and end in {@code namespaces} per name id. An end of 0 marks an undeclared name: no namespace is empty. */
    private int[] bounds = new int[32];

    void clearDeclarations() {
        if (names.getSize() > MAX_RETAINED_NAMES) {
            names = new ByteStringTable();
            bounds = new int[32];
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

    /** Appends the namespace of the name in {@code source} to {@code target}, and returns whether it is declared. */
    boolean appendNamespace(byte[] source, int start, int end, TermBuffer target) {
        int boundsIndex = 2 * names.findBytes(source, start, end - start);
        target.appendRange(namespaces.getArray(), bounds[boundsIndex], bounds[boundsIndex + 1]);
        return bounds[boundsIndex + 1] != 0;
    }
}
