package io.ltq.cli.output;

import java.util.regex.Pattern;

/**
 * Which standard streams are a terminal, and the escaping that keeps text from pods from controlling one. Java cannot
 * test a single stream, so {@code bin/ltq} does and passes the results as system properties.
 */
public final class Terminal {
    private static final int DEFAULT_WIDTH = 160;
    private static final Pattern CONTROL_CHARACTER = Pattern.compile("[\\p{Cc}\\u202A-\\u202E\\u2066-\\u2069]");
    private static final Pattern NON_LAYOUT_CONTROL_CHARACTER = Pattern.compile("(?!\\t|\\r?\\n)" + CONTROL_CHARACTER);

    private Terminal() {}

    public static boolean isStandardOutput() {
        return Boolean.getBoolean("ltq.terminal.stdout");
    }

    public static boolean isStandardError() {
        return Boolean.getBoolean("ltq.terminal.stderr");
    }

    /** Returns the number of columns of standard output, or a default if it is not a terminal. */
    public static int getWidth() {
        int width = Integer.getInteger("ltq.terminal.width", 0);
        return width > 0 ? width : DEFAULT_WIDTH;
    }

    /** Replaces control characters, line breaks included, with their escape sequences. */
    public static String escapeText(String text) {
        return escapeMatches(CONTROL_CHARACTER, text);
    }

    /** Replaces control characters other than line breaks and tabs with their escape sequences. */
    public static String escapeLines(String text) {
        return escapeMatches(NON_LAYOUT_CONTROL_CHARACTER, text);
    }

    /** Escapes {@code text} if standard output is a terminal. A pipe or a file gets the exact text. */
    public static String escapeForStandardOutput(String text) {
        return isStandardOutput() ? escapeLines(text) : text;
    }

    private static String escapeMatches(Pattern character, String text) {
        return character
                .matcher(text)
                .replaceAll(match -> "\\\\u%04X".formatted((int) match.group().charAt(0)));
    }
}
