package io.ltq.engine.rdf;

import java.util.function.IntPredicate;

/** The character classes of the Turtle grammar. The tables cover ASCII and are false for every other byte. */
final class TurtleCharacters {
    private static final boolean[] NAME_BYTES =
            createTable(c -> isAsciiLetter(c) || isDigit(c) || c == '_' || c == '-');
    private static final boolean[] IRI_BYTES = createTable(c -> c > ' ' && "<>\"{}|^`\\".indexOf(c) < 0);

    /** Inclusive bounds of the ranges of PN_CHARS_BASE beyond ASCII. */
    private static final int[] NAME_START_RANGES = {
        0xC0, 0xD6, 0xD8, 0xF6, 0xF8, 0x2FF, 0x370, 0x37D, 0x37F, 0x1FFF, 0x200C, 0x200D, 0x2070, 0x218F, 0x2C00,
        0x2FEF, 0x3001, 0xD7FF, 0xF900, 0xFDCF, 0xFDF0, 0xFFFD, 0x10000, 0xEFFFF
    };

    private TurtleCharacters() {}

    static boolean isAsciiLetter(int character) {
        return (character >= 'a' && character <= 'z') || (character >= 'A' && character <= 'Z');
    }

    static boolean isDigit(int character) {
        return character >= '0' && character <= '9';
    }

    static boolean isAsciiNameByte(byte value) {
        return NAME_BYTES[value & 0xFF];
    }

    static boolean isAsciiIriByte(byte value) {
        return IRI_BYTES[value & 0xFF];
    }

    static int skipNameBytes(byte[] bytes, int start) {
        return skipBytes(bytes, start, NAME_BYTES);
    }

    static int skipIriBytes(byte[] bytes, int start) {
        return skipBytes(bytes, start, IRI_BYTES);
    }

    /** Tests for PN_CHARS_BASE, which starts a prefix. */
    static boolean isPrefixStart(int codePoint) {
        if (codePoint < 0x80) {
            return isAsciiLetter(codePoint);
        }
        for (int index = 0; index < NAME_START_RANGES.length; index += 2) {
            if (codePoint >= NAME_START_RANGES[index] && codePoint <= NAME_START_RANGES[index + 1]) {
                return true;
            }
        }
        return false;
    }

    /** Tests for PN_CHARS_U or a digit, which start a local name or a blank node label. */
    static boolean isLabelStart(int codePoint) {
        return isPrefixStart(codePoint) || codePoint == '_' || isDigit(codePoint);
    }

    /** Tests for PN_CHARS. */
    static boolean isNameCharacter(int codePoint) {
        return isLabelStart(codePoint)
                || codePoint == '-'
                || codePoint == 0xB7
                || (codePoint >= 0x300 && codePoint <= 0x36F)
                || codePoint == 0x203F
                || codePoint == 0x2040;
    }

    private static int skipBytes(byte[] bytes, int start, boolean[] table) {
        int index = start;
        while (index < bytes.length && table[bytes[index] & 0xFF]) {
            index++;
        }
        return index;
    }

    private static boolean[] createTable(IntPredicate predicate) {
        boolean[] table = new boolean[256];
        for (int character = 0; character < 0x80; character++) {
            table[character] = predicate.test(character);
        }
        return table;
    }
}
