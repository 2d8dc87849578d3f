package io.ltq.fetch.http;

import java.net.ProtocolException;
import java.util.Comparator;
import java.util.stream.IntStream;

/** Decodes HPACK's Huffman code (RFC 7541, appendix B). The code is canonical, so the lengths determine it. */
final class HuffmanDecoder {
    private static final byte[] LENGTHS_BY_SYMBOL = {
        13, 23, 28, 28, 28, 28, 28, 28, 28, 24, 30, 28, 28, 30, 28, 28, 28, 28, 28, 28, 28, 28, 30, 28, 28, 28, 28, 28,
        28, 28, 28, 28, 6, 10, 10, 12, 13, 6, 8, 11, 10, 10, 8, 11, 8, 6, 6, 6, 5, 5, 5, 6, 6, 6, 6, 6, 6, 6, 7, 8, 15,
        6, 12, 10, 13, 6, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 8, 7, 8, 13, 19, 13, 14, 6,
        15, 5, 6, 5, 6, 5, 6, 6, 6, 5, 7, 7, 6, 6, 6, 5, 6, 7, 6, 5, 5, 6, 7, 7, 7, 7, 7, 15, 11, 14, 13, 28, 20, 22,
        20, 20, 22, 22, 22, 23, 22, 23, 23, 23, 23, 23, 24, 23, 24, 24, 22, 23, 24, 23, 23, 23, 23, 21, 22, 23, 22, 23,
        23, 24, 22, 21, 20, 22, 22, 23, 23, 21, 23, 22, 22, 24, 21, 22, 23, 23, 21, 21, 22, 21, 23, 22, 23, 23, 20, 22,
        22, 22, 23, 22, 22, 23, 26, 26, 20, 19, 22, 23, 22, 25, 26, 26, 26, 27, 27, 26, 24, 25, 19, 21, 26, 27, 27, 26,
        27, 24, 21, 21, 26, 26, 28, 27, 27, 27, 20, 24, 20, 21, 22, 21, 21, 23, 22, 22, 25, 25, 24, 24, 26, 23, 26, 27,
        26, 26, 27, 27, 27, 27, 27, 28, 27, 27, 27, 27, 27, 26, 30
    };
    private static final int END_OF_STRING = 256;
    private static final int MIN_LENGTH = 5;
    private static final int MAX_LENGTH = 30;

    /** In the order of their codes. */
    private static final int[] SYMBOLS = IntStream.rangeClosed(0, END_OF_STRING)
            .boxed()
            .sorted(Comparator.comparingInt(symbol -> LENGTHS_BY_SYMBOL[symbol]))
            .mapToInt(Integer::intValue)
            .toArray();

    /** By length: the least 32-bit value that starts with a longer code. */
    private static final long[] LIMITS = new long[MAX_LENGTH + 1];
    /** By length: the index in {@link #SYMBOLS} of a code, less the code. */
    private static final int[] OFFSETS = new int[MAX_LENGTH + 1];
    /** By first byte: the least length of a code that starts with it. */
    private static final byte[] MIN_LENGTHS = new byte[256];

    static {
        int index = 0;
        int code = 0;
        for (int length = MIN_LENGTH; length <= MAX_LENGTH; length++) {
            code <<= 1;
            OFFSETS[length] = index - code;
            for (; index < SYMBOLS.length && LENGTHS_BY_SYMBOL[SYMBOLS[index]] == length; index++) {
                code++;
            }
            LIMITS[length] = (long) code << (Integer.SIZE - length);
        }
        for (int octet = 0; octet < MIN_LENGTHS.length; octet++) {
            MIN_LENGTHS[octet] = (byte) findLength((long) octet << 24, MIN_LENGTH);
        }
    }

    private HuffmanDecoder() {}

    static int getMaxDecodedLength(int encodedLength) {
        return encodedLength * Byte.SIZE / MIN_LENGTH;
    }

    /** Decodes {@code input[start, end)} to the start of {@code output}, and returns the number of bytes. */
    static int decodeBytes(byte[] input, int start, int end, byte[] output) throws ProtocolException {
        int outputLength = 0;
        int index = start;
        // The unread bits, from the most significant one on.
        long bits = 0;
        int bitCount = 0;
        while (true) {
            for (; bitCount <= Long.SIZE - Byte.SIZE && index < end; bitCount += Byte.SIZE) {
                bits |= (input[index++] & 0xffL) << (Long.SIZE - Byte.SIZE - bitCount);
            }
            long window = bits >>> Integer.SIZE;
            int length = findLength(window, MIN_LENGTHS[(int) (window >>> 24)]);
            if (length > bitCount) {
                if (bitCount >= Byte.SIZE || Long.bitCount(bits) != bitCount) {
                    throw new ProtocolException("a Huffman string has invalid padding");
                }
                return outputLength;
            }
            int symbol = SYMBOLS[OFFSETS[length] + (int) (window >>> (Integer.SIZE - length))];
            if (symbol == END_OF_STRING) {
                throw new ProtocolException("a Huffman string contains EOS");
            }
            output[outputLength++] = (byte) symbol;
            bits <<= length;
            bitCount -= length;
        }
    }

    private static int findLength(long window, int minLength) {
        int length = minLength;
        while (window >= LIMITS[length]) {
            length++;
        }
        return length;
    }
}
