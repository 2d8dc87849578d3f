package io.ltq.engine.evaluation.expression;

import java.util.Locale;

/**
 * Unicode's default case conversion, in linear time. The JDK's is quadratic for a text of sigmas, or of characters that
 * become several, so it gets one character at a time.
 */
final class LetterCase {
    private static final char CAPITAL_SIGMA = '\u03A3';
    private static final char FINAL_SIGMA = '\u03C2';

    /** The punctuation that may occur inside a word: the word break classes MidLetter, MidNumLet and Single_Quote. */
    private static final String WORD_PUNCTUATION =
            "'.:\u00B7\u0387\u055F\u05F4\u2018\u2019\u2024\u2027\uFE13\uFE52\uFE55\uFF07\uFF0E\uFF1A";

    private LetterCase() {}

    static String toUpperCase(String text) {
        StringBuilder result = new StringBuilder(text.length());
        text.codePoints().forEach(codePoint -> {
            if (codePoint < 0x80) {
                result.append((char) Character.toUpperCase(codePoint));
            } else {
                result.append(Character.toString(codePoint).toUpperCase(Locale.ROOT));
            }
        });
        return result.toString();
    }

    static String toLowerCase(String text) {
        StringBuilder result = new StringBuilder(text.length());
        for (int index = 0; index < text.length(); ) {
            int codePoint = text.codePointAt(index);
            if (codePoint < 0x80) {
                result.append((char) Character.toLowerCase(codePoint));
            } else if (codePoint == CAPITAL_SIGMA) {
                result.append(
                        followsCasedLetter(text, index) && !precedesCasedLetter(text, index + 1)
                                ? FINAL_SIGMA
                                : Character.toLowerCase(CAPITAL_SIGMA));
            } else {
                result.append(Character.toString(codePoint).toLowerCase(Locale.ROOT));
            }
            index += Character.charCount(codePoint);
        }
        return result.toString();
    }

    private static boolean followsCasedLetter(String text, int endIndex) {
        int index = endIndex;
        while (index > 0 && isCaseIgnorable(text.codePointBefore(index))) {
            index -= Character.charCount(text.codePointBefore(index));
        }
        return index > 0 && isCased(text.codePointBefore(index));
    }

    private static boolean precedesCasedLetter(String text, int startIndex) {
        int index = startIndex;
        while (index < text.length() && isCaseIgnorable(text.codePointAt(index))) {
            index += Character.charCount(text.codePointAt(index));
        }
        return index < text.length() && isCased(text.codePointAt(index));
    }

    private static boolean isCased(int codePoint) {
        return Character.isLowerCase(codePoint) || Character.isUpperCase(codePoint) || Character.isTitleCase(codePoint);
    }

    private static boolean isCaseIgnorable(int codePoint) {
        return switch (Character.getType(codePoint)) {
            case Character.NON_SPACING_MARK,
                    Character.ENCLOSING_MARK,
                    Character.FORMAT,
                    Character.MODIFIER_LETTER,
                    Character.MODIFIER_SYMBOL -> true;
            default -> WORD_PUNCTUATION.indexOf(codePoint) >= 0;
        };
    }
}
