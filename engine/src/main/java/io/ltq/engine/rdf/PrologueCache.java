package io.ltq.engine.rdf;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/**
 * Retains the last document's prologue: its leading prefix directives with absolute IRIs. Documents from one serializer
 * start with the same bytes, so one comparison replaces parsing them.
 *
 * <p>Invariant: if {@code prologue} is not empty, the parser's prefixes are exactly those that it declares.
 */
final class PrologueCache {
    private static final int NOT_REUSABLE = -1;

    private byte[] prologue = ByteArrays.EMPTY_ARRAY;
    /** The end of the current document's prologue, or {@link #NOT_REUSABLE} after any other prefix directive. */
    private int prologueEnd;

    /** Returns the end of the retained prologue if {@code bytes[start, end)} starts with it, otherwise {@code start}. */
    int startDocument(byte[] bytes, int start, int end) {
        if (!Arrays.equals(bytes, start, Math.min(end, start + prologue.length), prologue, 0, prologue.length)) {
            prologue = ByteArrays.EMPTY_ARRAY;
        }
        prologueEnd = start + prologue.length;
        return prologueEnd;
    }

    /** Call it before a prefix is declared, because the rest of the directive or document may be malformed. */
    void invalidatePrologue() {
        prologue = ByteArrays.EMPTY_ARRAY;
    }

    /** Records a prefix directive that ends at {@code end} and follows a statement that ends at {@code start}. */
    void addDirective(int start, int end, boolean isAbsolute) {
        prologueEnd = isAbsolute && start == prologueEnd ? end : NOT_REUSABLE;
    }

    void finishDocument(byte[] bytes, int start) {
        if (prologueEnd > start + prologue.length) {
            prologue = Arrays.copyOfRange(bytes, start, prologueEnd);
        }
    }
}
