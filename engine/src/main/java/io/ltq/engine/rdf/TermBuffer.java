package io.ltq.engine.rdf;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A stack of bytes on which the parser assembles terms, so that a term that is not interned costs no allocation. */
public final class TermBuffer {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);

    private byte[] bytes = new byte[256];
    private int size;

    /** Returns the backing array, which the next append may replace. */
    public byte[] getArray() {
        return bytes;
    }

    public int getSize() {
        return size;
    }

    public void truncateTo(int newSize) {
        size = newSize;
    }

    /** Removes and returns the bytes from {@code start} on. */
    public byte[] removeFrom(int start) {
        byte[] removed = Arrays.copyOfRange(bytes, start, size);
        size = start;
        return removed;
    }

    public void appendByte(int value) {
        reserveBytes(1);
        bytes[size++] = (byte) value;
    }

    /** Appends four bytes, big-endian. */
    void appendInt(int value) {
        reserveBytes(Integer.BYTES);
        INTS.set(bytes, size, value);
        size += Integer.BYTES;
    }

    public void appendBytes(byte[] source) {
        appendRange(source, 0, source.length);
    }

    public void appendRange(byte[] source, int start, int end) {
        reserveBytes(end - start);
        System.arraycopy(source, start, bytes, size, end - start);
        size += end - start;
    }

    public void appendCodePoint(int codePoint) {
        appendBytes(Character.toString(codePoint).getBytes(UTF_8));
    }

    /** Appends the blank node that {@code source} labels from {@code start} to {@code end}. */
    void appendLabelledNode(byte[] scope, byte[] source, int start, int end) {
        appendBytes(scope);
        appendByte('_');
        appendRange(source, start, end);
    }

    /** Appends the unlabelled blank node number {@code index}, as letters, so that it equals no labelled one. */
    public void appendAnonymousNode(byte[] scope, int index) {
        appendBytes(scope);
        for (int rest = index; rest != 0; rest >>>= 4) {
            appendByte('g' + (rest & 0xF));
        }
    }

    private void reserveBytes(int count) {
        if (count > bytes.length - size) {
            bytes = Arrays.copyOf(bytes, Math.max(size + count, bytes.length * 2));
        }
    }
}
